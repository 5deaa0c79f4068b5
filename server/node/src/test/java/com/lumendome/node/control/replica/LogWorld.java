package com.lumendome.node.control.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.Causes;
import com.lumendome.node.control.ControlParts;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.control.PartKind;
import com.lumendome.node.control.Proposer;
import com.lumendome.node.control.Tally;
import com.lumendome.node.control.history.ControlState;
import com.lumendome.node.control.history.LogChange;
import com.lumendome.node.control.history.LogHistory;
import com.lumendome.node.control.history.LogSnapshot;
import com.lumendome.node.control.history.LoggedChange;
import com.lumendome.node.control.wire.LogCall;
import com.lumendome.node.control.wire.LogHost;
import com.lumendome.node.control.wire.LogStanding;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.showings.Showings;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Members and followers in virtual time, on a network that delays, reorders, loses and is cut. */
final class LogWorld {
  static final List<String> MEMBERS = List.of("r1", "r2", "r3");
  static final List<String> FOLLOWERS = List.of("o1", "s1", "s2");
  static final List<String> ALL = Stream.concat(MEMBERS.stream(), FOLLOWERS.stream()).toList();

  private static final List<PartKind<?>> KINDS =
      Stream.<PartKind<?>>concat(ControlParts.all().stream(), Stream.of(Tally.KIND)).toList();

  private record Event(long atMs, long order, Runnable task) {}

  final Random random;
  final Map<String, SimulatedDisk> disks = new HashMap<>();

  List<String> members = MEMBERS;

  /** Whether all nodes see each other's folders. */
  boolean oneMachine;

  /**
   * Whether members that start from now on know the sites only from the map in a copy of the log.
   */
  boolean filesLackSites;

  Consumer<String> onStart = _ -> {};
  double lossShare;
  int mostDelayMs = 3;
  long nowMs = 1_000_000;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
  private final Map<String, Run> running = new TreeMap<>();
  private final Set<List<String>> cuts = new HashSet<>();
  private final Set<String> mute = new HashSet<>();
  private final Set<List<String>> firewalled = new HashSet<>();
  private long order;

  LogWorld(long seed) {
    random = new Random(seed);
  }

  /** Plays the usual number of seeds, or those that the system properties name. */
  static void playSeeds(long usual, LongConsumer story) {
    long first = Long.getLong("log.seed", 0);
    long seeds = Long.getLong("log.seeds", Long.getLong("log.seed") == null ? usual : 1);
    for (long seed = first; seed < first + seeds; seed++) {
      try {
        story.accept(seed);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("replay with -Dlog.seed=" + seed + ": " + e, e);
      }
    }
  }

  /** All nodes, caught up with a new log. */
  static LogWorld founded(long seed) {
    LogWorld world = new LogWorld(seed);
    ALL.forEach(world::start);
    world.runUntil(5_000, () -> ALL.stream().allMatch(id -> world.log(id).caughtUp()));
    return world;
  }

  /** The same with a log that release 0.6.1 began, and that has not passed the gate. */
  static LogWorld beforeGate(long seed) throws IOException {
    LogWorld world = new LogWorld(seed);
    LogHistory history = new LogHistory(LogSnapshot.NONE);
    history.put(new LoggedChange(1, 1, new LogChange(7, 0, "", "r1,r2,r3".getBytes(UTF_8))));
    for (String member : MEMBERS) {
      world.disks.put(member, new SimulatedDisk());
      world.disks.get(member).rewrite(history, 1);
      world.disks.get(member).seal();
    }
    ALL.forEach(world::start);
    world.assertAllHave();
    return world;
  }

  Map<String, SimulatedDisk> backUp(List<String> ids) {
    Map<String, SimulatedDisk> backups = backUpWithMemory(ids);
    backups.replaceAll((_, disk) -> disk.backup());
    return backups;
  }

  Map<String, SimulatedDisk> backUpWithMemory(List<String> ids) {
    Map<String, SimulatedDisk> backups = new TreeMap<>();
    ids.forEach(id -> backups.put(id, disks.get(id).withMemory()));
    return backups;
  }

  /** Stops those nodes, and puts copies of the backups in place. */
  void restore(Map<String, SimulatedDisk> backups) {
    backups.keySet().forEach(this::kill);
    backups.forEach((id, backup) -> disks.put(id, backup.withMemory()));
  }

  void restartAllFrom(Map<String, SimulatedDisk> backup) {
    restore(backup);
    ALL.forEach(this::start);
    assertAllHave();
  }

