package com.lumendome.edge.viewings.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One line of a site's records. The short names are CMCD's (CTA-5004), and times are in ms. A
 * player that reports gives the figures of its whole viewing, at all sites. For any other the site
 * estimates what it can of its own part, and leaves the rest null.
 *
 * @param ts when the site last heard of it, since 1970
 * @param started when the player was opened, or else when it came here
 * @param cid the show's id
 * @param sid the viewing's number in hex, as in its head trace; null if the player did not report
 * @param sn the number of the last report. Of the lines of one viewing, the highest is the whole
 * @param msd start-up time
 * @param bsa the number of stalls
 * @param bsda their length in all
 * @param lastStall when this site last heard of one
 * @param qualityDb the mean PSNR in view, with a stall as 20 dB
 * @param refusals how often this site had no room for it
 * @param pt the last position in the show
 * @param mtp the rate of the viewer's link, in kbps
 * @param end an {@link Ending}'s word
 * @param cause what the site told the player, if it ended the connection
 * @param piece null unless a player that reports was gone before its first report here. It is then
 *     {@link #FIRST} if the player came as a newcomer, or else {@link #LATER}
 * @param mark of a piece, the last six digits of its viewing's {@code sid}, if the hello had them.
 *     It is absent before release 0.7.0
 * @param came when this site began the line. It and the rest are absent before release 0.6.0
 * @param bytes of the messages that this site has sent the viewer since then
 * @param stalls those that this site has heard of
 * @param trouble what was wrong when a connection last ended badly here
 * @param sold the show in the ticket, if {@code cid} is its twin. It and the rest are absent before
 *     release 0.7.0
 * @param blurredMs the time played here with less than the sharpest picture, by what limited it
 * @param played what this site's bids have shown, and what the player has told it
 * @param told true if the player has named its parts and its start; else null, as before 0.8.0
 * @param order the shop's number in its latest ticket that had one
 * @param earlierOrders those in the tickets that were replaced
 * @param country of the viewer's address, if the site's table has countries
 */
public record ViewingRecord(
    long ts,
    long started,
    String site,
    String viewer,
    String cid,
    String title,
    @Nullable String sid,
    int sn,
    @Nullable Integer msd,
    int playedMs,
    int bsa,
    int bsda,
    @Nullable Long lastStall,
    @Nullable Double qualityDb,
    @Nullable Integer moves,
    int refusals,
    int pt,
    @Nullable Integer mtp,
    String end,
    @Nullable String cause,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String piece,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String mark,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long came,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long bytes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(contentNulls = Nulls.FAIL)
        List<RecordedStall> stalls,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Trouble trouble,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sold,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(contentNulls = Nulls.FAIL)
        Map<String, Long> blurredMs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(contentNulls = Nulls.FAIL)
        List<PlayedSeconds.Part> played,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean told,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String order,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(contentNulls = Nulls.FAIL)
        List<String> earlierOrders,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String country) {
  public static final String FIRST = "first";
  public static final String LATER = "later";

  /** A later line goes by the player's age, which lacks the time that its device has slept. */
  private static final Comparator<ViewingRecord> FIRST_TO_DATE =
      Comparator.comparing((ViewingRecord it) -> it.told == null)
          .thenComparingLong(it -> Objects.requireNonNullElse(it.came, it.ts))
          .thenComparingLong(ViewingRecord::started);

  /** {@code cause} is a {@link StallCause}'s word. */
  public record Trouble(long at, String cause) {}

  public ViewingRecord {
    Json.requirePresent(site, viewer, cid, title, end);
    Digest.parse(cid);
    Optional.ofNullable(sold).ifPresent(Digest::parse);
    stalls = Objects.requireNonNullElse(stalls, List.of());
    blurredMs = Objects.requireNonNullElse(blurredMs, Map.of());
    played = Objects.requireNonNullElse(played, List.of());
    earlierOrders = Objects.requireNonNullElse(earlierOrders, List.of());
  }

  /** Of what each line has only a part. */
  private record Sum(
      Map<String, Long> blurredMs,
      List<PlayedSeconds.Part> played,
      boolean told,
      List<String> orders,
      @Nullable String country) {
    static Sum of(Collection<ViewingRecord> lines) {
      Map<String, Long> blurredMs = new TreeMap<>();
      List<String> orders = List.of();
      String country = null;
      for (ViewingRecord line :
          lines.stream().sorted(Comparator.comparingLong(ViewingRecord::ts)).toList()) {
        line.blurredMs.forEach((cause, ms) -> blurredMs.merge(cause, ms, Long::sum));
        for (String earlier : line.earlierOrders) {
          orders = Orders.followedBy(orders, earlier);
        }
        orders = Orders.followedBy(orders, Objects.requireNonNullElse(line.order, ""));
        country = line.country == null ? country : line.country;
      }
      boolean told = lines.stream().anyMatch(it -> it.told != null);
      return new Sum(
          blurredMs,
          PlayedSeconds.unite(lines.stream().flatMap(it -> it.played.stream())),
          told,
          orders,
          country);
    }
  }

  /** As it stands once the process that wrote it has gone. */
  public ViewingRecord cutShort() {
    return end.equals(Ending.WATCHING.word())
        ? with(title, Ending.DISCONNECTED.word(), played)
        : this;
  }

  /** A site may have written it before it had heard its show's title. */
  public ViewingRecord titled(Function<Digest, String> titles) {
    return title.isEmpty() ? with(titles.apply(Digest.parse(cid)), end, played) : this;
  }

  /** Once all its lines are joined. If the player has named its parts, a gap is a skip. */
  ViewingRecord withoutUnseenGaps() {
    return told == null && played.size() > 1
        ? with(title, end, PlayedSeconds.closeGaps(played))
        : this;
  }

  private ViewingRecord with(String newTitle, String newEnd, List<PlayedSeconds.Part> newPlayed) {
    return new ViewingRecord(
        ts,
        started,
        site,
        viewer,
        cid,
        newTitle,
        sid,
        sn,
        msd,
        playedMs,
        bsa,
        bsda,
        lastStall,
        qualityDb,
        moves,
        refusals,
        pt,
        mtp,
        newEnd,
        cause,
        piece,
        mark,
        came,
        bytes,
        stalls,
        trouble,
        sold,
        blurredMs,
        newPlayed,
        told,
        order,
        earlierOrders,
        country);
  }

  /** The last line of a viewing, with the bytes and stalls of all its lines. */
  ViewingRecord over(Collection<ViewingRecord> lines, List<Trouble> troubles) {
    Long lastOfAll =
        lines.stream()
            .map(ViewingRecord::lastStall)
            .filter(it -> it != null && bsa > 0)
            .max(Long::compare)
            .orElse(null);
    Sum sum = Sum.of(lines);
    return new ViewingRecord(
        ts,
        Collections.min(lines, FIRST_TO_DATE).started,
        site,
        viewer,
        cid,
        title,
        sid,
        sn,
        msd,
        playedMs,
        bsa,
        bsda,
        lastOfAll,
        qualityDb,
        moves,
        refusals,
        pt,
        mtp,
        end,
        cause,
        piece,
        mark,
        came,
        bytesOf(lines),
        StallHistory.of(lines, this, troubles),
        trouble,
        sold,
        sum.blurredMs,
        sum.played,
        sum.told ? true : null,
        Orders.latest(sum.orders),
        Orders.earlier(sum.orders),
        sum.country);
  }

  /** Null if none of them has a count. */
  public static @Nullable Long bytesOf(Collection<ViewingRecord> records) {
    return records.stream()
        .map(ViewingRecord::bytes)
        .filter(Objects::nonNull)
        .reduce(Long::sum)
        .orElse(null);
  }

  /** Whether the viewer has said that it goes, or has gone at the show's end. */
  boolean wasLeft() {
    return end.equals(Ending.LEFT.word()) || end.equals(Ending.FINISHED.word());
  }

  /** With a piece of the same viewing. The reports hold all that went before the last of them. */
  ViewingRecord with(ViewingRecord part) {
    long leftMs = Math.max(Objects.requireNonNullElse(came, 0L), ts - ViewingPieces.UNNOTICED_MS);
    boolean follows = part.ts >= ts && part.started >= leftMs - ViewingPieces.SLACK_MS;
    ViewingRecord last = follows && (part.playedMs > 0 || !wasLeft()) ? part : this;
    Sum sum = Sum.of(List.of(this, part));
    int playedInAll =
        Math.clamp((long) playedMs + (follows ? part.playedMs : 0), 0, Integer.MAX_VALUE);
    int refused = part.site.equals(site) ? refusals + part.refusals : last.refusals;
    return new ViewingRecord(
        last.ts,
        started,
        last.site,
        viewer,
        cid,
        title,
        sid,
        sn,
        msd,
        playedInAll,
        bsa,
        bsda,
        lastStall,
        qualityDb,
        moves,
        refused,
        last.pt,
        mtp,
        last.end,
        last.cause,
        null,
        sid == null ? mark : null,
        came,
        bytesOf(List.of(this, part)),
        stalls,
        trouble,
        sold,
        sum.blurredMs,
        sum.played,
        sum.told ? true : null,
        Orders.latest(sum.orders),
        Orders.earlier(sum.orders),
        sum.country);
  }
}
