package com.lumendome.edge.cache.machine;

import com.lumendome.edge.cache.SlabsDoor;
import com.lumendome.edge.cache.TestShow;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.ModelDisk;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cache in virtual time, with two origins, a neighbor and a disk whose ways a test sets. */
final class CacheRig implements SourcePort, HealthPort {
  static final TestShow SHOW = new TestShow(1, 100);
  static final Digest ID = SHOW.id;
  static final Catalog CATALOG =
      Catalog.decode(
          Manifest.decode(ByteBuffer.wrap(SHOW.files.get("manifest"))),
          ByteBuffer.wrap(SHOW.files.get("catalog")));
  static final long HUNG = 1_000_000;
  static final Failed DENIED = new Failed(Reason.MISSING, "404");
  static final Failed SILENCE = new Failed(Reason.UNREACHABLE, "no route");

  private static final long STALL_MS = 1_500;

  /** A source. It is silent for what {@code hangsOn} matches, until its request is given up. */
  static final class Far {
    final List<Wanted> asked = new ArrayList<>();
    final Map<Wanted, Stripes> stripes = new HashMap<>();

    /** Of pings too. */
    long delayMs = 1;

    LongSupplier readMs = () -> 0;
    long pingExtraMs;
    int pings;
    int mostPings;

    /** What its link needs for a sample. */
    long sampleMs = 100;

    long samplesSentAtMs;
    SourceLoad load = SourceLoad.UNKNOWN;
    boolean dead;
    Predicate<Wanted> hangsOn = _ -> false;
    Function<Wanted, Answer> answers = CacheRig::truth;

    /** What stands behind the source, and says when it can answer. */
    BiConsumer<Wanted, Consumer<Boolean>> behind = (_, came) -> came.accept(true);

    void mend() {
      dead = false;
      hangsOn = _ -> false;
      readMs = () -> 0;
    }
  }

  final Far origin1 = new Far();
  final Far origin2 = new Far();
  final Far neighbor = new Far();
  final Far store = new Far();
  final MeterRegistry meters = new SimpleMeterRegistry();
  final ModelDisk disk = new ModelDisk(CacheRig::truth);
  final List<Wanted> diskReads = new ArrayList<>();
  final Map<String, String> failing = new TreeMap<>();
  final CacheMachine cache;
  final CachePorts ports;
  boolean stopped;
  long diskDelayMs = 1;
  long lateUs;

  long nowMs;

  final Map<String, Far> sources =
      new HashMap<>(Map.of("o1", origin1, "o2", origin2, "s2", neighbor, "store", store));

  final Map<Wanted, FetchClass> firstAskedAs = new HashMap<>();

  /** Asked for and not yet answered. */
  final List<Wanted> underWay = new ArrayList<>();

  private final TreeMap<Long, List<Runnable>> events = new TreeMap<>();

  /** A warm disk holds the whole show. */
  CacheRig(boolean warm) {
    this(warm, 1 << 30);
  }

  CacheRig(boolean warm, long diskBytes) {
    this(warm, diskBytes, 1.25e9);
  }

  CacheRig(boolean warm, long diskBytes, double linkBytesPerSecond) {
    if (warm) {
      disk.warm(CATALOG);
    }
    DiskPort diskPort = disk.open((_, done) -> after(diskDelayMs, done), diskReads::add);
    Consumer<Runnable> inbox = task -> after(1, task);
    ports =
        new CachePorts(this, List.of(diskPort), SlabsDoor.open(inbox::accept), inbox, this, meters);
    cache =
        new CacheMachine(
            new CacheLimits(1 << 26, 1 << 24, diskBytes, 2_000, linkBytesPerSecond), ports, 0);
    cache.useOrigins(List.of("o1", "o2"));
    cache.useSites(TestShow.BESIDE_A_SITE_THAT_OWNS_NOTHING);
  }

