package com.lumendome.edge.site;

import com.lumendome.auction.Allocator;
import com.lumendome.edge.site.SiteLog.Granted;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.site.link.Sale;
import com.lumendome.edge.site.link.TcpState;
import com.lumendome.edge.site.link.UnreadMedia;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.Pose;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.Window;
import com.lumendome.seats.Registrar;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.SeatMap;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A site for ten viewers on 50 Mbps, with one registrar, a store that saves at once, and viewers
 * played by the test.
 */
public final class SiteRig implements TileSource, TileSource.Show, SiteLog {
  /** Of each tick. */
  double peersTake;

  long peerBytes;

  static final double WIRE_BYTES_PER_SECOND = 50e6 / 8;
  static final double BASE_RATE = BaseRates.nominal(Bitrates.FULL_SIZE);
  static final int SEGMENTS = 600;
  private static final long BID_EVERY_US = 250_000;

  private static final SegmentIndex INDEX = indexAt(1);
  private static final Catalog CATALOG =
      Catalog.of("encore", 1, Collections.nCopies(SEGMENTS, INDEX.digest()));
  static final Digest SHOW = CATALOG.manifest().id();
  static final Bytes BYTES = new Bytes(ByteBuffer.allocate(200_000));

  /** The show that new viewers ask for: {@link #SHOW}, or the other. */
  Digest wanted = SHOW;

  ScaledShow other = ScaledShow.HALF;

  public final Site site;
  final List<Tick> ticks = new ArrayList<>();
  public final List<byte[]> toNeighbors = new ArrayList<>();
  final List<String> addressees = new ArrayList<>();
  Set<Ability> abilities = Set.of();
  boolean startsPaused;
  Sale sale = Sale.PLAIN;
  long startsInUs = 2_000_000;

  /** What the cache makes of each piece that it gives. */
  UnaryOperator<Payload> cache = bytes -> bytes;

  /** Whether the cache has a segment's base layer, when it is asked with so much slack. */
  BiPredicate<Integer, Long> fetched = (_, _) -> true;

  long fetchesLateUs;
  boolean registrarUp = true;
  boolean storesUp = true;
  boolean hasShow = true;
  Catalog catalog = CATALOG;
  int uploadsHeard;
  Entry.Chunk lastUpload;

  /** The show that viewers' tickets were sold for, if they play its twin. */
  Optional<Digest> sold = Optional.empty();

  int playingCalls;
  int standingCalls;
  long nowUs = 2_000_000;

  private final List<Viewer> viewers = new ArrayList<>();
  private final ArrayDeque<byte[]> requests = new ArrayDeque<>();
  private final List<Digest> uploads = new ArrayList<>();
  private final Map<String, SeatKeeper> otherSites = new TreeMap<>();
  private final SeatMap map = new SeatMap(List.of(List.of("r1")), SeatMap.MAX_LEASE_US);
  private final Registrar registrar;
  private final String id;
  private final Map<String, SiteRig> machines;

  record Tick(long fromUs, long untilUs, long bytes) {}

  public final class Viewer implements ViewerLink {
    final List<SiteMessage> received = new ArrayList<>();
    private final UnreadMedia unread = new UnreadMedia();
    final Session session;
    boolean closed;
    boolean reading = true;
    public boolean bidding = true;
    boolean paused = startsPaused;
    boolean wantsSharp = true;
    int bytesPerSecond = 10_000_000;
    int epoch;
    int visits;
    PictureLimit limit = PictureLimit.NONE;
    long startUs = nowUs + startsInUs;
    private final int held;
    private int bids;
    private long bytes;

    Viewer(String name, long counter, Hello.Need need) {
      this(name, counter, need, 0);
    }

    /** One that comes with so many segments of base layer. */
    Viewer(String name, long counter, Hello.Need need, int held) {
      this.held = held;
      Hello hello =
          new Hello(counter, viewers.size(), need, 10, playhead(), new LinkReport(0, 0, 0))
              .with(abilities);
      session = site.open(this, name, wanted, hello, nowUs);
      viewers.add(this);
    }

