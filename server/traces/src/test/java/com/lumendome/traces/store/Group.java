package com.lumendome.traces.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseGenerations;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.disk.MemoryWitness;
import com.lumendome.traces.disk.ProgressWitness;
import com.lumendome.traces.operator.MergedRead;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Trace stores and one site in virtual time, on a network that misbehaves when told to. */
final class Group {
  static final List<List<String>> ONE = List.of(List.of("a", "b", "c"));
  static final List<List<String>> TWO = List.of(List.of("a", "b", "c"), List.of("d", "e", "f"));

  private record Packet(long atUs, long order, String from, String to, byte[] bytes) {}

  final Random random;
  final Map<String, MemoryStorage> disks = new HashMap<>();
  final Map<String, TraceStore> stores = new TreeMap<>();
  final Set<String> paused = new HashSet<>();

  /** Lost directions, as "a>b". */
  final Set<String> cut = new HashSet<>();

  /** Under "a>b", where the cluster file of a has b, if that is not where b runs. */
  final Map<String, String> staleAddresses = new HashMap<>();

  final Map<String, Long> bytesTo = new HashMap<>();

  /** Nodes that do not hear the control log. Nor does a store that two others cannot reach. */
  final Set<String> cutFromLog = new HashSet<>();

  /** Whether nodes that start from now on find the log as release 0.6.1 left it. */
  boolean beforeGate;

  /** Each node's copy of the log, for when it starts. */
  private Function<String, ControlLog> logs = this::newCopy;

  /** Runs after every 5 ms. */
  private Runnable eachStep = () -> {};

  TraceRelay relay;
  BiPredicate<String, byte[]> lose = (_, _) -> false;
  double lossShare;
  int jitterUs;

  /** What each direction of each link carries, in order; 0 for no limit. */
  int bytesPerSecond;

  long nowUs = -77_000_000;

  private final PriorityQueue<Packet> network =
      new PriorityQueue<>(Comparator.comparingLong(Packet::atUs).thenComparingLong(Packet::order));
  String mapViewerPrefix;
  private final Map<String, ProgressWitness> witnesses = new HashMap<>();

  /** Where each store runs, if it was moved. Each place has a witness of its own. */
  private final Map<String, String> places = new HashMap<>();

  /** The groups in each store's cluster file. */
  private final Map<String, List<List<String>>> files = new HashMap<>();

  /** What each machine's clocks and cluster file say, once a test has set them. */
  private final Map<String, ClockReading> clocks = new HashMap<>();

  private final Map<String, Integer> reboots = new HashMap<>();
  private final Map<String, Long> busyUntilUs = new HashMap<>();
  private final List<Consumer<MemoryLog>> committed = new ArrayList<>();
  private final Map<String, LogCopy> copies = new HashMap<>();
  private final List<BooleanSupplier> unconfirmed = new ArrayList<>();
  private long packets;

  /** A node's copy of the control log, which it reads anew at each start. */
  private final class LogCopy {
    final MemoryLog log = beforeGate ? new MemoryLog().beginIn(Format.OF_0_6) : new MemoryLog();
    int changes;

    LogCopy() {
      log.setCaughtUp(false);
    }

    void follow() {
      log.setReachable(true);
      while (changes < committed.size()) {
        committed.get(changes++).accept(log);
      }
      log.setCaughtUp(true);
    }
  }

  Group() {
    this(ONE, "", 1);
  }

  Group(List<List<String>> groups, String mapViewerPrefix, long seed) {
    this.random = new Random(seed);
    this.mapViewerPrefix = mapViewerPrefix;
    regroup(groups);
  }

  /** Its nodes follow these copies of the log, which {@code eachStep} moves on. */
  Group(List<String> stores, long seed, Function<String, ControlLog> logs, Runnable eachStep) {
    this.random = new Random(seed);
    this.mapViewerPrefix = "";
    this.logs = logs;
    this.eachStep = eachStep;
    regroup(List.of(stores));
  }

