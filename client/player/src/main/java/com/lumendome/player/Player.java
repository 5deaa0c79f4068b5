package com.lumendome.player;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.buffer.PartialBase;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.clock.PlayClock;
import com.lumendome.player.clock.ShowingClock;
import com.lumendome.player.clock.ThreadLateness;
import com.lumendome.player.connection.Connections;
import com.lumendome.player.connection.Deadline;
import com.lumendome.player.connection.LinkMeter;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.failover.Failover;
import com.lumendome.player.failover.HomeSearch;
import com.lumendome.player.predict.Predictor;
import com.lumendome.player.report.EarlierCameras;
import com.lumendome.player.report.ExperienceReporter;
import com.lumendome.player.report.TraceUploader;
import com.lumendome.player.report.UploadRoute;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One viewer's player, as a state machine: one thread hands it the time, poses and messages, and
 * asks it what to display. Times are on any monotonic clock.
 */
public final class Player {
  /**
   * With less base layer than this in hand, a player that is short of CPU asks for no sharp tiles.
   */
  private static final long SAFE_BUFFER_US = 3_000_000;

  /** Further behind than this, most sharp tiles would be late, however full the buffer is. */
  private static final long FAR_BEHIND_US = 300_000;

  /** After a longer gap between calls, a whole segment would have gone by unseen. */
  private static final long FROZEN_US = Grid.SEGMENT_US;

  private static final long PREPARED_US = 2 * Grid.SEGMENT_US;

  /** What a player has in hand once it holds the end of the show. */
  private static final long ENDLESS_US = Long.MAX_VALUE / 2;

  /**
   * A whole audience waits for the same instant, and their handshakes should not all come in it.
   */
  private static final long OPENING_SPREAD_US = 2_000_000;

  /** A ticket may be revoked before it opens, so the player asks after one to two times this. */
  private static final long RECHECK_US = 20_000_000;

  private final PlayerConfig config;
  private final Dialer dialer;
  private final PlayerListener listener;
  private final Randomness random;
  private final TileBuffer buffer = new TileBuffer();
  private final LinkMeter meter = new LinkMeter();
  private final ThreadLateness lag = new ThreadLateness();
  private final PartialBase partial = new PartialBase(buffer);
  private final Deadline deadline = new Deadline(meter, lag, partial);
  private final PlayClock clock;
  private final Bidding bidding;
  private final Failover failover;
  private final TraceUploader uploader;
  private final UploadRoute uploadRoute;
  private final EarlierCameras earlierCameras;
  private final Cameras cameras;
  private final ExperienceReporter reporter;
  private final Receiver receiver;

  private final ShowingClock showing;
  private final boolean scheduled;
  private final Set<Ability> named = EnumSet.noneOf(Ability.class);

  /** Null unless the player has yet to learn its home. */
  private @Nullable HomeSearch homeSearch;

  /** Until then it dials nobody, since a site has said that the ticket is not open yet. */
  private long earlyUntilUs = Long.MIN_VALUE;

  private String whyEarly = "";

  private boolean paused;
  private boolean seen = true;
  private boolean leaving;
  private boolean closed;

  /** It is closed because it was superseded, and goes on saving its trace. */
  private boolean savesOn;

  private long calledAtUs = Long.MAX_VALUE;
  private long receivedBytes;

  /** Connects at the first {@link #tick}, and shows {@code positionUs} at {@code startAtUs}. */
  public Player(
      PlayerConfig config,
      Predictor predictor,
      Dialer dialer,
      PlayerListener listener,
      Randomness random,
      long positionUs,
      long startAtUs) {
    this.config = config;
    this.dialer = dialer;
    this.listener = listener;
    this.random = random;
    this.clock = new PlayClock(buffer, checkedPosition(positionUs), startAtUs);
    this.bidding = new Bidding(predictor, clock, buffer, meter, config);
    this.failover = new Failover(config, new Opener(), deadline, random);
    this.uploader = new TraceUploader(random, listener);
    this.cameras = new Cameras(new Camera(config.show(), config.twin()));
    this.uploadRoute =
        new UploadRoute(uploader, new Opener(), failover::sitesForUploads, () -> cameras.fetched);
    this.earlierCameras =
        new EarlierCameras(
            uploader,
            new Opener(),
            atUs ->
                Stream.concat(Stream.of(details().playingAddress()), failover.sitesForUploads(atUs))
                    .filter(address -> !address.isEmpty()));
    this.reporter = new ExperienceReporter(uploader.viewing(), clock, buffer);
    this.receiver =
        new Receiver(
            config, cameras, listener, buffer, partial, meter, bidding, failover, uploader);
    this.showing = new ShowingClock(clock, buffer);
    this.scheduled = config.abilities().contains(Ability.SHOWING);
    if (scheduled) {
      named.add(Ability.SHOWING);
    }
    if (config.decoders().needsTilesEarly()) {
      named.add(Ability.EARLY);
    }
    this.homeSearch = newHomeSearch();
  }