    <T> List<T> got(Class<T> type) {
      return received.stream().filter(type::isInstance).map(type::cast).toList();
    }

    void bid(boolean urgent) {
      bid(urgent, 2);
    }

    void bidFor(int seconds) {
      bid(false, seconds);
    }

    void want() {
      LinkReport link = new LinkReport(bytesPerSecond, 0, bytes);
      site.receive(session, new ViewerMessage.Want(playhead(), link), nowUs);
    }

    private void bid(boolean urgent, int seconds) {
      Playhead playhead = playhead();
      float[] shares = new float[Grid.TILES];
      Arrays.fill(shares, 24, 36, 1 / 12f);
      List<Window> windows =
          IntStream.range(0, seconds)
              .mapToObj(second -> Window.of(playhead.positionMs() + second * 1_000, 1_000, shares))
              .toList();
      LinkReport link = new LinkReport(bytesPerSecond, 0, bytes);
      site.receive(
          session,
          new Bid(++bids, urgent, playhead, link, 5, Pose.FRONT, wantsSharp ? windows : List.of()),
          nowUs);
    }

    private Playhead playhead() {
      int positionMs = (int) Math.max(0, (nowUs - startUs) / 1_000);
      int waitMs = paused ? Playhead.PAUSED : (int) Math.max(0, (startUs - nowUs) / 1_000);
      return new Playhead(epoch, positionMs, waitMs, Math.max(held, positionMs / 1_000));
    }

    @Override
    public void send(List<SiteMessage> burst) {
      unread.write(burst, this::receive);
    }

    @Override
    public void limitedBy(PictureLimit latest) {
      limit = latest;
    }

    @Override
    public List<SiteMessage> takeBack() {
      return unread.takeBack();
    }

    private void receive(List<SiteMessage> burst) {
      received.addAll(burst);
      bytes += burst.stream().mapToLong(SiteCodec::size).sum();
    }

    @Override
    public TcpState tcp() {
      visits++;
      return null;
    }

    @Override
    public Optional<Digest> sold() {
      return sold;
    }

    @Override
    public Sale sale() {
      return sale;
    }

    @Override
    public boolean writable() {
      return reading;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  public SiteRig(Allocator allocator) {
    this(allocator, 10);
  }

  /** A larger site has as much link for each viewer. */
  SiteRig(Allocator allocator, int capacity) {
    this(allocator, capacity, ShardRunner.inTurn(1));
  }

  SiteRig(Allocator allocator, int capacity, ShardRunner runner) {
    this(allocator, capacity, runner, "s1", null);
  }

  /** Starts another machine now, or this one anew, with the same registrar and no path between. */
  SiteRig start(String machine, Allocator allocator) {
    return new SiteRig(allocator, 10, ShardRunner.inTurn(1), machine, this);
  }

  private SiteRig(
      Allocator allocator, int capacity, ShardRunner runner, String id, @Nullable SiteRig earlier) {
    this.id = id;
    nowUs = earlier == null ? nowUs : earlier.nowUs;
    machines = earlier == null ? new TreeMap<>() : earlier.machines;
    SiteConfig config =
        new SiteConfig(
            id,
            earlier == null ? 1 : nowUs,
            WIRE_BYTES_PER_SECOND * capacity / 10,
            Bitrates.FULL_SIZE,
            capacity,
            Map.of(),
            map,
            List.of(List.of("t1", "t2", "t3")));
    Site.Ports ports =
        new Site.Ports(
            this,
            (to, message) -> {
              if (to.equals("r1") && registrarUp) {
                requests.add(message);
              } else if (to.startsWith("s")) {
                toNeighbors.add(message);
                addressees.add(to);
              } else if (to.startsWith("t")
                  && TraceCodec.decode(message) instanceof TraceMessage.Upload(Entry.Chunk chunk)) {
                uploadsHeard++;
                lastUpload = chunk;
                uploads.add(Digest.of(message));
              }
            },
            this,
            allocator,
            runner);
    site = new Site(config, ports, nowUs);
    machines.put(id, this);
    registrar = earlier == null ? new Registrar(map, this::fromRegistrar, 0) : earlier.registrar;
  }

  static SegmentIndex indexAt(double byteScale) {
    return new SegmentIndex(
        IntStream.range(0, Grid.LEVELS * Grid.TILES)
            .map(entry -> entry / Grid.TILES)
            .mapToObj(
                level ->
                    new SegmentIndex.Entry(
                        (int) (Grid.sphereBytes(level) * byteScale) / Grid.TILES,
                        30 + 3 * level,
                        Digest.ZERO))
            .toList());
  }

  private void fromRegistrar(String to, byte[] message) {
    SiteRig machine = machines.get(to);
    if (machine == null) {
      keeperOf(to).receive("r1", message, nowUs);
    } else {
      machine.site.receive("r1", message, machine.nowUs);
    }
  }

  /** Another site's side of the seats, with the same registrar. */
  SeatKeeper keeperOf(String id) {
    return otherSites.computeIfAbsent(
        id,
        _ -> new SeatKeeper(id, 2, map, (_, request) -> registrar.receive(id, request, nowUs), 0));
  }

  Viewer join(String name, Hello.Need need) {
    return new Viewer(name, 1, need);
  }

  public List<Viewer> join(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> join("v" + viewers.size(), Hello.Need.NEWCOMER))
        .toList();
  }