  /** Restarts every node with a new list of groups. */
  void regroup(List<List<String>> groups) {
    groups.forEach(group -> group.forEach(store -> restart(store, groups)));
    restartSite(groups);
    run(1);
  }

  void restartSite(List<List<String>> groups) {
    relay = new TraceRelay(groups, peersOf("site"));
    relay.follow(logs.apply("site"));
  }

  private MemoryLog newCopy(String node) {
    LogCopy copy = new LogCopy();
    copies.put(node, copy);
    return copy.log;
  }

  void commit(Consumer<MemoryLog> change) {
    committed.add(change);
  }

  private void commitChange(ErasureChange change) {
    commit(log -> change.proposeTo(log).join().orThrow());
  }

  EntryName lastEntry() {
    return new EntryName(Ancestry.NO_EPOCH, 1L + committed.size());
  }

  private Erasures erasures() {
    LogCopy whole = new LogCopy();
    whole.follow();
    return Erasures.in(whole.log);
  }

  /** The chunk as it is saved now. */
  Entry.Chunk present(Entry.Chunk chunk) {
    return chunk.inGeneration(erasures().generation(chunk.show()));
  }

  /** A restore takes the log back to its start. Every node must restart after that. */
  void loseLog() {
    long epoch = random.nextLong();
    committed.clear();
    commit(log -> log.rebuild(epoch));
  }

  /** Every node must restart after that. */
  void undoLastChange() {
    committed.removeLast();
  }

  void crash(String store) {
    stores.remove(store);
    disks.computeIfAbsent(store, _ -> new MemoryStorage()).crash(random);
  }

  void restart(String store) {
    restart(store, files.get(store));
  }

  void restart(String store, List<List<String>> groups) {
    crash(store);
    files.put(store, groups);
    String place = placeOf(store);
    var config =
        new StoreConfig(
            store,
            new StoreGroups(groups).groupOf(store),
            random.nextLong(),
            mapViewerPrefix,
            place,
            id -> Optional.of(staleAddresses.getOrDefault(store + ">" + id, placeOf(id))));
    ProgressWitness witness = witnesses.computeIfAbsent(place, _ -> new MemoryWitness());
    TraceStore started =
        new TraceStore(
            config, logs.apply(store), disks.get(store), witness, peersOf(store), Runnable::run);
    started.useGroups(groups, groups);
    stores.put(store, started);
    showClock(store);
  }

  /** Time passes on the store's machine until both its clocks are at this. */
  void setTime(String store, Instant now, Optional<Duration> keep) {
    clocks.put(store, ClockReading.of(now, 0, now.toEpochMilli(), keep));
    showClock(store);
  }

  /** No time passes, and the wall clock says this until the next {@link #setTime}. */
  void setWallClock(String store, Instant wrong, Optional<Duration> keep) {
    clocks.put(store, ClockReading.of(wrong, 0, clocks.get(store).uptimeMs(), keep));
    showClock(store);
  }

  private void showClock(String store) {
    ClockReading clock = clocks.get(store);
    if (clock != null && stores.containsKey(store)) {
      // Each boot's monotonic clock has a beginning of its own.
      int boot = (store + " " + reboots.get(store)).hashCode();
      stores
          .get(store)
          .expire(new ClockReading(clock.wallMs(), boot, clock.uptimeMs() + boot, clock.keepMs()));
    }
  }

  void reboot(String store) {
    witnesses.remove(placeOf(store));
    reboots.merge(store, 1, Integer::sum);
    restart(store);
  }

  void restartWith(String store, MemoryStorage disk) {
    disks.put(store, disk);
    restart(store);
  }

  String placeOf(String store) {
    return places.getOrDefault(store, store);
  }

  void move(String store, String place, MemoryStorage disk) {
    places.put(store, place);
    restartWith(store, disk);
  }