  /**
   * Says, before the first tick, that the ticket is for a showing. No stall and no end is then
   * reported until a site has said when that starts, and {@link #stats} go by the device's guess of
   * it.
   */
  public void expectShowing(long guessedStartUs) {
    clock.expectShowing(guessedStartUs);
  }

  /**
   * Says, before the first tick, that the first picture has no deadline. The wait for it is like
   * that after a seek.
   */
  public void joinLate(long nowUs) {
    clock.seek(clock.positionUs(), nowUs);
  }

  /**
   * Takes, before the first tick, the sites that an earlier player knew, and the one that it played
   * at, which keeps the viewer's place for a few seconds.
   */
  public void recall(List<String> addresses, String lastAddress) {
    addresses.forEach(failover.sites()::knows);
    failover.sites().returnTo(lastAddress);
  }

  /** Takes, before the first tick, the ticket's range. Play begins, seeks and ends within it. */
  public void limitTo(ShowRange range) {
    buffer.limitTo(range);
    clock.enterRange();
  }

  /** Takes, before the first tick, the ticket's cameras from number 1 on. */
  public void addCameras(List<Camera> further) {
    cameras.add(further);
  }

  /** Says, before the first tick, with which camera to begin. */
  public void beginWith(int camera) {
    cameras.chosen(camera);
    fetch(camera);
  }

  /** Says, before the first tick, that the clock waits for {@link #resume}. The buffer fills. */
  public void openPaused() {
    paused = true;
    clock.pause();
  }

  /**
   * Makes the first picture due so much later, or sooner. A showing's start stays. The search for a
   * home gets as much longer, or its wait would count against the sites and be excused too.
   */
  public void shiftStart(long byUs, long nowUs) {
    if (homeSearch != null && byUs > 0) {
      homeSearch.postpone(byUs);
    }
    if (!showing.leads(nowUs)) {
      clock.shiftStart(byUs, nowUs);
    }
  }

  /** Does whatever is due. Call this or {@link #pose} at least 25 times a second. */
  public void tick(long nowUs) {
    if (closed) {
      earlierCameras.tick(EarlierCameras.NONE, savesOn, nowUs);
      return;
    }
    lag.tick(nowUs);
    advance(nowUs);
    if (nowUs < earlyUntilUs || isSeekingHome(nowUs)) {
      return;
    }
    showFetchedIfReady(nowUs);
    ShowingClock.Jump jump = showing.steer(nowUs);
    if (jump != null) {
      clock.jump(jump.positionUs(), jump.atUs());
      moved(nowUs);
    }
    if (clock.ended()) {
      uploader.cut();
    }
    boolean complete = holdsTheEnd();
    long inHandUs = complete ? ENDLESS_US : bufferedUs() + clock.waitUs(nowUs);
    deadline.tick(inHandUs, nowUs);
    clock.siteIsShortOfCpu(failover.playing() != null && failover.playing().isStrained());
    SiteConnection chosen = failover.choose(nowUs);
    if (chosen != null) {
      receiver.play(chosen, nowUs);
    }
    bidding.wantSharp(
        seen && !leaving && lag.us(nowUs) <= (inHandUs < SAFE_BUFFER_US ? 0 : FAR_BEHIND_US));
    for (SiteConnection connection : failover.all()) {
      connection.delivered |= complete && connection.media != null;
      if (connection.equals(failover.playing())) {
        bidding.bidIfDue(connection, nowUs);
      } else if (connection.media != null) {
        bidding.wantIfDue(connection, nowUs);
      }
    }
    uploadRoute.tick(failover.playing(), failover.all(), nowUs);
    boolean served = failover.playing() != null && cameras.fetched == cameras.shown;
    earlierCameras.tick(cameras.fetched, served || leaving, nowUs);
    reporter.tick(failover.playing(), receiver.moves(), leaving, nowUs);
    boolean still = clock.ended() || (clock.paused() && bufferedUs() > 0);
    failover.content(still && !leaving && uploader.pending() == 0);
    PlayerException failure = failover.search(nowUs);
    int fallback = failure == null ? Cameras.NONE : cameras.fallback(failure.kind());
    if (failure != null && fallback != Cameras.NONE) {
      listener.cameraRefused(cameras.fetched, failure);
      dialFor(fallback, nowUs);
    } else if (failure != null) {
      reporter.sendLast(failover.playing(), receiver.moves(), leaving, nowUs);
      close();
      if (failure.kind() == PlayerException.Kind.SUPERSEDED) {
        savesOn = true;
        earlierCameras.hurry();
        tick(nowUs);
      }
      if (!leaving) {
        listener.failed(failure);
      }
    } else {
      giveUpRefusedSwitch(nowUs);
    }
  }