  void start(String id) {
    Run run = new Run(id);
    SimulatedDisk disk = disks.computeIfAbsent(id, _ -> new SimulatedDisk());

    List<String> relays = FOLLOWERS.stream().filter(other -> !other.equals(id)).toList();
    run.log =
        FOLLOWERS.contains(id)
            ? new LogFollower(id, run, disk, disk.load(), KINDS, () -> relays)
            : new LogMember(id, run, disk, disk.load(), KINDS);
    running.put(id, run);
    run.after(0, run.log::start);
    onStart.accept(id);
  }

  void kill(String id) {
    running.remove(id);
  }

  /** Restarts a node on another disk. */
  void restartOn(String id, SimulatedDisk disk) {
    kill(id);
    disks.put(id, disk);
    start(id);
  }

  boolean isUp(String id) {
    return running.containsKey(id);
  }

  void pause(String id, long forMs) {
    running.get(id).pausedUntilMs = nowMs + forMs;
  }

  /** Each sync holds up the running node's thread for so long. */
  void slowSyncs(String id, long syncMs) {
    Run run = running.get(id);
    disks.get(id).duringSync =
        () -> {
          run.busyUntilMs = run.nowMs() + syncMs;
          run.pausedUntilMs = run.busyUntilMs;
        };
  }

  /** Loses what one sends to the other. */
  void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  void separate(String id, List<String> others) {
    others.forEach(other -> cut(id, other));
    others.forEach(other -> cut(other, id));
  }

  /** The node still answers requests, but can make none. */
  void forbidToDial(String id) {
    mute.add(id);
  }

  void forbidToDial(String id, String other) {
    firewalled.add(List.of(id, other));
  }

  void heal() {
    firewalled.clear();
    cuts.clear();
    mute.clear();
  }

  LogReplica log(String id) {
    return running.get(id).log;
  }

  List<Long> numbers(String id) {
    return List.copyOf(log(id).part(Tally.KIND).numbers);
  }

  /** Committed or not. */
  List<Long> numbersOnDisk(String id) {
    LogHistory history = disks.get(id).load().history();
    ControlState state = new ControlState(KINDS, history.snapshot());
    history.entries().stream()
        .filter(entry -> entry.change().part().equals(Tally.KIND.name()))
        .forEach(state::apply);
    return state.part(Tally.KIND).numbers;
  }

  /** With every entry, committed or not. */
  ControlState stateOnDisk(String id) {
    return ControlState.after(KINDS, disks.get(id).load().history());
  }

  /** Whether each would have the other's answer now. */
  boolean areInTouch(String one, String other) {
    return Stream.of(List.of(one, other), List.of(other, one))
        .allMatch(
            way ->
                isUp(way.getFirst())
                    && running.get(way.getFirst()).pausedUntilMs <= nowMs
                    && !mute.contains(way.getFirst())
                    && !cuts.contains(way)
                    && !firewalled.contains(way));
  }

  /** The machines lose power, and stay down. */
  void cutPower(List<String> ids) {
    ids.forEach(this::kill);
    ids.forEach(id -> disks.get(id).losePower());
  }

  String leader() {
    return members.stream()
        .filter(id -> isUp(id) && log(id).health().leads())
        .findFirst()
        .orElseThrow();
  }

  Outcome propose(String at, long number) {
    return finish(log(at).propose(Tally.KIND, Tally.change(number, Long.BYTES)));
  }

  long commit(long number) {
    return propose("o1", number).orThrow().index();
  }

  /** Commits enough for the log to write a snapshot, and changes no part. */
  void lengthen() {
    for (int i = 0; i < 6; i++) {
      finish(log("o1").propose(Showings.KIND, new byte[Proposer.MAX_CHANGE_BYTES]));
    }
  }

  /** Makes the state large, and then commits more small changes than the library's ring holds. */
  void outgrowTheRing() {
    for (int i = 1; i <= 40; i++) {
      finish(log("o1").propose(Tally.KIND, Tally.change(-i, 200_000)));
    }
    for (long saved = savedIndex(); savedIndex() == saved; ) {
      finish(log("o1").propose(Showings.KIND, new byte[50_000]));
    }
    for (int i = 1; i <= 28_000; i++) {
      CompletableFuture<Outcome> refused =
          log("o1").propose(new PartKind<>("none", _ -> new Tally()), new byte[0]);
      if (i % 500 == 0) {
        finish(refused);
      }
    }
  }

  private long savedIndex() {
    return disks.get(leader()).load().history().snapshot().at().index();
  }

  void assertLogIsDown() {
    run(10_000);
    assertThat(propose("o1", -1)).isInstanceOf(Outcome.NotCommitted.class);
  }

  void assertAllHave(Long... numbers) {
    runUntil(
        5_000,
        () ->
            Stream.concat(members.stream(), FOLLOWERS.stream())
                .allMatch(id -> log(id).caughtUp() && numbers(id).equals(List.of(numbers))));
  }

  String rebuild(LogCall.Rebuild asked) {
    return finish(beginRebuild(asked));
  }