  static Answer truth(Wanted wanted) {
    if (!wanted.show().equals(ID)) {
      return DENIED;
    }
    return switch (wanted) {
      case Wanted.ShowFiles _ -> new Answer.ShowFiles(CATALOG);
      case Wanted.Head(_, int segment) when segment >= SHOW.indexes.size() -> DENIED;
      case Wanted.Head(_, int segment) ->
          new Answer.Head(SHOW.indexes.get(segment), piece(segment, Pieces.BASE), null);
      case Wanted.Tiles tiles ->
          new Answer.Tiles(
              Arrays.stream(tiles.which().numbers())
                  .mapToObj(piece -> piece(tiles.segment(), piece))
                  .toList());
    };
  }

  static Payload piece(int segment, int piece) {
    return SHOW.piece(segment, piece);
  }

  void bothOrigins(Consumer<Far> change) {
    List.of(origin1, origin2).forEach(change);
  }

  List<Wanted> fromOrigins() {
    return Stream.concat(origin1.asked.stream(), origin2.asked.stream()).toList();
  }

  TileSource.Show open() {
    return soon(() -> cache.show(ID));
  }

  void pass(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; ) {
      nowMs++;
      events.getOrDefault(nowMs, List.of()).forEach(event -> cache.run(nowMs * 1_000, event));
      events.remove(nowMs);
      if (nowMs % 25 == 0) {
        cache.tick(nowMs * 1_000);
      }
    }
  }

  /** Asks as the site does: again and again, until it is there. */
  <T> T soon(Supplier<@Nullable T> lookup) {
    for (int waitedMs = 0; waitedMs < 20_000; waitedMs++, pass(1)) {
      T found = lookup.get();
      if (found != null) {
        return found;
      }
    }
    throw new AssertionError("it has not come in 20 s");
  }

  long waitMs(Supplier<@Nullable Object> lookup) {
    long startMs = nowMs;
    soon(lookup);
    return nowMs - startMs;
  }

  @Override
  public void ask(
      String name, Wanted wanted, Stripes stripes, Urgency urgency, Consumer<Answer> reply) {
    Far source = Objects.requireNonNull(sources.get(name));
    source.asked.add(wanted);
    underWay.add(wanted);
    firstAskedAs.putIfAbsent(wanted, urgency.kind());
    source.stripes.put(wanted, stripes);
    boolean silent = source.dead || source.hangsOn.test(wanted);
    Answer answer = silent ? SILENCE : source.answers.apply(wanted);
    source.behind.accept(
        wanted,
        came ->
            after(
                silent ? STALL_MS : source.delayMs + source.readMs.getAsLong(),
                () -> {
                  underWay.remove(wanted);
                  reply.accept(came ? answer : SILENCE);
                }));
  }

  @Override
  public void ping(String name, boolean apart, Consumer<Answer> reply) {
    Far source = Objects.requireNonNull(sources.get(name));
    boolean answers = !source.dead;
    source.mostPings = Math.max(source.mostPings, ++source.pings);
    after(
        answers ? source.delayMs + source.pingExtraMs : STALL_MS,
        () -> {
          source.pings--;
          reply.accept(answers ? new Answer.Pong(source.load) : SILENCE);
        });
  }

  @Override
  public long lateUs() {
    return lateUs;
  }

  @Override
  public void sample(String name, Consumer<Boolean> reply) {
    Far source = Objects.requireNonNull(sources.get(name));
    source.samplesSentAtMs = Math.max(source.samplesSentAtMs, nowMs) + source.sampleMs;
    after(source.samplesSentAtMs - nowMs + source.delayMs, () -> reply.accept(!source.dead));
  }

  @Override
  public void fails(String part, String why) {
    failing.put(part, why);
  }

  @Override
  public void failsAndStopsSite(String part, String why) {
    stopped = true;
    fails(part, why);
  }

  @Override
  public void works(String part) {
    stopped &= failing.remove(part) == null || !part.contains("supply");
  }

  private void after(long delayMs, Runnable event) {
    events.computeIfAbsent(nowMs + delayMs, _ -> new ArrayList<>()).add(event);
  }
}
