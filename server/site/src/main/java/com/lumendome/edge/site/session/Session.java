package com.lumendome.edge.site.session;

import com.lumendome.auction.Allocator;
import com.lumendome.edge.site.link.BurstBuilder;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkSlice;
import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.link.ViewerPath;
import com.lumendome.edge.site.neighbors.SiteLists;
import com.lumendome.edge.site.neighbors.ViewerKey;
import com.lumendome.edge.steering.Residence;
import com.lumendome.edge.steering.UsableRate;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.range.ShowRange;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.HeldTiles;
import com.lumendome.protocol.Window;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.traces.UploadFence;
import com.lumendome.traces.wire.Entry;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One viewer's connection to a site. It alone changes its own state. */
public final class Session {
  /** Two bids are missing after this, so the session may be one that its player has lost. */
  private static final long LIVE_US = 1_000_000;

  /**
   * What comes after such a silence may have waited on its way, from a player that has died since.
   * A backlog arrives within this time, and a living player's next bid after it.
   */
  private static final long BACKLOG_US = 400_000;

  /** What all sessions of a shard have in common. */
  public record Shared(
      LinkSlice budget,
      Allocator allocator,
      SeatKeeper seats,
      Agenda agenda,
      SessionCounts counts,
      BaseDemand baseDemand) {}

  public final String viewer;
  public final long viewerKey;

  /** Before the welcome, it may turn from a twin that no source has to the show that was sold. */
  public Digest show;

  public final Hello hello;
  final long openedAtUs;
  private final ViewerLink link;
  public final BurstBuilder outbox;
  final ViewerPath path;

  /** It belongs to the connection, and passes on to the session that follows. */
  TokenBucket starts;

  /** So does this. */
  private UploadFence fence;

  /** When to ask for a report, if it has not been welcomed by then. */
  long reportWantedAtUs;

  /** While it waits for its welcome: when it last heard its pace. */
  long toldPaceAtUs;

  /** The last tick at which it was kept waiting. It may not bid any sooner. */
  long keptWaitingAtUs = Long.MIN_VALUE / 2;

  /** When it last reported while it waited. */
  long reportedAtUs;

  private final MissWatch misses;
  public final ViewerClock clock = new ViewerClock();

  /** Null until the show's catalog is here and the viewer has been welcomed. */
  private @Nullable MediaSession stream;

  /** Null until the first bid. */
  private @Nullable Seat seat;

  /** Whether the client named {@link Ability#HEDGE}, and the pace that it was last told. */
  public final boolean hedges;

  private Pace pace = Pace.USUAL;

  /** Whether an earlier session on this connection has been sent base layer. */
  private boolean rested;

  /** What has taken this one's place on its connection, at a start or a rest. */
  private @Nullable Session next;

  /** The pass that the viewer has yet to be sent. It belongs to the connection too. */
  private List<SiteMessage> owedNotices = List.of();

  /** The showing's start that this connection was last told ahead of a welcome. */
  private @Nullable SiteMessage startToldEarly;

  private @Nullable Bid bid;
  private AdmissionState place;
  private Residence residence;
  public final UsableRate usableRate;
  private Playhead playhead;
  private Standing standing = Standing.WAITING;
  private boolean open = true;
  private boolean askedToLeave;
  private int neighborsVersion;

  /** When its head last left a bid behind. */
  private long turnedAtUs = Long.MIN_VALUE / 2;

  private final Shared site;
  private final Agenda.Entry entry;
  private long bidAtUs;

  private long finishedAtUs = Long.MAX_VALUE;

  /** When its last long silence ended. */
  private long backAtUs = Long.MIN_VALUE / 2;

  /** Until when its last word, that it plays, holds. */
  private long playsUntilUs;

  /** Whether that word is known to be fresh. A hello's is not, nor a backlog's. */
  private boolean proven;

