package com.lumendome.player.headset;

import static com.lumendome.media.Numbers.clamp;
import static com.lumendome.player.headset.Arguments.given;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Lens;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.Camera;
import com.lumendome.player.Dialer;
import com.lumendome.player.Frame;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerException;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.PlayerStats;
import com.lumendome.player.Randomness;
import com.lumendome.player.Tile;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one {@link Viewing}. Any thread may call it, and only {@link #close} ever waits: the work
 * is done on the player's own thread, which publishes what to display every 4 ms.
 */
@SuppressWarnings("JavaDurationGetSecondsToToSeconds") // Android 8 has no toSeconds.
public final class HeadsetPlayer implements AutoCloseable {
  private static final long CYCLE_US = 4_000;
  private static final long SAVING_S = 2;

  /** Longer times are cut to this, so that sums of them cannot overflow. */
  private static final long MAX_S = 1L << 40;

  private final PlayerThread thread = new PlayerThread(this::broke);
  private final AtomicReference<@Nullable Look> newLook = new AtomicReference<>();
  private final CountDownLatch saved = new CountDownLatch(1);
  private final AtomicLong seeksAsked = new AtomicLong();
  private final DecoderLimits decoders;
  private final int cameras;
  private final List<VideoCodec> codecs;

  /** The show in AV1, if the player asks for that. */
  private final @Nullable Digest twin;

  /** The further cameras that this player would take in AV1. */
  private final List<Camera> camerasInAv1;

  private final boolean twoEyes;
  private final Transport transport;
  private final boolean plainAllowed;
  private final HeadsetListener listener;
  private final Executor listenerThread;

  // Owned by the player's thread.
  private final Predictor predictor = new CalibratedPredictor();
  private final Player player;
  private @Nullable PlayerException failure;
  private boolean finishing;
  private long seeksDone;

  /** The same as {@link #feed}, but during a switch of cameras. */
  private volatile DecoderFeed fetched;

  private volatile DecoderFeed feed;
  private volatile Lens lens;
  private volatile Snapshot snapshot;

  private record Look(Pose pose, Lens lens) {}

  HeadsetPlayer(Viewing viewing, Transport transport, boolean held) {
    this.transport = transport;
    decoders = viewing.decoders;
    cameras = viewing.cameras();
    fetched = new DecoderFeed(decoders, viewing.camera);
    feed = fetched;
    codecs = viewing.codecs;
    twoEyes = viewing.twoEyes;
    lens = viewing.lens;
    listener = viewing.listener;
    listenerThread = offThread(viewing.listenerThread);
    twin = viewing.prefersAv1() ? TicketText.twin(viewing.ticket).orElse(null) : null;
    PlayerConfig config =
        new PlayerConfig(
            viewing.ticket,
            TicketText.show(viewing.ticket),
            viewing.sites,
            viewing.refuges,
            viewing.maxLevel,
            true,
            viewing.uploadTrace,
            viewing.decoders,
            twin,
            viewing.abilities());
    Wiring wiring = new Wiring();
    boolean late = viewing.delay.isNegative() && !viewing.position.isNegative();
    long startAtUs = nowUs() + (held ? 0 : Math.max(0, micros(viewing.delay)));
    player =
        new Player(
            config,
            predictor,
            wiring,
            wiring,
            Randomness.of(new SplittableRandom(new SecureRandom().nextLong())),
            micros(viewing.position) - (late ? micros(viewing.delay) : 0),
            startAtUs);
    if (late) {
      player.joinLate(startAtUs);
    }
    player.limitTo(TicketText.range(viewing.ticket));
    List<Camera> further = TicketText.furtherCameras(viewing.ticket, viewing.prefersAv1());
    player.addCameras(further);
    camerasInAv1 = new ArrayList<>(further);
    camerasInAv1.removeIf(camera -> camera.twin() == null);
    player.beginWith(viewing.camera);
    if (TicketText.namesShowing(viewing.ticket)) {
      Duration untilStart =
          TicketText.untilShowing(viewing.ticket).orElse(Duration.ofSeconds(MAX_S));
      player.expectShowing(nowUs() + micros(untilStart));
    }
    if (held) {
      player.openPaused();
    }
    plainAllowed = viewing.sites.get(0).startsWith("ws:");
    snapshot = snapshot(nowUs());
    PlaybackState first = snapshot.state();
    thread.execute(() -> listenerThread.execute(() -> listener.stateChanged(first)));
    thread.scheduleWithFixedDelay(this::cycle, 0, CYCLE_US, TimeUnit.MICROSECONDS);
  }

  /** Tells the player where the head points. Call it for every frame. */
  public void look(Pose pose) {
    look(pose, 0);
  }

  /** The same for a head that leans this far to its right. */
  public void look(Pose pose, double rollDeg) {
    if (newLook.getAndSet(new Look(given(pose, "a pose"), lens.rolled(rollDeg))) == null) {
      // At once, since a pose that waited for the next cycle would distort the head's speed.
      thread.execute(this::cycle);
    }
  }

  /** The same, from a head tracker's quaternion. */
  public void look(Quaternion orientation) {
    look(given(orientation, "a quaternion").pose(), orientation.rollDeg());
  }

  /** Changes what {@link Viewing#fieldOfView} has set, from the next {@link #look} on. */
  public void fieldOfView(double widthDeg, double heightDeg) {
    lens = new Lens(widthDeg, heightDeg, 0);
  }

  /** Follows a call such as {@link #pause} within a few milliseconds. */
  public PlaybackState state() {
    return snapshot.state();
  }

  /** The show's title, length and format; empty until a site has admitted the player. */
  public Optional<ShowInfo> show() {
    return snapshot.show();
  }

  /**
   * How long until the ticket's showing starts, once the player is in its lobby; otherwise zero.
   */
  public Duration untilStart() {
    return Duration.ofMillis(snapshot.untilStartUs() / 1_000);
  }

  /** The latest ticket. Sites renew one before it expires. */
  public String ticket() {
    return snapshot.ticket();
  }

  /**
   * Connects anew with another ticket, of the same viewer, show and showing. Play goes on
   * meanwhile.
   *
   * @throws PlayerException if it is malformed
   */
  public void replaceTicket(String ticket) {
    String trimmed = given(ticket, "a ticket").trim();
    if (!TicketText.sameViewing(trimmed, ticket())) {
      throw new BadInputException(
          "the new ticket is for another viewer or show, or other cameras or another showing: open a new player");
    }
    boolean inH264 =
        show().flatMap(ShowInfo::video).filter(it -> it.codec() == VideoCodec.H264).isPresent();
    if ((twin != null && !inH264 && !TicketText.twin(trimmed).equals(Optional.of(twin)))
        || !TicketText.furtherCameras(trimmed, true).containsAll(camerasInAv1)) {
      throw new BadInputException(
          "the new ticket is not good for this player's show in AV1: buy another, or open a new player");
    }
    post(nowUs -> player.replaceTicket(trimmed, nowUs));
  }

  /** The camera that {@link #frame} shows, from 0 to one less than {@link Viewing#cameras}. */
  public int camera() {
    return snapshot.camera();
  }

  /**
   * Goes on with another camera from the same instant, as soon as that has arrived. The present one
   * plays until then.
   */
  public void switchCamera(int camera) {
    Camera.checked(camera, cameras);
    post(nowUs -> player.switchCamera(camera, nowUs));
  }

  /**
   * One stream for each video decoder, until the camera changes, of which there are no more than
   * {@link Viewing#decoders} allows. The first has the base layer. Empty until the {@link #show} is
   * known, and always for a synthetic one.
   */
  public List<DecoderStream> streams() {
    return feed.streams();
  }

  /**
   * The same for the camera that is being switched to, from when its format is known, and otherwise
   * empty. They become the {@link #streams}, so decoders that begin on them leave no gap.
   */
  public List<DecoderStream> nextStreams() {
    DecoderFeed next = fetched;
    return next.equals(feed) ? List.of() : next.streams();
  }

  /**
   * What to decode for one second of a real show, from the one on screen to about 15 ahead. Empty
   * until its base layer has arrived, and always for a synthetic show. It is the same object until
   * a sharper tile arrives, which may be in the middle of that second.
   */
  public Optional<SegmentMedia> media(int segment) {
    return feed.get(segment);
  }

  /**
   * What to display now; empty before the start, in a stall, and after the end.
   *
   * @throws PlayerException once the player has failed for good
   */
  public Optional<Frame> frame() {
    Snapshot latest = snapshot;
    if (latest.failure().isPresent()) {
      throw latest.failure().get();
    }
    return latest.frame();
  }

  /** False from the moment of a {@link #seek}, unless that turns out to lie past the end. */
  public boolean ended() {
    Snapshot latest = snapshot;
    return latest.ended() && latest.seeks() == seeksAsked.get();
  }

  /** The position, the buffer and the link, among others. */
  public PlayerStats stats() {
    return snapshot.stats();
  }

  /** Why no site serves the player, until one does. It keeps trying meanwhile. */
  public Optional<String> trouble() {
    return snapshot.trouble();
  }

  /**
   * Whether the next two seconds of the show, or all that the ticket has left of it, are ready to
   * play. False from the moment of a {@link #seek}, until that holds of the new position.
   */
  public boolean isPrepared() {
    Snapshot latest = snapshot;
    return latest.prepared() && latest.seeks() == seeksAsked.get();
  }

  /**
   * Starts the clock of a player from {@link Viewing#prepare}. A first picture that is not there by
   * then is a stall.
   */
  public void play() {
    resume();
  }

  /** Holds the picture, which goes on to sharpen wherever the head turns. */
  public void pause() {
    post(player::pause);
  }

  /** Plays on from where the picture was held. */
  public void resume() {
    post(player::resume);
  }

  /**
   * Plays from this position as soon as it has arrived. A position past the end ends the show. It
   * does nothing during a showing.
   */
  public void seek(Duration position) {
    if (given(position, "a position").isNegative()
        || position.getSeconds() > Playhead.MAX_POSITION_MS / 1_000 - 1) {
      throw new BadInputException("no show has a position of " + position.getSeconds() + " s");
    }
    seeksAsked.incrementAndGet();
    post(
        nowUs -> {
          player.seek(micros(position), nowUs, nowUs);
          seeksDone++;
        });
  }

  /** Waits up to two seconds for the last of the trace to be saved, then disconnects. */
  @Override
  public void close() {
    post(
        nowUs -> {
          finishing = true;
          player.leave(nowUs);
        });
    try {
      saved.await(SAVING_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    post(this::stop);
    thread.finish(SAVING_S);
  }

  private void cycle() {
    long nowUs = nowUs();
    Look look = newLook.getAndSet(null);
    if (look == null) {
      player.tick(nowUs);
    } else {
      predictor.lens(look.lens());
      feed.look(look.pose(), look.lens());
      player.pose(look.pose(), feed.decodedLevels(), nowUs);
    }
    publish(nowUs);
    if (finishing && player.hasLeft()) {
      saved.countDown();
    }
  }

  private void publish(long nowUs) {
    Snapshot before = snapshot;
    Snapshot now = snapshot(nowUs);
    snapshot = now;
    boolean still = now.state() == PlaybackState.PAUSED;
    feed.moveTo(now.stats().positionUs(), still, nowUs);
    if (!fetched.equals(feed)) {
      fetched.follow(feed, now.stats().positionUs(), still, nowUs);
    }
    now.tellChanges(before, listener, listenerThread);
  }

  private Snapshot snapshot(long nowUs) {
    return new Snapshot(
        player.state(nowUs),
        Optional.ofNullable(player.frame(nowUs)),
        player.stats(),
        player.isPrepared(nowUs),
        player.ended(),
        player.trouble(nowUs),
        Optional.ofNullable(feed.show),
        player.ticket(),
        Optional.ofNullable(failure),
        seeksDone,
        player.untilStartUs(nowUs),
        feed.camera);
  }

  private void stop(long nowUs) {
    player.close();
    publish(nowUs);
  }

  private void broke(Throwable bug) {
    if (failure == null) {
      failure = new PlayerException(PlayerException.Kind.INTERNAL, bug.toString());
      failure.initCause(bug);
      Snapshot before = snapshot;
      snapshot = before.failedWith(failure); // The state machine may be too broken to ask.
      snapshot.tellChanges(before, listener, listenerThread);
      saved.countDown();
      post(nowUs -> player.close());
    }
  }

  /**
   * An executor may run its tasks at once, and a listener that waits, as in {@link #close}, must
   * not hold up the player's thread. This one ends by itself when idle, so the last calls are made
   * however the player stops.
   */
  private static Executor offThread(Executor applications) {
    Executor own =
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Daemons.named("lumen-listener"));
    return call -> own.execute(() -> applications.execute(call));
  }

  private void post(LongConsumer action) {
    thread.execute(() -> action.accept(nowUs()));
  }

  private static long nowUs() {
    return System.nanoTime() / 1_000;
  }

  private static long micros(Duration duration) {
    return clamp(duration.getSeconds(), -MAX_S, MAX_S) * 1_000_000 + duration.getNano() / 1_000;
  }

  /** Joins the state machine to its sockets, on the player's thread. */
  private final class Wiring implements Dialer, PlayerListener, SiteSocket.Events {
    @Override
    public Connection dial(String address, String ticket, Hello hello) {
      return dial(address, ticket, 0, hello);
    }

    @Override
    public Connection dial(String address, String ticket, int camera, Hello hello) {
      SiteSocket socket = new SiteSocket(thread, this);
      // Neighbors' addresses come from a site, which must not talk the player out of TLS.
      if (Viewing.isAddress(address)
          && Viewing.isPrivate(address)
          && (plainAllowed || address.startsWith("wss:"))) {
        // A site can renew the ticket with any text, and a real one needs no escaping.
        String safe = ticket.replaceAll("[^\\w.-]", "");
        socket.connect(transport, address + ViewerCodec.target(safe, camera, hello));
      } else {
        thread.execute(() -> closed(socket, "a site named an unusable neighbor"));
      }
      return socket;
    }

    @Override
    public void received(SiteSocket socket, SiteMessage message) {
      player.receive(socket, message, nowUs());
    }

    @Override
    public void closed(SiteSocket socket, String cause) {
      player.closed(socket, cause, nowUs());
    }

    @Override
    public Optional<String> whyUnplayable(Manifest manifest) {
      fetched.show = ShowInfo.of(manifest);
      VideoFormat video = manifest.video();
      if (video != null && !codecs.contains(video.codec())) {
        return Optional.of(
            "this show is in " + video.codec().label() + ", which this player cannot decode");
      } else if (video != null && video.eyes() == 2 && !twoEyes) {
        return Optional.of("this show has a picture for each eye, which this player cannot draw");
      }
      return Optional.empty();
    }

    @Override
    public void welcomed(Manifest manifest) {
      fetched.format(manifest.video());
    }

    @Override
    public void fetching(int camera) {
      fetched = camera == feed.camera ? feed : new DecoderFeed(decoders, camera);
    }

    @Override
    public void showing(int camera) {
      feed = fetched;
    }

    @Override
    public void cameraRefused(int camera, PlayerException why) {
      listenerThread.execute(() -> listener.cameraRefused(camera, why));
    }

    @Override
    public void baseReady(List<Tile> tiles, long nowUs) {
      fetched.addBase(tiles);
    }

    @Override
    public void tileReady(Tile tile, long nowUs) {
      fetched.addSharp(tile);
    }

    @Override
    public void failed(PlayerException error) {
      failure = error;
    }
  }
}