  CompletableFuture<UploadResult> upload(Entry.Chunk chunk) {
    CompletableFuture<UploadResult> result = new CompletableFuture<>();
    relay.upload(
        chunk.show(),
        chunk.viewer(),
        chunk.bytes(),
        outcome -> assertThat(result.complete(outcome)).as("the first answer").isTrue(),
        nowUs);
    return result;
  }

  /** Uploads, and waits for the answer. */
  UploadResult result(Entry.Chunk chunk) {
    return await(upload(chunk));
  }

  /** A tombstone goes into the log, and counts as saved as {@link #delete} says. */
  CompletableFuture<UploadResult> saveAt(String store, Entry entry) {
    CompletableFuture<UploadResult> result = new CompletableFuture<>();
    switch (entry) {
      case Entry.Chunk chunk -> stores.get(store).save(chunk, result::complete, nowUs);
      case Entry.Tombstone tombstone ->
          delete(List.of(new StoreGroups(files.get(store)).groupOf(store)), tombstone, result);
    }
    return result;
  }

  /** As the command does: it has succeeded once two stores of each group say so, within 3 s. */
  void delete(
      List<List<String>> groups,
      Entry.Tombstone tombstone,
      CompletableFuture<UploadResult> result) {
    Deletion deletion = new Deletion(groups, nowUs + 3_000_000, result);
    ShowDelete.in(tombstone).ifPresentOrElse(deletion::ofShow, () -> deletion.ofViewer(tombstone));
  }

  /** It does not block, as the command would, so that faults can come in its midst. */
  private final class Deletion {
    private final List<List<String>> groups;
    private final long untilUs;
    private final CompletableFuture<UploadResult> result;

    Deletion(List<List<String>> groups, long untilUs, CompletableFuture<UploadResult> result) {
      this.groups = groups;
      this.untilUs = untilUs;
      this.result = result;
    }

    void ofViewer(Entry.Tombstone viewer) {
      commitChange(new BanViewers(List.of(BanNote.banIn(viewer).orElseThrow().key()), false));
      onceSynced(store -> store.nameBanned(viewer), this::succeed);
    }

    /** As the stores' route, which does nothing if the show has reached that count. */
    void ofShow(ShowDelete asked) {
      if (erasures().deleteCount(asked.show()) >= asked.generation()) {
        onceSynced(_ -> {}, this::succeed);
        return;
      }
      String show = asked.show().toString();
      Set<Integer> held =
          stores.values().stream()
              .flatMap(store -> store.generationsOf(asked.show()).stream())
              .collect(Collectors.toSet());
      commitChange(new CloseGenerations(show, held, "era" + random.nextLong(), asked.generation()));
      EraseGenerations erasure = erasures().generations().erasureOf(asked.show());
      onceSynced(
          _ -> {},
          () -> {
            commitChange(erasure);
            onceSynced(_ -> {}, this::succeed);
          });
    }

    private void succeed() {
      result.complete(UploadResult.SAVED);
    }

    private void onceSynced(Consumer<TraceStore> tell, Runnable next) {
      EntryName last = lastEntry();
      Set<String> told = new HashSet<>();
      unconfirmed.add(
          () -> {
            stores.forEach(
                (name, store) -> {
                  if (!paused.contains(name) && store.hasErasedThrough(last) && told.add(name)) {
                    tell.accept(store);
                  }
                });
            if (groups.stream()
                .allMatch(group -> group.stream().filter(told::contains).count() >= 2)) {
              next.run();
              return true;
            }
            return nowUs >= untilUs && result.complete(UploadResult.RETRY);
          });
    }
  }

  UploadResult await(CompletableFuture<UploadResult> result) {
    for (int ms = 0; ms < 4_000 && !result.isDone(); ms += 5) {
      run(0.005);
    }
    assertThat(result).isDone();
    return result.join();
  }

  List<Digest> held(String store) {
    return Chunks.ids(Ledger.chunksIn(disks.get(store)));
  }

