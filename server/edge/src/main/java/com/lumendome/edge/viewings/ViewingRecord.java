package com.lumendome.edge.viewings;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String piece) {
  static final String FIRST = "first";
  static final String LATER = "later";

  public ViewingRecord {
    Json.requirePresent(site, viewer, cid, title, end);
    Digest.parse(cid);
  }

  /** As it stands once the process that wrote it has gone. */
  ViewingRecord cutShort() {
    return end.equals(Ending.WATCHING.word()) ? with(title, Ending.DISCONNECTED.word()) : this;
  }

  /** A site may have written it before it had heard its show's title. */
  ViewingRecord titled(Function<Digest, String> titles) {
    return title.isEmpty() ? with(titles.apply(Digest.parse(cid)), end) : this;
  }

  private ViewingRecord with(String newTitle, String newEnd) {
    return new ViewingRecord(
        ts, started, site, viewer, cid, newTitle, sid, sn, msd, playedMs, bsa, bsda, lastStall,
        qualityDb, moves, refusals, pt, mtp, newEnd, cause, piece);
  }

  /** With a piece of the same viewing. The reports hold all that went before the last of them. */
  ViewingRecord with(ViewingRecord part) {
    boolean follows = part.started >= ts;
    ViewingRecord last = follows ? part : this;
    int played = Math.clamp((long) playedMs + (follows ? part.playedMs : 0), 0, Integer.MAX_VALUE);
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
        played,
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
        null);
  }
}