  private void giveUpRefusedSwitch(long nowUs) {
    PlayerException refusal = cameras.lastingRefusal(nowUs);
    if (refusal != null && failover.holdup(nowUs).kind() != Holdup.Kind.SERVED) {
      listener.cameraRefused(cameras.fetched, refusal);
      dialFor(cameras.shown, nowUs);
    }
  }

  /** For an application that draws all that {@link #frame} gives. */
  public void pose(Pose pose, long nowUs) {
    pose(pose, null, nowUs);
  }

  /**
   * Takes what the viewing is scored by too: each tile's level on screen, or none if it is blank.
   */
  public void pose(Pose pose, byte @Nullable [] drawnLevels, long nowUs) {
    advance(nowUs);
    bidding.observe(pose, nowUs);
    reporter.observe(pose, drawnLevels, nowUs);
    if (config.uploadTrace() && !closed && !clock.paused() && clock.showing(nowUs)) {
      uploader.sample((int) (clock.positionUs() / 1_000), pose);
    }
    tick(nowUs);
  }

  /** What to display now; null before the start, in a stall, after the end, and once closed. */
  public @Nullable Frame frame(long nowUs) {
    advance(nowUs);
    boolean onScreen = clock.showing(nowUs) || clock.holdsPicture(nowUs);
    List<Tile> tiles = !closed && onScreen ? buffer.displayable(nowUs) : null;
    return tiles == null ? null : new Frame(clock.positionUs(), clock.segment(), tiles);
  }

  public long positionUs(long nowUs) {
    advance(nowUs);
    return clock.positionUs();
  }

  public PlaybackState state(long nowUs) {
    advance(nowUs);
    if (closed || leaving) {
      return PlaybackState.STOPPED;
    }
    return earlyUntilUs > Long.MIN_VALUE && !buffer.knowsShow()
        ? PlaybackState.WAITING
        : clock.state(nowUs);
  }

  /**
   * Whether the next two seconds, or all that the ticket has left, would play from now on with no
   * further media.
   */
  public boolean isPrepared(long nowUs) {
    advance(nowUs);
    boolean inHand = bufferedUs() >= PREPARED_US || holdsTheEnd();
    return clock.finished() || (inHand && clock.canPlayOn(nowUs));
  }

  /** How long the viewer has yet to wait in a showing's lobby; 0 if it is in none. */
  public long untilStartUs(long nowUs) {
    return showing.untilStartUs(nowUs);
  }

  /** The latest ticket, which a site may have renewed. */
  public String ticket() {
    return receiver.ticket();
  }

  /**
   * Takes a ticket of the same viewer, show and showing, and connects anew with it while the buffer
   * plays. A site renews only the ticket that a connection has shown.
   */
  public void replaceTicket(String ticket, long nowUs) {
    receiver.replaceTicket(ticket);
    stopWaitingForOldTicket(nowUs);
    reporter.sendLast(failover.playing(), receiver.moves(), leaving, nowUs);
    failover.closeForNewTicket();
    tick(nowUs);
  }

  /** The camera that {@link #frame} shows. */
  public int camera() {
    return cameras.shown;
  }