  public Session(
      String viewer,
      Digest show,
      Hello hello,
      ViewerLink link,
      Shared site,
      ViewerPath path,
      long nowUs) {
    this.viewer = viewer;
    viewerKey = ViewerKey.of(viewer);
    this.show = show;
    this.hello = hello;
    this.link = link;
    this.site = site;
    this.entry = site.agenda().new Entry(this);
    this.usableRate = new UsableRate(nowUs);
    this.residence = Residence.of(hello.can(Ability.STEER));
    this.path = path;
    this.starts = Standbys.startsOfAConnection(nowUs);
    this.fence = new UploadFence(0);
    this.hedges = hello.can(Ability.HEDGE);
    this.outbox = new BurstBuilder(link, site.budget(), path);
    this.playhead = hello.playhead();
    this.misses = new MissWatch(playhead, nowUs);
    this.place = new AdmissionState(AdmissionState.Ground.UNCONFIRMED, List.of(), 0, nowUs);
    this.bidAtUs = nowUs;
    this.openedAtUs = nowUs;
    this.toldPaceAtUs = nowUs;
    this.reportedAtUs = nowUs;
    this.reportWantedAtUs = nowUs + ReportNotices.WAITING_US;
    this.playsUntilUs = playhead.paused() ? nowUs : nowUs + LIVE_US;
    clock.report(playhead, hello.link(), nowUs);
    // A hello does not say what has been received, so it shows no queue.
    LinkReport report = hello.link();
    path.report(
        new LinkReport(report.bytesPerSecond(), report.roundTripMs(), Long.MAX_VALUE), nowUs);
  }

  /** The session that has this one's connection now. */
  public Session inUse() {
    while (next != null && next.next != null) {
      next = next.next;
    }
    return next == null ? this : next;
  }

  /** Hands the connection, and what is known of its path, to a session with another hello. */
  public Session followedBy(Hello latest, long nowUs) {
    Session following = new Session(viewer, show, latest, link, site, path, nowUs);
    following.pace = pace;
    following.starts = starts;
    following.fence = fence;
    following.owedNotices = owedNotices;
    following.startToldEarly = startToldEarly;
    following.rested = rested || stream != null;
    next = following;
    return following;
  }

  void admit(AdmissionState given) {
    place = given;
  }

  public void reside(Residence kept) {
    residence = kept;
  }

  MediaSession startStream(TileSource.Show opened, BaseAllowance allowance) {
    stream = new MediaSession(this, opened, allowance, site);
    site.allocator().join(stream);
    return stream;
  }

  /** Counts as sent the tiles that the viewer has brought, if it has not bid yet. */
  public void hold(HeldTiles held) {
    if (stream != null && bid == null) {
      stream.tiles.hold(held);
    }
  }

  void askToLeave() {
    askedToLeave = true;
    prompt();
  }

  public void letStay() {
    askedToLeave = false;
  }

  /** Returns whether the viewer has yet to be told of this pace. */
  boolean keepPace(Pace latest) {
    boolean news = !latest.equals(pace);
    pace = latest;
    outbox.beatEvery(pace.beatMs());
    return news;
  }

  /** Adds the lists of other sites to the next burst, if they have changed since the last. */
  public void tellOf(SiteLists siteLists) {
    if (neighborsVersion != siteLists.version()) {
      neighborsVersion = siteLists.version();
      siteLists.messagesFor(hello).forEach(outbox::addNotice);
    }
  }

  /** False if its ticket admits to no other show. */
  public boolean fallBack() {
    Optional<Digest> sold = link.fallBack();
    show = sold.orElse(show);
    return sold.isPresent();
  }

  /** Takes a pass, or a showing's start. Each replaces an earlier one of its kind. */
  public void owePass(SiteMessage notice) {
    owedNotices =
        Stream.concat(
                owedNotices.stream().filter(it -> it.getClass() != notice.getClass()),
                Stream.of(notice))
            .toList();
  }

  /** Call it just before a burst leaves, since a notice that waits ends with its session. */
  public void addOwedPass() {
    while (!owedNotices.isEmpty() && outbox.addNotice(owedNotices.getFirst())) {
      owedNotices = owedNotices.subList(1, owedNotices.size());
    }
  }

  /** A viewer that waits for a place or a welcome gets no bursts, and its ticket may expire. */
  public void sendOwedPass() {
    if (owedNotices.isEmpty() || !open()) {
      return;
    }
    owedNotices.stream().filter(SiteMessage.Renewed.class::isInstance).forEach(outbox::sendNow);
    owedNotices = owedNotices.stream().filter(it -> !(it instanceof SiteMessage.Renewed)).toList();
  }

  /**
   * By its showing's start, a viewer that is kept waiting knows whether that is a stall. The start
   * stays owed, since a client may ignore what comes before its welcome.
   */
  void tellStartEarly(long nowUs) {
    for (SiteMessage notice : owedNotices) {
      if (hedges && notice instanceof SiteMessage.ShowingStart && !notice.equals(startToldEarly)) {
        startToldEarly = notice;
        outbox.sendNow(beat(nowUs), notice);
      }
    }
  }

