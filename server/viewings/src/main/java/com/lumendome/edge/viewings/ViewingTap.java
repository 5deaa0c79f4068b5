package com.lumendome.edge.viewings;

import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.site.link.Sale;
import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.StallCause;
import com.lumendome.edge.viewings.archive.Stretch;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.PlayedParts;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Listens to one connection, on its network thread, and tells the {@link Viewings} what matters. A
 * <em>stay</em> runs from a hello or a start until a rest, the report that answers a goodbye, or
 * the connection's end.
 */
public final class ViewingTap {
  /** As often as a player reports. */
  private static final long ESTIMATE_US = 10_000_000;

  /**
   * What the bids show is noted this often. A first report takes under a second, but 30 s at a site
   * that is short of CPU, as do the later ones.
   */
  private static final long SKETCH_US = 5_000_000;

  /** These end a connection that its player has no use for. */
  private static final Set<Reason> NO_REFUSALS = Set.of(Reason.SUPERSEDED, Reason.IDLE);

  private final Viewings viewings;
  private final String viewer;
  private final LongSupplier clockUs;

  private Digest show;
  private @Nullable Digest twinOf;
  private Sale sale = Sale.PLAIN;

  private LongSupplier written = () -> 0;
  private long recordedBytes;
  private Supplier<PictureLimit> limit = () -> PictureLimit.NONE;

  // Of the last stay.
  private StallJudge judge;
  private PictureWatch picture;
  private Optional<StallCause> trouble = Optional.empty();

  /** Null between stays. */
  private @Nullable Stay stay;

  /** The last stay, if a goodbye has ended it. Its player may report how far it has played on. */
  private @Nullable Stay dismissed;

  /** A connection is one player's, so any other number is ignored. */
  private @Nullable Long viewing;

  private static final class Stay {
    final Hello hello;
    final long helloUs;
    @Nullable PlayheadWatch watch;
    @Nullable Bid bid;
    @Nullable Report report;

    /** Said, and yet to be answered with a last report. */
    @Nullable Goodbye goodbye;

    boolean justReported;
    long estimateAtUs;
    long sketchedUs;

    Stay(Hello hello, long nowUs) {
      this.hello = hello;
      helloUs = nowUs;
      estimateAtUs = nowUs;
      sketchedUs = nowUs;
    }

    /** The hello stands for it until one has come. */
    Bid lastBid() {
      return bid == null
          ? new Bid(1, false, hello.playhead(), hello.link(), 0, Pose.FRONT, List.of())
          : bid;
    }
  }

  ViewingTap(Viewings viewings, String viewer, Digest show, Hello hello, LongSupplier clockUs) {
    this.viewings = viewings;
    this.viewer = viewer;
    this.show = show;
    this.clockUs = clockUs;
    begin(hello);
  }

  /** The count is of the messages that have been written on this connection. */
  public void countBytesWith(LongSupplier count) {
    written = count;
  }

  /** Takes what the site says that it is. */
  public void explainBlurWith(Supplier<PictureLimit> ofSite) {
    limit = ofSite;
  }

  public void received(ViewerMessage message) {
    if (stay == null) {
      if (message instanceof Start(Hello hello)) {
        begin(hello);
      } else if (message instanceof Report report && dismissed != null && isOwn(report)) {
        stay = dismissed;
        take(dismissed, report);
      }
    } else if (message instanceof Bid bid) {
      follow(stay, bid);
    } else if (message instanceof Report report
        && (stay.bid != null || stay.hello.can(Ability.WAIT))) {
      take(stay, report);
    } else if (message instanceof Rest) {
      end(Ending.MOVED, null);
    }
  }

  public void told(Goodbye goodbye) {
    if (stay != null && stay.bid == null && !NO_REFUSALS.contains(goodbye.reason())) {
      viewings.change(key(null), refused -> refused.refused(goodbye.cause()));
    }
    if (stay != null && stay.bid != null && stay.hello.can(Ability.REPORT)) {
      stay.goodbye = stay.goodbye == null ? goodbye : stay.goodbye;
    } else {
      end(Ending.of(goodbye.reason()), goodbye.cause());
    }
  }

  /** Call before any message, if its show is not the one in its ticket. */
  public void playsTwinOf(Digest sold) {
    twinOf = sold;
  }

  /** Call before any message. A ticket's cameras all make one viewing, under the first. */
  public void soldAs(Sale ofTicket) {
    sale = ofTicket;
  }

  Sale sale() {
    return sale;
  }

  public void fellBackTo(Digest sold) {
    show = sold;
    twinOf = null;
    if (stay != null) {
      judge = new StallJudge(viewings.insight(), show, stay.hello, stay.helloUs);
    }
  }

  public void closed() {
    boolean atEnd = stay != null && stay.report != null && stay.report.atEnd();
    end(atEnd ? Ending.FINISHED : Ending.DISCONNECTED, null);
  }

  /** Those that no record has yet. */
  long peekBytes() {
    return written.getAsLong() - recordedBytes;
  }

  long takeBytes() {
    long fresh = peekBytes();
    recordedBytes += fresh;
    return fresh;
  }

  /** What no record has yet. */
  Map<String, Long> peekBlur() {
    return picture.blurredMs();
  }