  /**
   * Connects anew for another of the ticket's cameras. The one that is shown plays from its buffer
   * until that can go on from the same instant, and stays if that cannot be had.
   */
  public void switchCamera(int camera, long nowUs) {
    cameras.chosen(camera);
    if (camera != cameras.fetched && !closed && !leaving) {
      advance(nowUs);
      dialFor(camera, nowUs);
      tick(nowUs);
    }
  }

  private void dialFor(int camera, long nowUs) {
    reporter.sendLast(failover.playing(), receiver.moves(), leaving, nowUs);
    if (failover.playing() != null) {
      cameras.placeAt = details().playingAddress();
    }
    failover.closeForNewCamera(nowUs);
    if (cameras.wasRefused() && !cameras.placeAt.isEmpty()) {
      failover.takeBackPlaceAt(cameras.placeAt, nowUs);
    }
    uploadRoute.close();
    partial.forget();
    receiver.switchesCamera();
    fetch(camera);
    bidding.sought();
    deadline.sought(nowUs);
    failover.rivalry().wantsSite();
  }

  private void fetch(int camera) {
    if (camera == cameras.shown) {
      buffer.cancelSwitch();
    } else {
      buffer.beginSwitch();
    }
    cameras.fetch(camera);
    listener.fetching(camera);
    if (!buffer.knowsShow()) {
      showFetched();
    }
  }

  private void showFetchedIfReady(long nowUs) {
    if (cameras.fetched != cameras.shown && buffer.finishSwitch(clock.paused(), nowUs)) {
      showFetched();
    }
  }

  private void showFetched() {
    cameras.shown = cameras.fetched;
    uploader.watch(cameras.shown);
    listener.showing(cameras.shown);
  }

  public boolean ended() {
    return clock.finished();
  }

  /**
   * Stops playing, and sends the rest of the trace and a last report. Close once {@link #hasLeft}.
   */
  public void leave(long nowUs) {
    leaving = true;
    failover.leave();
    earlierCameras.hurry();
    pause(nowUs);
  }

  /** Whether sites have confirmed all that {@link #leave} has sent, or never will. */
  public boolean hasLeft() {
    return closed
        ? !(savesOn && earlierCameras.hasRoundsLeft(EarlierCameras.NONE))
        : uploader.pending() == 0 && reporter.isDone();
  }

  /** Holds the picture, and goes on to sharpen it. Also sends the rest of the trace. */
  public void pause(long nowUs) {
    paused = true;
    holdOrGoOn(nowUs);
    tick(nowUs);
  }

  public void resume(long nowUs) {
    paused = false;
    holdOrGoOn(nowUs);
    tick(nowUs);
  }

  /**
   * A picture that nobody sees is held, and not sharpened. Sites hear of it only at the next tick,
   * since they keep no place for such a viewer, and a page that reloads is unseen as it ends.
   */
  public void seen(boolean isSeen, long nowUs) {
    if (isSeen != seen) {
      seen = isSeen;
      holdOrGoOn(nowUs);
    }
  }

  private void holdOrGoOn(long nowUs) {
    if (paused || !seen) {
      advance(nowUs);
      clock.pause();
      uploader.cut();
    } else if (clock.paused()) {
      failover.rivalry().resumed();
      clock.resume(nowUs);
    }
    bidding.changed();
  }

  /** Bids for no more tiles of a segment than this, for decoders whose speed is measured. */
  public void limitTiles(int count) {
    bidding.limitTiles(count);
  }

  /**
   * Queues the trace in hand and sends a last report, for an application that may be ended before
   * it could {@link #leave}. If it is not, play goes on.
   */
  public void prepareToEnd(long nowUs) {
    advance(nowUs);
    uploader.cut();
    reporter.sendLast(failover.playing(), receiver.moves(), true, nowUs);
  }

  /**
   * Jumps to a position, which is shown from {@code startAtUs} on, or as soon as it is here. It
   * does nothing during a showing.
   */
  public void seek(long positionUs, long startAtUs, long nowUs) {
    checkedPosition(positionUs);
    if (closed || showing.leads(nowUs)) {
      return;
    }
    advance(nowUs);
    if (clock.finished()) {
      failover.rivalry().resumed();
    }
    clock.seek(positionUs, Math.max(startAtUs, nowUs));
    moved(nowUs);
    tick(nowUs);
  }

