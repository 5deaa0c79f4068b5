package com.lumendome.traces.store;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.MEMBERS;

import com.lumendome.control.ControlLog;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.ErasureLog;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.operator.ShowErasure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A group of stores that follow a real control log, in virtual time. Its calls block, as the
 * commands' do, while the nodes run on.
 */
final class BranchingCluster implements ErasureLog, ShowErasure.Stores {
  static final List<String> STORES = LogWorld.FOLLOWERS;

  /** Every node's folder at one moment. */
  record Folders(Map<String, SimulatedDisk> logs, Map<String, MemoryStorage> traces) {}

  final LogWorld world;
  final Group group;

  BranchingCluster(LogWorld world, long seed) {
    this.world = world;
    group =
        new Group(
            STORES,
            seed,
            node -> world.log(STORES.contains(node) ? node : "r1"),
            () -> world.run(5));
    within(10, this::works);
  }

  boolean works() {
    return ALL.stream().allMatch(node -> world.isUp(node) && world.log(node).caughtUp())
        && STORES.stream().allMatch(store -> group.health(store).obstacle() == null);
  }

  boolean within(double seconds, BooleanSupplier done) {
    for (long untilUs = group.nowUs + Math.round(seconds * 1e6);
        !done.getAsBoolean();
        group.run(0.025)) {
      if (group.nowUs >= untilUs) {
        return false;
      }
    }
    return true;
  }

  Folders copyFolders() {
    Map<String, MemoryStorage> traces = new HashMap<>(group.disks);
    traces.replaceAll((_, disk) -> disk.backup());
    return new Folders(world.backUp(ALL), traces);
  }

  /** Leaves those nodes stopped. */
  void putBack(Folders folders, List<String> nodes) {
    cutPower(nodes);
    for (String node : nodes) {
      world.disks.put(node, folders.logs.get(node).backup());
      if (STORES.contains(node)) {
        group.disks.put(node, folders.traces.get(node).backup());
      }
    }
  }

  void cutPower(List<String> nodes) {
    world.cutPower(nodes);
    nodes.stream().filter(STORES::contains).forEach(group::crash);
  }

  /** Those that are stopped. */
  void start(List<String> nodes) {
    for (String node : nodes.stream().filter(it -> !world.isUp(it)).toList()) {
      world.start(node);
      if (STORES.contains(node)) {
        group.reboot(node);
      }
    }
  }

  /** It may be refused, as when the log works. */
  void rebuild(@Nullable String from) {
    within(30, world.beginRebuild(new LogCall.Rebuild(from, true))::isDone);
  }

  /** A registrar's copy, with every change that was committed before the call. */
  ControlLog read() throws IOException {
    for (String member : MEMBERS) {
      CompletableFuture<Long> read = world.log(member).read();
      if (within(5, read::isDone) && !read.isCompletedExceptionally()) {
        return world.log(member);
      }
    }
    throw new IOException("the control log cannot be read");
  }

  @Override
  public Generations generations() throws IOException {
    return Erasures.in(read()).generations();
  }

  @Override
  public EntryName position() throws IOException {
    return read().lastEntry();
  }

  @Override
  public void commit(ErasureChange change) {
    var outcome = change.proposeTo(world.log("r1"));
    if (!within(30, outcome::isDone)) {
      throw new LogUnavailableException("r1 has stopped");
    }
    outcome.join().orThrow();
  }

  @Override
  public Set<Integer> generationsAt(Digest show, EntryName entry) throws IOException {
    return two(store -> store.hasErasedThrough(entry) && store.isIntact()).stream()
        .flatMap(store -> store.generationsOf(show).stream())
        .collect(Collectors.toSet());
  }

  List<TraceStore> two(Predicate<TraceStore> answers) throws IOException {
    if (!within(3, () -> group.stores.values().stream().filter(answers).count() >= 2)) {
      throw new IOException("two stores must answer");
    }
    List<TraceStore> all = group.stores.values().stream().filter(answers).toList();
    int first = group.random.nextInt(all.size() - 1);
    return all.subList(first, first + 2);
  }
}
