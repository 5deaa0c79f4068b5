package com.lumendome.edge.viewings;

import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.Orders;
import com.lumendome.edge.viewings.archive.PlayedSeconds;
import com.lumendome.edge.viewings.archive.StallHistory;
import com.lumendome.edge.viewings.archive.Stretch;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.media.Grid;
import com.lumendome.media.range.ShowRange;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.PlayedParts;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Played;
import com.lumendome.protocol.ViewerMessage.Report;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A viewing whose record has not been written yet. {@link Viewings} holds its lock for a call. */
final class OpenViewing {
  /** A player that comes back within this time goes on in the same record. */
  private static final long LINGER_US = 10_000_000;

  /** A report may have waited so long to be read, or have been dated by a clock so far ahead. */
  private static final long SLACK_MS = 300_000;

  private final Viewings.Key key;
  private final long cameMs;
  private final Map<String, Long> blurredMs = new TreeMap<>();

  /** What the bids have shown here, and what the player has told of all its sites. */
  private final PlayedParts parts = new PlayedParts();

  private final StallHistory stalls = new StallHistory();

  /** The connection that spoke last. An older one's end says nothing of the viewing. */
  private @Nullable ViewingTap connection;

  private volatile PlayheadWatch.@Nullable Anchor anchor;
  private long lastHelloUs = Long.MIN_VALUE;
  private Experience total = Experience.NONE;

  /** What the bids showed between the last report and the connection's end. */
  private Stretch unreported = Stretch.NOTHING;

  private @Nullable String piece;
  private @Nullable String mark;
  private int number;
  private boolean started;
  private long startedMs;
  private long heardMs;
  private long heardUs;
  private @Nullable Long lastStallMs;
  private int positionMs;
  private int bytesPerSecond;
  private long bytes;
  private boolean told;
  private List<String> orders = List.of();
  private @Nullable String country;
  private ViewingRecord.@Nullable Trouble trouble;
  private int refusals;
  private Ending ending = Ending.REFUSED;
  private @Nullable String cause;

  OpenViewing(Viewings.Key key, long wallMs) {
    this.key = key;
    cameMs = wallMs;
    startedMs = wallMs;
  }

  /** Comes before each change. */
  void heard(long wallMs, long nowUs) {
    heardMs = wallMs;
    heardUs = nowUs;
  }

  /** Null if it has had this report, or a later one. */
  @Nullable ReportClaim report(ViewingTap from, Report report, Bid bid) {
    if (report.number() <= number) {
      return null;
    }
    // The player may not know yet that this site has counted its last report, or another has since.
    ReportClaim claim =
        new ReportClaim(
                key, report.number(), report.ageMs(), report.confirmed(), report.total(), !started)
            .after(total);
    started |= report.total().startupMs() > 0;
    startedMs = number == 0 ? heardMs - report.ageMs() : startedMs;
    number = report.number();
    total = report.total();
    takeFrom(from);
    unreported = Stretch.NOTHING;
    goOn(from, claim.stretch(), bid);
    return claim;
  }

  /** Takes the start and the parts that a report names. False if it claims too much to be true. */
  boolean takePlayed(Report report, ShowRange range) {
    Played played = report.played();
    if (played == null) {
      return true;
    }
    long claimedMs = played.startedMs();
    // Each end of a part was cut to a whole ms.
    long lengthMs = played.parts().stream().mapToLong(it -> it.lengthMs() - 1).sum();
    long fromMs = told ? startedMs : claimedMs;
    if (claimedMs <= 0
        || claimedMs > heardMs + SLACK_MS
        || lengthMs > Math.min(report.total().playedMs(), heardMs - fromMs + SLACK_MS)) {
      return false;
    }
    startedMs = fromMs;
    told = true;
    addParts(played.parts(), range);
    return true;
  }

  /** A connection that has been replaced may still be read. Its stalls are the later one's too. */
  Stretch estimate(ViewingTap from, long helloUs, PlayheadWatch watch, Bid bid) {
    takeFrom(from);
    if (lastHelloUs == Long.MIN_VALUE && refusals == 0) {
      startedMs = heardMs - (heardUs - helloUs) / 1_000;
    }
    boolean replaced = helloUs < lastHelloUs;
    Stretch seen = watch.take();
    Stretch stretch = replaced ? Stretch.estimated(seen.playedMs(), 0, 0) : seen;
    total =
        new Experience(
            0,
            sum(total.playedMs(), stretch.playedMs()),
            sum(total.stalls(), stretch.stalls()),
            sum(total.stalledMs(), stretch.stalledMs()),
            0,
            0,
            0);
    if (replaced) {
      return stretch;
    }
    lastHelloUs = helloUs;
    anchor = watch.anchor();
    return goOn(from, stretch, bid);
  }

  /** Makes it the piece that the bids have shown so far, of a connection that goes on. */
  void sketch(ViewingTap from, Hello hello, Stretch seen, Bid bid) {
    markAsPiece(hello);
    bytes = from.peekBytes();
    blurredMs.putAll(from.peekBlur());
    addParts(from.parts(), from.sale().range());
    unreported = seen;
    goOn(from, seen, bid);
  }