  private void moved(long nowUs) {
    uploader.cut();
    bidding.sought();
    deadline.sought(nowUs);
    failover.rivalry().wantsSite();
  }

  /** Queues a chunk that was recorded elsewhere. */
  public void upload(TraceChunk chunk) {
    uploader.add(chunk);
  }

  /** The same for one that an earlier player has {@link PlayerListener#queued}. */
  public void restore(byte[] chunk, int camera) {
    uploader.restore(chunk, camera);
  }

  /** When a player that a fault has moved will next dial its home, or {@link Long#MAX_VALUE}. */
  public long triesHomeAtUs() {
    return failover.triesHomeAtUs();
  }

  public int uploadsPending() {
    return uploader.pending();
  }

  /** Disconnects. The position and the counts stay as they are now. */
  public void close() {
    closed = true;
    savesOn = false;
    uploader.cut();
    hangUp();
  }

  public PlayerDetails details() {
    return new PlayerDetails(clock, showing, failover);
  }

  public PlayerStats stats() {
    return new PlayerStats(
        failover.playing() == null ? "" : receiver.site(),
        clock.positionUs(),
        bufferedUs(),
        clock.likelyStalledUs(),
        receivedBytes,
        meter.bytesPerSecond(),
        meter.roundTripUs(),
        receiver.moves(),
        receiver.rejected(),
        uploader.pending(),
        uploader.lost());
  }

  /** Takes a message, with the time at which its last byte arrived. */
  public void receive(Dialer.Connection socket, SiteMessage message, long nowUs) {
    routeOf(socket)
        .receive(socket, message, nowUs)
        .ifPresent(chunk -> listener.saved(chunk, nowUs));
    if (closed) {
      tick(nowUs);
      return;
    }
    if (!buffer.knowsShow() && takesBeforeWelcome(socket, message, nowUs)) {
      tick(nowUs);
      return;
    }
    SiteConnection connection = failover.find(socket);
    if (connection == null) {
      return;
    }
    advance(nowUs);
    int bytes = SiteCodec.size(message);
    receivedBytes += bytes;
    connection.receivedBytes += bytes;
    connection.heard(message, nowUs);
    reporter.receive(connection, message);
    if (message instanceof SiteMessage.Goodbye && connection.equals(failover.playing())) {
      reporter.sendLast(connection, receiver.moves(), leaving, nowUs);
    }
    if (message instanceof SiteMessage.Goodbye goodbye
        && cameras.isRefusedBy(goodbye, nowUs)
        && cameras.isNewcomerAt(connection.address)) {
      failover.sites().holdOff(connection.address, nowUs); // It has no greater need to state.
    }
    if (scheduled) {
      showing.receive(connection, failover.playing(), message, nowUs);
    }
    if (receiver.take(connection, message, bytes, nowUs)
        || message instanceof SiteMessage.ShowingStart) {
      tick(nowUs);
    }
  }

  /** A connection could not be made, has ended, or has sent what cannot be decoded. */
  public void closed(Dialer.Connection socket, long nowUs) {
    closed(socket, "the connection ended", nowUs);
  }

  /** The same, with a cause for {@link #trouble}. */
  public void closed(Dialer.Connection socket, String cause, long nowUs) {
    SiteConnection connection = failover.find(socket);
    if (connection != null) {
      failover.failed(connection, cause, nowUs);
      tick(nowUs);
    } else if (homeSearch != null) {
      homeSearch.closed(socket);
      tick(nowUs);
    } else if (routeOf(socket).closed(socket)) {
      tick(nowUs);
    }
  }

  /** Why no site serves the player, until one does. It keeps trying meanwhile. */
  public Optional<String> trouble(long nowUs) {
    return Optional.ofNullable(nowUs < earlyUntilUs ? whyEarly : failover.trouble(nowUs));
  }

  /** A player that was frozen goes on from where it was, so that the viewer misses nothing. */
  private void advance(long nowUs) {
    if (closed) {
      return;
    }
    if (nowUs - FROZEN_US > calledAtUs) {
      clock.holdUntil(nowUs);
      // The site has guessed that the playhead moved, and may have sent what did not fit.
      bidding.sought();
    }
    calledAtUs = nowUs;
    showing.pace(nowUs);
    clock.advance(nowUs);
  }

