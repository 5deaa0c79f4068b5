package com.lumendome.node.ops;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.KeptMap;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.host.Causes;
import com.lumendome.keys.Keys;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.NodeStatus;
import com.lumendome.state.map.MapClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps nodes running on this machine, each in its own process. It restarts those that end, starts
 * those added to the cluster's map, and stops those removed from it.
 */
public final class Supervisor implements AutoCloseable {
  /** A node that ends sooner than this is failing to start, so its pauses double. */
  private static final Duration HEALTHY_AGE = Duration.ofSeconds(10);

  /** A node that ends later than this had started, whatever its status says. */
  private static final Duration LONGEST_START = Duration.ofMinutes(2);

  // How a node ends when it names a cause: a bad key, say, or a port in use.
  private static final int BAD_INPUT = 2;
  private static final int FAILED = 3;

  // How Java ends when it refuses its options, and when it crashes.
  private static final int JVM_REFUSED = 1;
  private static final int JVM_ABORTED = 134;

  private static final long FIRST_PAUSE_MS = 500;
  private static final long LONGEST_PAUSE_MS = 30_000;

  private static final class Slot {
    Child child;
    long pauseMs;
    long restartAtMs;
    boolean down;

    /** Its first run, begun with the supervisor. If that is refused, restarts would not help. */
    boolean fromTheStart;

    Slot(Child child) {
      this.child = child;
    }
  }

  private final Path file;
  private final List<String> only;
  private final Consumer<String> log;
  private final Map<String, Slot> slots = new LinkedHashMap<>();
  private final Set<String> unlaunched = new HashSet<>();
  private final NewestKeptMap newest;
  private ClusterFile cluster;
  private String complaint = "";
  private List<String> held = List.of();
  private boolean closed;

  /** Starts the nodes named in {@code only}, or all if it is empty. */
  public Supervisor(Path file, List<String> only, Consumer<String> log) throws IOException {
    this.file = file;
    this.only = only;
    this.log = log;
    ClusterFile own = ClusterFile.read(file);
    MapEdition edition =
        only.isEmpty()
            ? NewestKeptMap.latest(
                own.members().stream().map(it -> KeptMap.of(own, it.id()).read()))
            : NewestKeptMap.latest(only.stream().map(id -> MapClient.atStart(own, id, file)));
    newest = new NewestKeptMap(edition);
    cluster = own.under(edition, file);
    only.forEach(cluster::member);
    if (cluster.settings().tls()) {
      wanted().forEach(member -> keys().identity(member.id()));
    }
    for (Member member : wanted()) {
      Slot slot = new Slot(launch(member.id()));
      // One that the file moves may be unable to take its old address, and must await the edit.
      slot.fromTheStart =
          own.find(member.id()).stream().allMatch(it -> it.address().equals(member.address()));
      slots.put(member.id(), slot);
    }
  }

  /** The cluster file as last accepted. */
  public synchronized ClusterFile cluster() {
    return cluster;
  }

  private List<Member> wanted() {
    return cluster.members().stream()
        .filter(member -> only.isEmpty() || only.contains(member.id()))
        .toList();
  }

  /** Whether this is a ready node of ours, and not an older process that holds its port. */
  public synchronized boolean isReady(NodeStatus status) {
    Slot slot = slots.get(status.id());
    return slot != null && slot.child.pid() == status.pid() && status.problem() == null;
  }

  /** Blocks until these nodes have ended. None of them is started until the next call. */
  public void keepStopped(List<String> ids) throws InterruptedException {
    List<Child> ending;
    synchronized (this) {
      held = ids;
      ending = ids.stream().map(slots::get).filter(Objects::nonNull).map(it -> it.child).toList();
    }
    ending.forEach(Child::askToStop);
    for (Child child : ending) {
      child.awaitStop();
    }
  }

  /** One pass of the upkeep. Call it about twice a second, until it returns false. */
  public synchronized boolean tend() throws IOException, InterruptedException {
    if (closed) {
      return false;
    }
    followEdits();
    long nowMs = nowMs();
    for (Map.Entry<String, Slot> entry : Map.copyOf(slots).entrySet()) {
      String id = entry.getKey();
      Child child = entry.getValue().child;
      if (cluster.find(id).isPresent() && !held.contains(id)) {
        restartIfDue(id, entry.getValue(), nowMs);
      } else if (!child.isAlive()) {
        slots.remove(id);
        log.accept(
            id
                + (cluster.find(id).isEmpty()
                    ? " has left the cluster file, and is stopped"
                    : " is stopped for an edit"));
      } else {
        child.askToStop();
      }
    }
    startNew();
    return true;
  }

  @Override
  public synchronized void close() {
    closed = true;
    slots.values().forEach(slot -> slot.child.askToStop());
    try {
      for (Slot slot : slots.values()) {
        slot.child.awaitStop();
      }
    } catch (InterruptedException e) {
      // The nodes end with this process in any case.
      Thread.currentThread().interrupt();
    }
  }

  private void followEdits() {
    try {
      ClusterFile own = ClusterFile.read(file);
      cluster = own.under(newest.among(slots.keySet(), id -> KeptMap.of(own, id).read()), file);
      complaint = "";
    } catch (RuntimeException e) {
      // Whatever is wrong with an edit, the nodes must run on.
      if (!complaint.equals(Causes.describe(e))) {
        complaint = Causes.describe(e);
        log.accept("ignoring an edit: " + complaint);
      }
    }
  }

  private void restartIfDue(String id, Slot slot, long nowMs)
      throws IOException, InterruptedException {
    if (slot.child.isAlive()) {
      return;
    }
    if (!slot.down) {
      boolean wasHealthy = slot.child.age().compareTo(HEALTHY_AGE) >= 0;
      int status = slot.child.exitStatus();
      if (slot.fromTheStart
          && slot.child.age().compareTo(LONGEST_START) < 0
          && status == BAD_INPUT) {
        throw new BadInputException(id + " did not start");
      }
      if (slot.fromTheStart
          && !wasHealthy
          && List.of(FAILED, JVM_REFUSED, JVM_ABORTED).contains(status)) {
        throw new IOException(id + " did not start");
      }
      slot.fromTheStart = false;
      slot.pauseMs =
          wasHealthy ? 0 : Math.clamp(2 * slot.pauseMs, FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
      slot.restartAtMs = nowMs + slot.pauseMs;
      slot.down = true;
      log.accept(
          id + " ended with status " + status + "; restarting it in " + slot.pauseMs + " ms");
    }
    if (nowMs >= slot.restartAtMs) {
      tryLaunch(id)
          .ifPresent(
              child -> {
                slot.child = child;
                slot.down = false;
              });
    }
  }

  private void startNew() {
    for (Member member : wanted()) {
      if (!slots.containsKey(member.id()) && !held.contains(member.id())) {
        tryLaunch(member.id()).ifPresent(child -> slots.put(member.id(), new Slot(child)));
      }
    }
  }

  /** One node that cannot be launched must not stop the others. The next pass tries again. */
  private Optional<Child> tryLaunch(String id) {
    try {
      Child child = launch(id);
      unlaunched.remove(id);
      return Optional.of(child);
    } catch (IOException | BadInputException e) {
      if (unlaunched.add(id)) {
        log.accept(id + " cannot be started: " + Causes.describe(e));
      }
      return Optional.empty();
    }
  }

  private Child launch(String id) throws IOException {
    return new Child(id, NodeLauncher.commandAmong(wanted(), cluster, file, id), log);
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  private Keys keys() {
    return new Keys(cluster.settings().keys());
  }
}