  public void run(int ms) {
    for (int tick = 0; tick < ms * 1_000L / site.tickUs(); tick++) {
      if (nowUs % BID_EVERY_US < site.tickUs()) {
        viewers.stream().filter(viewer -> viewer.bidding).forEach(viewer -> viewer.bid(false));
      }
      nowUs += site.tickUs();
      site.tick(nowUs);
      otherSites.values().forEach(keeper -> keeper.tick(nowUs));
      registrar.tick(nowUs);
      if (storesUp) {
        site.receive(
            "t1", TraceCodec.encode(new TraceMessage.Outcome(UploadResult.SAVED, uploads)), nowUs);
      }
      uploads.clear();
      while (!requests.isEmpty()) {
        registrar.receive(id, requests.remove(), nowUs);
      }
    }
  }

  @Override
  public long fetchesLateUs() {
    return fetchesLateUs;
  }

  @Override
  public PeerShare peerShare() {
    return new PeerShare() {
      @Override
      public long takeBeforeSale(long leftBytes) {
        return (long) (leftBytes * peersTake);
      }
    };
  }

  @Override
  public void tick(
      long fromUs, long untilUs, long baseBytes, long peerBytes, List<List<Granted>> grants) {
    long grantedBytes =
        grants.stream().flatMap(List::stream).mapToLong(it -> it.grant().bytes()).sum();
    ticks.add(new Tick(fromUs, untilUs, baseBytes + grantedBytes));
    this.peerBytes += peerBytes;
  }

  @Override
  public @Nullable Show show(Digest id) {
    return !hasShow ? null : id.equals(SHOW) || !id.equals(other.id()) ? this : other;
  }

  @Override
  public boolean unknown(Digest id) {
    return false;
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public SegmentIndex index(int segment) {
    Objects.checkIndex(segment, SEGMENTS);
    return INDEX;
  }

  @Override
  public boolean hasBase(int segment, long slackUs) {
    return fetched.test(segment, slackUs);
  }

  @Override
  public Payload base(int segment) {
    return cache.apply(BYTES.slice(0, INDEX.packBytes(0)));
  }

  @Override
  public Payload tile(int segment, int tile, int level) {
    return cache.apply(BYTES.slice(0, INDEX.size(tile, level)));
  }

  @Override
  public void playing(int segment) {
    playingCalls++;
  }

  @Override
  public void standing(int segment) {
    standingCalls++;
  }

  @Override
  public void expect(int segment, int tile, int level) {}
}