  private @Nullable HomeSearch newHomeSearch() {
    List<String> all = new ArrayList<>(config.sites());
    // Home's neighbors may be down with it, so refuges take turns with them.
    for (int i = 0; i < config.refuges().size(); i++) {
      all.add(Math.min(all.size(), 2 * i + 2), config.refuges().get(i));
    }
    return config.abilities().contains(Ability.ROUTE) ? new HomeSearch(all, new Opener()) : null;
  }

  private boolean isSeekingHome(long nowUs) {
    HomeSearch search = homeSearch;
    if (search != null) {
      reporter.tick(null, 0, leaving, nowUs);
      if (!search.tick(nowUs)) {
        SiteMessage.Directions directions = search.directions();
        if (directions != null) {
          failover.follow(directions);
          named.add(Ability.ROUTED);
        }
        homeSearch = null;
      }
    }
    return homeSearch != null;
  }

  private boolean takesBeforeWelcome(Dialer.Connection socket, SiteMessage message, long nowUs) {
    if (message instanceof SiteMessage.Goodbye goodbye && goodbye.untilOpenMs() > 0) {
      hangUp();
      long untilOpenUs = 1_000 * Math.min(goodbye.untilOpenMs(), Integer.MAX_VALUE);
      earlyUntilUs =
          nowUs
              + Math.min(
                  untilOpenUs + random.nextLong(0, OPENING_SPREAD_US),
                  random.nextLong(RECHECK_US, 2 * RECHECK_US));
      clock.opensAt(earlyUntilUs);
      failover.awaitOpening();
      whyEarly = goodbye.cause();
      reporter.restart();
      homeSearch = newHomeSearch();
      return true;
    }
    if (homeSearch != null) {
      homeSearch.receive(socket, message, nowUs);
    }
    return homeSearch != null;
  }

  private void stopWaitingForOldTicket(long nowUs) {
    if (nowUs < earlyUntilUs) {
      earlyUntilUs = nowUs;
      clock.opensAt(nowUs);
    }
    if (homeSearch != null) {
      homeSearch.close();
      homeSearch = newHomeSearch();
    }
  }

  private UploadRoute routeOf(Dialer.Connection socket) {
    UploadRoute earlier = earlierCameras.route();
    return earlier != null && earlier.owns(socket) ? earlier : uploadRoute;
  }

  private void hangUp() {
    reporter.hangUp();
    earlierCameras.close();
    failover.close();
    uploadRoute.close();
    if (homeSearch != null) {
      homeSearch.close();
    }
  }

  private boolean holdsTheEnd() {
    return buffer.firstMissingBase() >= buffer.segments();
  }

  private long bufferedUs() {
    return Math.max(0, buffer.firstMissingBase() * Grid.SEGMENT_US - clock.positionUs());
  }

  private static long checkedPosition(long positionUs) {
    if (positionUs < 0 || positionUs > Playhead.MAX_POSITION_MS * 1_000L) {
      throw new BadInputException("no show has a position of " + positionUs / 1e6 + " s");
    }
    return positionUs;
  }

  private final class Opener implements Connections.Opener {
    @Override
    public long sitting() {
      return uploader.viewing();
    }

    @Override
    public Set<Ability> abilities() {
      if (receiver.knowsLongGops()) {
        named.add(Ability.GOPS);
      } else {
        named.remove(Ability.GOPS);
      }
      return named;
    }

    @Override
    public Hello hello(long counter, Hello.Need need, long nowUs) {
      return new Hello(
          counter,
          random.nextLong(),
          need,
          TileBuffer.SEGMENTS_AHEAD,
          bidding.playhead(nowUs),
          meter.report(partial.heldBytes()));
    }

    @Override
    public Hello.Need claimAt(String address, Hello.Need need) {
      return cameras.isNewcomerAt(address) ? Hello.Need.NEWCOMER : need;
    }

    @Override
    public Dialer.Connection dial(String address, Hello hello) {
      return dial(address, cameras.fetched, hello);
    }

    @Override
    public Dialer.Connection dial(String address, int camera, Hello hello) {
      Hello ranged = buffer.range().isWhole() ? hello : hello.and(Ability.RANGE);
      return dialer.dial(
          address,
          receiver.ticket(),
          camera,
          receiver.prefersAv1() ? ranged.and(Ability.AV1) : ranged);
    }
  }
}