  /** Takes the viewer's word on its playhead and its link. */
  public void follow(Playhead latest, LinkReport report, long nowUs) {
    if (stream != null) {
      stream.follow(playhead, latest);
    }
    boolean sought = latest.epoch() != playhead.epoch();
    playhead = latest;
    boolean atTheEnd = stream != null && latest.positionMs() >= stream.segments * Grid.SEGMENT_MS;
    finishedAtUs = atTheEnd ? Math.min(finishedAtUs, nowUs) : Long.MAX_VALUE;
    backAtUs = clock.silentUs(nowUs) >= LIVE_US ? nowUs : backAtUs;
    playsUntilUs = latest.paused() ? nowUs : nowUs + LIVE_US;
    proven = bid != null && nowUs - backAtUs >= BACKLOG_US;
    if (seat != null) {
      seat.watchedUntil(isWatched(nowUs) ? playsUntilUs : nowUs);
    }
    clock.report(playhead, report, nowUs);
    fence.reported(report.receivedBytes());
    path.report(report, nowUs);
    if (stream != null && sought) {
      stream.base.fetchNext(nowUs);
    }
  }

  /**
   * Takes the viewer's latest bid.
   *
   * @param answers whether a turn of the head is worth a burst of its own
   */
  public void take(Bid latest, boolean answers, long nowUs) {
    if (seat == null && !(latest.playhead().paused() && latest.windows().isEmpty())) {
      seat = site.seats().claim(viewer, hello.counter(), hello.nonce(), nowUs);
    }
    bid = latest;
    follow(latest.playhead(), latest.link(), nowUs);
    bidAtUs = nowUs;
    if (latest.link().bytesPerSecond() > 0) {
      usableRate.report(latest.link().bytesPerSecond() / place.baseBytesPerSecond, nowUs);
    }
    if (latest.urgent() && answers) {
      turnedAtUs = nowUs;
      prompt();
    }
  }

  /** Empty unless the viewing is recorded. */
  OptionalLong timeOfRecordsMs() {
    return link.timeOfRecordsMs();
  }

  /** Takes what limits all of the site's viewers, for this one's record. */
  public void limitedBy(PictureLimit ofSite) {
    PictureLimit limit = ofSite != PictureLimit.CPU && path.isFull() ? PictureLimit.LINK : ofSite;
    limit = standing != Standing.SEATED || place.baseOnly ? PictureLimit.SEAT : limit;
    link.limitedBy(limit != PictureLimit.NONE && isSharp() ? PictureLimit.NONE : limit);
  }

  /** Whether its view is nearer to the level that it has asked for than to the next. */
  private boolean isSharp() {
    Bid latest = bid();
    return latest != null && latest.maxLevel() > 0 && levelInView() >= latest.maxLevel() - 0.5;
  }

  /** The mean level of the tiles in the view of its last bid, or NaN if that was not playing. */
  public double levelInView() {
    Bid latest = bid();
    MediaSession sent = stream();
    if (latest == null
        || sent == null
        || latest.windows().isEmpty()
        || latest.playhead().waitMs() != 0) {
      return Double.NaN;
    }
    Window view = latest.windows().getFirst();
    double sum = 0;
    for (int tile = 0; tile < Grid.TILES; tile++) {
      sum += view.share(tile) * sent.level(view.startMs() / Grid.SEGMENT_MS, tile);
    }
    return sum / view.totalShare();
  }

  /** Has the next tick send the viewer a burst, ahead of those that only carry media. */
  public void prompt() {
    if (!outbox.prompted()) {
      outbox.prompt();
      entry.visitFirst();
    }
  }

  /** Must come before a tick sends the viewer anything. Between ticks it does nothing. */
  void visit() {
    entry.visit();
  }

  void visitBy(long atUs) {
    entry.visitBy(atUs);
  }

  /** The agenda calls it, at a tick's first visit. */
  void startTick(long nowUs) {
    checkSeat(site.budget(), nowUs);
    if (misses.missed(this, nowUs)) {
      site.counts().missedBase();
    }
    List<SiteMessage> unsent = outbox.takeBack();
    if (stream != null && !unsent.isEmpty()) {
      stream.base.takeBack(unsent);
      stream.tiles.takeBack(unsent);
    }
    outbox.startTick(nowUs);
    if (stream != null) {
      stream.advance(nowUs);
    }
  }

  /** Sets the next visit, after a tick or a message has changed anything. */
  public void review(long nowUs) {
    long atUs = nowUs;
    if (stream != null) {
      stream.advance(nowUs);
      atUs = Math.min(stream.review(), outbox.dueAtUs());
    }
    // A seat that may be won, lost or handed over before then is watched at every tick.
    boolean settled =
        seat == null
            || (standing == Standing.SEATED
                && seat.covers(nowUs, atUs + 2 * LinkBudget.TICK_US)
                && !askedToLeave
                && !residence.isMoving());
    entry.visitBy(settled && !path.busy() ? atUs : nowUs);
  }