  /** Comes before an estimate for a player that would have reported, had it stayed. */
  void markAsPiece(Hello hello) {
    if (ending == Ending.REFUSED) {
      piece = hello.need() == Hello.Need.NEWCOMER ? ViewingRecord.FIRST : ViewingRecord.LATER;
      mark = hello.counter() < Hello.MARKS ? null : "%06x".formatted(hello.counter() % Hello.MARKS);
    }
  }

  /** Comes before an estimate for a player that does not report. */
  void markAsWhole() {
    piece = null;
    mark = null;
  }

  /** The one call that needs no lock. */
  PlayheadWatch.@Nullable Anchor anchor() {
    return anchor;
  }

  void refused(String why) {
    refusals++;
    cause = ending == Ending.REFUSED ? why : cause;
  }

  void end(ViewingTap from, Ending how, @Nullable String why, Stretch sinceReport, Bid last) {
    takeFrom(from);
    from.trouble().ifPresent(it -> trouble = new ViewingRecord.Trouble(heardMs, it.word()));
    if (from.equals(connection)) {
      unreported = sinceReport;
      goOn(from, sinceReport, last);
      connection = null;
      ending = how;
      cause = why;
    }
  }

  /** What the bids showed of a stall after the last report. The player may never tell of it. */
  Optional<ReportClaim> unreportedStall() {
    Experience seen =
        new Experience(
            total.startupMs(),
            total.playedMs(),
            sum(total.stalls(), unreported.stalls()),
            sum(total.stalledMs(), unreported.stalledMs()),
            total.moves(),
            total.scoredMs(),
            total.quality());
    return Optional.of(new ReportClaim(key, number, 0, total, seen, false))
        .filter(_ -> number > 0 && !seen.equals(total));
  }

  /** Ends it if it has not ended. */
  void cutShort() {
    ending = ending == Ending.WATCHING ? Ending.DISCONNECTED : ending;
  }

  Ending ending() {
    return ending;
  }

  boolean isOver(long nowUs) {
    return switch (ending) {
      case WATCHING -> false;
      case FINISHED, LEFT -> true;
      default -> nowUs - heardUs >= LINGER_US;
    };
  }

  ViewingRecord record(String site, String title) {
    Long viewing = key.viewing();
    return new ViewingRecord(
        heardMs,
        startedMs,
        site,
        key.viewer(),
        key.show().toString(),
        title,
        viewing == null ? null : HexFormat.of().toHexDigits(viewing),
        number,
        total.startupMs() == 0 ? null : total.startupMs(),
        sum(total.playedMs(), unreported.playedMs()),
        sum(total.stalls(), unreported.stalls()),
        sum(total.stalledMs(), unreported.stalledMs()),
        lastStallMs,
        qualityDb(),
        viewing == null ? null : sum(total.moves(), ending == Ending.MOVED ? 1 : 0),
        refusals,
        positionMs,
        bytesPerSecond == 0 ? null : bytesPerSecond / 125,
        ending.word(),
        cause,
        piece,
        mark,
        cameMs,
        bytes,
        stalls.list(),
        trouble,
        Objects.toString(key.sold(), null),
        new TreeMap<>(blurredMs),
        PlayedSeconds.of(parts.list()),
        told ? true : null,
        Orders.latest(orders),
        Orders.earlier(orders),
        country);
  }

  void takeFrom(ViewingTap connected) {
    bytes += connected.takeBytes();
    connected.takeBlur().forEach((limit, ms) -> blurredMs.merge(limit, ms, Long::sum));
    addParts(connected.parts(), connected.sale().range());
  }

  private void addParts(List<PlayedParts.Span> more, ShowRange range) {
    for (PlayedParts.Span part : more) {
      parts.add(
          Math.max(part.fromMs(), range.fromS() * Grid.SEGMENT_MS),
          Math.min(part.untilMs(), range.untilS() * Grid.SEGMENT_MS));
    }
  }

  private Stretch goOn(ViewingTap from, Stretch stretch, Bid bid) {
    connection = from;
    orders = Orders.followedBy(orders, from.sale().order());
    country = from.sale().country().isEmpty() ? country : from.sale().country();
    ending = Ending.WATCHING;
    cause = null;
    positionMs = bid.playhead().positionMs();
    bytesPerSecond = bid.link().bytesPerSecond();
    if (stretch.stalls() > 0 || stretch.stalledMs() > 0) {
      lastStallMs = heardMs;
      stalls.note(
          stretch,
          sum(total.stalls(), unreported.stalls()),
          sum(total.stalledMs(), unreported.stalledMs()),
          from.stallCause(),
          heardMs);
    }
    return stretch;
  }

  /** The scored time stands for all that was played. */
  private @Nullable Double qualityDb() {
    if (total.scoredMs() == 0) {
      return null;
    }
    double playedDb = total.quality() / 100.0 / total.scoredMs();
    long playedMs = total.playedMs() + unreported.playedMs();
    long stalledMs = total.stalledMs() + unreported.stalledMs();
    double dbMs = playedDb * playedMs + Grid.UNSHOWN_DB * stalledMs;
    return Math.round(100 * dbMs / (playedMs + stalledMs)) / 100.0;
  }

  private static int sum(int before, long more) {
    return Math.clamp(before + more, 0, Integer.MAX_VALUE);
  }
}