  /** The operator reaches the first member that runs, whatever is cut. */
  CompletableFuture<String> beginRebuild(LogCall.Rebuild asked) {
    Run first = running.get(members.stream().filter(this::isUp).findFirst().orElseThrow());
    return first.submit(
        () -> first.handlers.get(LogCall.REBUILD).apply(asked).thenApply(String.class::cast));
  }

  <T> T finish(CompletableFuture<T> future) {
    runUntil(30_000, future::isDone);
    return future.join();
  }

  void runUntil(long withinMs, BooleanSupplier done) {
    for (long untilMs = nowMs + withinMs; !done.getAsBoolean(); run(1)) {
      assertThat(nowMs).as(this::toString).isLessThan(untilMs);
    }
  }

  void run(long forMs) {
    long untilMs = nowMs + forMs;
    while (!events.isEmpty() && events.peek().atMs() <= untilMs) {
      Event event = events.poll();
      nowMs = event.atMs();
      event.task().run();
    }
    nowMs = untilMs;
  }

  void later(long delayMs, Runnable task) {
    events.add(new Event(nowMs + Math.max(0, delayMs), order++, task));
  }

  private void carry(String from, String to, Runnable arrival) {
    if (!cuts.contains(List.of(from, to)) && random.nextDouble() >= lossShare) {
      later(1 + random.nextInt(mostDelayMs), arrival);
    }
  }

  @Override
  public String toString() {
    return running.values().stream()
        .map(run -> run.id + " " + run.log.health())
        .collect(Collectors.joining("\n"));
  }

  /** One process of a node, from its start to its death. */
  private final class Run implements LogHost {
    private final String id;
    private final List<String> ownMembers = members;
    private final Map<LogCall<?, ?>, Function<Object, CompletableFuture<?>>> handlers =
        new HashMap<>();
    private LogReplica log;
    private long pausedUntilMs;
    private long busyUntilMs;
    private boolean knowsSites = !filesLackSites;

    Run(String id) {
      this.id = id;
    }

    @Override
    public long nowMs() {
      return Math.max(nowMs, busyUntilMs);
    }

    @Override
    public void after(long delayMs, Runnable task) {
      later(
          delayMs,
          () -> {
            if (nowMs < pausedUntilMs) {
              after(pausedUntilMs - nowMs, task);
            } else if (equals(running.get(id))) {
              task.run();
            }
          });
    }

    @Override
    public <Q, A> CompletableFuture<A> ask(
        String node, LogCall<Q, A> call, Q question, int timeoutMs) {
      CompletableFuture<A> answer = new CompletableFuture<>();
      after(timeoutMs, () -> answer.completeExceptionally(new IOException(node + " is silent")));
      if (mute.contains(id) || firewalled.contains(List.of(id, node))) {
        return answer;
      }
      BiConsumer<Object, Throwable> reply =
          (value, failure) ->
              carry(
                  node,
                  id,
                  () ->
                      after(
                          0,
                          () -> {
                            if (failure == null) {
                              answer.complete(call.answer().cast(value));
                            } else {
                              answer.completeExceptionally(
                                  new HttpError(503, Causes.describe(failure)));
                            }
                          }));
      carry(
          id,
          node,
          () -> {
            Run target = running.get(node);
            if (target == null) {
              reply.accept(null, new IOException("cannot connect"));
            } else {
              target.after(0, () -> target.handlers.get(call).apply(question).whenComplete(reply));
            }
          });
      return answer;
    }

    @Override
    public <Q, A> void serve(LogCall<Q, A> call, Function<Q, CompletableFuture<A>> handler) {
      handlers.put(call, question -> handler.apply(call.question().cast(question)));
    }

    @Override
    public CompletableFuture<Boolean> offload(DiskWork work) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      after(
          random.nextInt(20),
          () -> {
            try {
              work.run();
              done.complete(true);
            } catch (IOException e) {
              done.completeExceptionally(e);
            }
          });
      return done;
    }

    @Override
    public Random random() {
      return random;
    }

    @Override
    public List<String> members() {
      return ownMembers;
    }

    @Override
    public boolean groupWasChanged() {
      return !ownMembers.equals(MEMBERS);
    }

    @Override
    public boolean isBlank(String node, Map<String, LogStanding> answers) {
      return oneMachine && (!disks.containsKey(node) || stateOnDisk(node).index() == 0);
    }

    @Override
    public List<String> followers() {
      return knowsSites ? FOLLOWERS : FOLLOWERS.subList(0, 1);
    }

    @Override
    public CompletableFuture<Boolean> takeUpMapOf(ControlState state) {
      knowsSites |= state.at().index() > 0;
      return CompletableFuture.completedFuture(true);
    }
  }
}