  void sayGoodbye(SiteMessage.Goodbye goodbye) {
    outbox.sendNow(goodbye);
    outbox.close();
  }

  void end() {
    open = false;
    site.counts().move(standing, Standing.WAITING);
    if (stream != null) {
      stream.end();
      site.allocator().leave(stream);
    }
  }

  /** Decides whether this tick may grant to the viewer, and tells it of a change at once. */
  private void checkSeat(LinkSlice tick, long nowUs) {
    Standing latest = Standing.WAITING;
    if (seat != null && seat.covers(tick.fromUs(), tick.untilUs())) {
      boolean enters = standing == Standing.SEATED || site.counts().tickSeatsMore();
      latest = enters ? Standing.SEATED : Standing.WAITING;
    } else if (seat != null && seat.unreachable(nowUs)) {
      latest = Standing.CUT_OFF;
    }
    if (latest != standing) {
      site.counts().move(standing, latest);
      standing = latest;
      outbox.prompt();
    }
  }

  public Beat beat(long nowUs) {
    return new Beat(nowUs, bidNumber(), bidAtUs, standing, askedToLeave || place.overstayed(nowUs));
  }

  public @Nullable MediaSession stream() {
    return stream;
  }

  public boolean hasClaimedSeat() {
    return seat != null;
  }

  @Nullable Seat seat() {
    return seat;
  }

  public @Nullable Bid bid() {
    return bid;
  }

  public AdmissionState place() {
    return place;
  }

  public Residence residence() {
    return residence;
  }

  public Playhead playhead() {
    return playhead;
  }

  public Standing standing() {
    return standing;
  }

  /** Whether it has come for base layer, with next to nothing in hand. */
  public boolean isPressed() {
    Playhead first = hello.playhead();
    return open()
        && hello.counter() > 0
        && first.baseFrom() * Grid.SEGMENT_MS - first.positionMs() <= 2 * Grid.SEGMENT_MS;
  }

  public boolean open() {
    return open;
  }

  public boolean askedToLeave() {
    return askedToLeave;
  }

  boolean rested() {
    return rested;
  }

  public long turnedAtUs() {
    return turnedAtUs;
  }

  Pace pace() {
    return pace;
  }

  /** Whether its head has just left its bid behind. */
  public boolean awaitsRegrant(long nowUs) {
    return nowUs - turnedAtUs < 2 * LinkBudget.TICK_US;
  }

  long bidAgeUs(long nowUs) {
    return nowUs - bidAtUs;
  }

  public int bidNumber() {
    return bid == null ? 0 : bid.number();
  }

  public Pose pose() {
    return bid == null ? Pose.FRONT : bid.pose();
  }

  /**
   * The show under which its trace is saved: the ticket's, in whichever codec it plays. Two
   * versions can share a twin, and the delete of one must take its viewers' traces and no others.
   */
  public Digest tracedShow() {
    return link.sold().orElse(show);
  }

  /** What its ticket covers. */
  ShowRange range() {
    return link.sale().range();
  }

  /** Call when its connection has just opened. */
  public void uploadThrough(UploadFence ofConnection) {
    fence = ofConnection;
  }

  /** See {@link UploadFence#admits}. */
  public boolean mayUploadIn(int generation) {
    return fence.admits(generation, path.sentBytes());
  }

  /** Whether only a new connection can get it past its {@link UploadFence}. */
  public boolean cannotPassFence() {
    return hello.can(Ability.STANDBY) || fence.countsNothing();
  }

  /** Only a viewer with a place can upload, so one whose trace is unsaved has not finished. */
  public void uploads() {
    finishedAtUs = Long.MAX_VALUE;
  }

  /** Whether it has stood at the show's end since then, and has uploaded nothing. */
  public boolean hadFinishedBy(long atUs) {
    return finishedAtUs <= atUs;
  }

  /** Whether it is neither paused nor silent. */
  boolean plays(long nowUs) {
    return nowUs < playsUntilUs;
  }

  /** Whether its player has shown that it is alive and playing now. */
  public boolean isWatched(long nowUs) {
    return plays(nowUs) && proven;
  }

  /** One that plays beats one that is paused or silent. Counters decide only between equals. */
  public boolean outranks(Hello other, long nowUs) {
    if (plays(nowUs) == other.playhead().paused()) {
      return plays(nowUs);
    }
    return hello.counter() != other.counter()
        ? hello.counter() > other.counter()
        : hello.nonce() >= other.nonce();
  }
}