  /** The stores that would still have the chunk after a power cut. */
  List<String> syncedOn(Entry.Chunk chunk) {
    return disks.keySet().stream()
        .filter(s -> new Ledger(disks.get(s).backup(), 0, "").holds(chunk))
        .toList();
  }

  /** Reads as the command does, and returns its gaps. */
  List<String> export(List<List<String>> file, Set<Digest> chunks) {
    return export(file, new EntryName(Ancestry.NO_EPOCH, 0), chunk -> chunks.add(Chunks.id(chunk)));
  }

  List<String> export(List<List<String>> file, EntryName position, Consumer<Entry.Chunk> reader) {
    MergedRead read =
        new MergedRead(
            file,
            (store, afterKey) ->
                Optional.ofNullable(stores.get(store))
                    .filter(running -> running.hasErasedThrough(position))
                    .flatMap(running -> running.read(afterKey, 1 << 20, true))
                    .orElseThrow(() -> new IOException(store + " does not answer")));
    for (Entry.Chunk chunk; (chunk = read.next()) != null; ) {
      reader.accept(chunk);
    }
    return read.gaps();
  }

  StoreHealth health(String store) {
    return stores.get(store).health(nowUs);
  }

  /** A crowd map of the usual show, as a site has it once it has been asking for so long. */
  byte[] mapAfter(int seconds) {
    for (int i = 0; i < seconds * 4; i++) {
      relay.crowdMap(Chunks.SHOW, 2, nowUs);
      run(0.25);
    }
    return relay.crowdMap(Chunks.SHOW, 2, nowUs);
  }

  void run(double seconds) {
    for (long endUs = nowUs + Math.round(seconds * 1e6); nowUs < endUs; ) {
      nowUs += 5_000;
      List<Packet> held = new ArrayList<>();
      while (!network.isEmpty() && network.peek().atUs() <= nowUs) {
        Packet packet = network.poll();
        if (packet.to().equals("site")) {
          relay.receive(packet.from(), packet.bytes(), nowUs);
        } else if (paused.contains(packet.to())) {
          held.add(
              new Packet(
                  nowUs + 500_000, packet.order(), packet.from(), packet.to(), packet.bytes()));
        } else if (stores.containsKey(packet.to())) {
          stores.get(packet.to()).receive(packet.from(), packet.bytes(), nowUs);
        }
      }
      network.addAll(held);
      stores.forEach(
          (name, store) -> {
            if (!paused.contains(name) && Math.floorMod(nowUs / 5_000 + name.charAt(0), 5) == 0) {
              store.tick(nowUs);
            }
          });
      relay.tick(nowUs);
      copies.forEach(
          (node, copy) -> {
            if (!cutFromLog.contains(node)
                && cut.stream().filter(it -> it.endsWith(">" + node)).count() < 2) {
              copy.follow();
            } else {
              copy.log.setReachable(false);
            }
          });
      List.copyOf(unconfirmed).stream()
          .filter(BooleanSupplier::getAsBoolean)
          .forEach(unconfirmed::remove);
      eachStep.run();
    }
  }

  Peers peersOf(String from) {
    return (to, bytes) -> {
      assertThat(bytes.length).isLessThanOrEqualTo(1 << 20);
      bytesTo.merge(to, (long) bytes.length, Long::sum);
      int copies = random.nextDouble() < lossShare ? 2 * random.nextInt(2) : 1;
      for (int i = 0; i < copies && !cut.contains(from + ">" + to) && !lose.test(to, bytes); i++) {
        long atUs = nowUs + 1_000 + random.nextInt(jitterUs + 1);
        if (bytesPerSecond > 0) {
          atUs = Math.max(atUs, busyUntilUs.getOrDefault(from + ">" + to, atUs));
          atUs += bytes.length * 1_000_000L / bytesPerSecond;
          busyUntilUs.put(from + ">" + to, atUs);
        }
        network.add(new Packet(atUs, packets++, from, to, bytes));
      }
    };
  }
}
