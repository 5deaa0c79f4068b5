package com.lumendome.player;

import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A player whose sites are played by the test. Its show is due on screen at 2 s. */
public final class PlayerRig implements Dialer, PlayerListener {
  public static final TinyShow SHOW = new TinyShow(1);

  public final List<Socket> sockets = new ArrayList<>();

  /** The connections that were dialed to stand by, which are not among {@link #sockets}. */
  public final List<Socket> standbys = new ArrayList<>();

  public final List<Digest> saved = new ArrayList<>();
  public final List<PlayerException> failures = new ArrayList<>();
  final List<Integer> refusedCameras = new ArrayList<>();
  public final Player player;
  private final TinyShow show;
  Pose pose = Pose.FRONT;
  Optional<String> whyUnplayable = Optional.empty();

  /** Null if all that arrives is drawn. */
  byte[] drawnLevels;

  public long nowUs;

  public final class Socket implements Connection {
    public final String address;
    public final Hello hello;
    int camera;
    private TinyShow served = show;
    public final List<ViewerMessage> sent = new ArrayList<>();
    public boolean open = true;
    public boolean beating;
    boolean unreached;
    public Standing standing = Standing.SEATED;
    public boolean leave;
    int refusals;

    /** What a standby answers to each question; null for no answer. */
    public Ready ready;

    private boolean asked;

    Socket(String address, Hello hello) {
      this.address = address;
      this.hello = hello;
    }

    Socket welcome(TinyShow another) {
      served = another;
      return welcome();
    }

    public Socket welcome() {
      beating = true;
      return say(new Welcome(address, 1, served.catalog.manifest()));
    }

    /** A site's first word, which a test may leave out. */
    public Socket hedging() {
      return say(Pace.USUAL);
    }

    public Socket slow(Slowness why) {
      return say(new Pace(why, 0, 200));
    }

    int asks() {
      return sent(ViewerMessage.Start.class).size() + (hello.can(Ability.STANDBY) ? 0 : 1);
    }

    /** The hello of the latest ask. */
    Hello asked() {
      return sent(ViewerMessage.Start.class).getLast().hello();
    }

    public Socket standBy(String... hears) {
      ready = new Ready(100, Stream.concat(Stream.of(address), Stream.of(hears)).toList());
      return say(ready);
    }

    public Socket base(int from, int until) {
      for (int segment = from; segment < until; segment++) {
        say(served.head(segment)).say(served.base(segment));
      }
      return this;
    }

    public Socket say(SiteMessage message) {
      player.receive(this, message, nowUs);
      return this;
    }

    public <T> List<T> sent(Class<T> type) {
      return sent.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public void send(ViewerMessage message) {
      sent.add(message);
      asked |= message instanceof ViewerMessage.Ask || message instanceof ViewerMessage.Rest;
      beating &= !(message instanceof ViewerMessage.Rest);
    }

    @Override
    public void close() {
      open = false;
    }

    @Override
    public boolean isUnreached() {
      return unreached;
    }
  }

  /** Draws sites at random, and each wait as long as it can be. So a standby is dialed at 6 s. */
  private static final class LongestWaits implements RandomGenerator {
    private final SplittableRandom random;

    LongestWaits(long seed) {
      random = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
      return random.nextLong();
    }

    @Override
    public long nextLong(long least, long bound) {
      return bound;
    }
  }

  public PlayerRig(long seed, String... sites) {
    this(seed, List.of(sites), List.of());
  }

  PlayerRig(long seed, List<String> sites, List<String> refuges) {
    this(seed, sites, refuges, Set.of());
  }

  public PlayerRig(long seed, List<String> sites, List<String> refuges, Set<Ability> abilities) {
    this(seed, sites, refuges, abilities, DecoderLimits.DEFAULT);
  }

  public PlayerRig(
      long seed,
      List<String> sites,
      List<String> refuges,
      Set<Ability> abilities,
      DecoderLimits decoders) {
    this(SHOW, 0, seed, sites, refuges, abilities, decoders);
  }

  PlayerRig(TinyShow show, long positionUs) {
    this(show, positionUs, 1, List.of("home"), List.of(), Set.of(), DecoderLimits.DEFAULT);
  }

  private PlayerRig(
      TinyShow show,
      long positionUs,
      long seed,
      List<String> sites,
      List<String> refuges,
      Set<Ability> abilities,
      DecoderLimits decoders) {
    this.show = show;
    PlayerConfig config =
        new PlayerConfig(
            "ticket", show.id(), sites, refuges, 5, true, true, decoders, null, abilities);
    player =
        new Player(
            config,
            new CalibratedPredictor(),
            this,
            this,
            new Draws(new LongestWaits(seed)),
            positionUs,
            2_000_000);
    player.tick(0);
  }

  /** A player at 3 s, with ten segments in hand. */
  public static PlayerRig playing(long seed, Neighbor... neighbors) {
    PlayerRig rig = new PlayerRig(seed, "home");
    rig.last().welcome().base(0, 10).say(new Neighbors(List.of(neighbors)));
    rig.runTo(3_000);
    return rig;
  }

  public Socket last() {
    return sockets.getLast();
  }

  public void runTo(int ms) {
    runTo(ms, 10);
  }

  /** A long gap is that of a player whose own thread is held up. */
  public void runTo(int ms, int gapMs) {
    while (nowUs < ms * 1_000L) {
      nowUs += gapMs * 1_000L;
      for (Socket socket : Stream.concat(sockets.stream(), standbys.stream()).toList()) {
        if (socket.beating && socket.open) {
          socket.say(new Beat(nowUs, 0, 0, socket.standing, socket.leave));
        }
        if (socket.asked && socket.ready != null && socket.open) {
          socket.asked = false;
          socket.say(socket.ready);
        }
      }
      player.pose(pose, drawnLevels, nowUs);
    }
  }

  public Frame frame() {
    return player.frame(nowUs);
  }

  @Override
  public Connection dial(String address, String ticket, int camera, Hello hello) {
    Socket socket = dial(address, ticket, hello);
    socket.camera = camera;
    return socket;
  }

  @Override
  public void cameraRefused(int camera, PlayerException why) {
    refusedCameras.add(camera);
  }

  @Override
  public Socket dial(String address, String ticket, Hello hello) {
    Socket socket = new Socket(address, hello);
    (hello.counter() == 0 ? standbys : sockets).add(socket);
    return socket;
  }

  @Override
  public Optional<String> whyUnplayable(Manifest manifest) {
    return whyUnplayable;
  }

  @Override
  public void saved(Digest chunk, long atUs) {
    saved.add(chunk);
  }

  @Override
  public void failed(PlayerException error) {
    failures.add(error);
  }
}