  /** The metrics count it now. */
  Map<String, Long> takeBlur() {
    Map<String, Long> fresh = peekBlur();
    picture.forgetBlur();
    viewings.countBlur(fresh);
    return fresh;
  }

  /** All that the last stay's bids have shown. */
  List<PlayedParts.Span> parts() {
    return picture.parts();
  }

  StallCause stallCause() {
    return judge.verdict();
  }

  Optional<StallCause> trouble() {
    return trouble;
  }

  private boolean isOwn(Report report) {
    return viewing != null && viewing == report.viewing();
  }

  private void begin(Hello hello) {
    dismissed = null;
    judge = new StallJudge(viewings.insight(), show, hello, clockUs.getAsLong());
    picture = new PictureWatch(hello.playhead(), clockUs.getAsLong());
    stay = hello.can(Ability.STANDBY) ? null : new Stay(hello, clockUs.getAsLong());
  }

  private void follow(Stay now, Bid bid) {
    now.bid = bid;
    long nowUs = clockUs.getAsLong();
    judge.bid(bid, written.getAsLong(), nowUs);
    picture.follow(bid, limit.get(), nowUs);
    if (now.watch == null) {
      if (now.hello.need() != Hello.Need.NEWCOMER) {
        viewings.countRescue();
      }
      now.watch = new PlayheadWatch(now.hello, now.helloUs, viewings.anchor(key(null)));
      viewings.audience().plays(this, key(viewing), now.hello);
    }
    now.watch.follow(bid.playhead(), nowUs);
    if (now.justReported) {
      // Part of the time since the last bid is in the report, and none may count twice.
      now.justReported = false;
      now.watch.take();
    }
    if (nowUs >= now.estimateAtUs && !now.hello.can(Ability.REPORT)) {
      now.estimateAtUs = nowUs + ESTIMATE_US;
      estimate(now, bid);
    }
    if (now.hello.can(Ability.REPORT) && nowUs - now.sketchedUs >= SKETCH_US) {
      now.sketchedUs = nowUs;
      if (now.report == null) {
        Stretch seen = now.watch.peek();
        viewings.sketch(
            key(null), this, open -> open.sketch(this, now.hello, seen, bid), now.helloUs);
      } else {
        viewings.catchUp(key(viewing), this);
      }
    }
  }

  private void take(Stay now, Report report) {
    if (viewing == null) {
      viewing = report.viewing();
      if (now.bid != null) {
        viewings.audience().plays(this, key(viewing), now.hello);
      }
    }
    if (isOwn(report) && now.hello.can(Ability.REPORT)) {
      now.report = report;
      now.justReported = true;
      judge.catchUp(now.lastBid(), clockUs.getAsLong());
      viewings.report(key(viewing), this, report, now.lastBid());
      viewings.dropSketch(this);
      if (report.leaving() || now.goodbye != null) {
        end(report.atEnd() ? Ending.FINISHED : Ending.LEFT, null);
      }
    }
  }

  /** A player that can report will tell some site of this time, so it is not counted twice. */
  private void estimate(Stay now, Bid bid) {
    PlayheadWatch watch = Objects.requireNonNull(now.watch);
    if (now.hello.can(Ability.REPORT)) {
      viewings.change(
          key(null),
          open -> {
            open.markAsPiece(now.hello);
            open.estimate(this, now.helloUs, watch, bid);
          });
    } else {
      viewings.count(
          key(null),
          open -> {
            open.markAsWhole();
            return open.estimate(this, now.helloUs, watch, bid);
          });
    }
  }

  /** A goodbye that the site has said is the ending, whatever has followed it. */
  private void end(Ending ending, @Nullable String cause) {
    Goodbye said = stay == null ? null : stay.goodbye;
    endAs(said == null ? ending : Ending.of(said.reason()), said == null ? cause : said.cause());
  }

  private void endAs(Ending ending, @Nullable String cause) {
    Stay ended = stay;
    stay = null;
    dismissed = ended != null && ended.goodbye != null && ended.report != null ? ended : null;
    viewings.audience().ends(this, ending);
    viewings.dropSketch(this);
    if (ended == null || (ended.bid == null && ended.report == null)) {
      return;
    }
    long nowUs = clockUs.getAsLong();
    judge.catchUp(ended.lastBid(), nowUs);
    trouble = judge.trouble(nowUs);
    if (ended.report == null) {
      if (ending == Ending.MOVED
          && ended.hello.can(Ability.REPORT)
          && nowUs - ended.helloUs < SKETCH_US
          && parts().isEmpty()) {
        return; // The next site will have all of it, but for these few bytes.
      }
      estimate(ended, ended.lastBid());
    }
    Stretch unreported =
        ended.justReported ? Stretch.NOTHING : Objects.requireNonNull(ended.watch).take();
    viewings.end(
        key(ended.report == null ? null : viewing),
        this,
        ending,
        cause,
        unreported,
        ended.lastBid());
  }

  private Viewings.Key key(@Nullable Long number) {
    Digest firstCamera = sale.firstCamera().orElse(null);
    return firstCamera == null
        ? new Viewings.Key(viewer, show, twinOf, number)
        : new Viewings.Key(viewer, firstCamera, null, number);
  }
}
