package com.lumendome.node.control;

import com.lumendome.config.Role;
import com.lumendome.control.replica.LogHealth;
import com.lumendome.host.Background;
import com.lumendome.host.files.DiskProbe;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.FailingParts;
import io.micrometer.core.instrument.Gauge;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports the control log's health from a thread of its own, since the log's threads wait for the
 * disk. It counts looks and not time, so that a pause of the whole process is not taken for a hang.
 */
final class LogWatch implements AutoCloseable {
  static final String PART = NodeStatus.CONTROL_LOG;

  static final int PATIENCE_LOOKS = DiskProbe.PATIENCE_LOOKS;

  /** The others replace a leader that is silent for this long. */
  static final int LEADER_LOOKS = 10;

  private static final String DISK = "the control log's disk";

  private final FailingParts parts;

  /** A member cannot vote without its disk, but a follower goes on in memory. */
  private final boolean needsDisk;

  /**
   * A trace store that can prove its disk saves without the log, and says so itself if it cannot.
   */
  private final boolean needsLog;

  private final Supplier<CompletableFuture<LogHealth>> askLog;
  private final DiskProbe disk;
  private final ScheduledExecutorService timer = Background.timer("control-watch");
  private volatile LogHealth health;

  // The timer's.
  private CompletableFuture<LogHealth> answer;
  private int looksSinceAsked;
  private @Nullable String probeFailure;

  LogWatch(
      Node node,
      LogHealth atStart,
      Supplier<CompletableFuture<LogHealth>> askLog,
      Supplier<CompletableFuture<?>> probeDisk) {
    parts = node.parts();
    needsDisk = node.membership().self().role() == Role.REGISTRAR;
    needsLog = node.membership().self().role() != Role.TRACES;
    this.askLog = askLog;
    disk = new DiskProbe(probeDisk);
    health = atStart;
    answer = CompletableFuture.completedFuture(atStart);
    Gauge.builder("lumen.control.index", () -> health.index()).register(node.metrics());
    Gauge.builder("lumen.control.hears.leader", () -> health.hearsLeader() ? 1 : 0)
        .register(node.metrics());
    Gauge.builder("lumen.control.leads", () -> health.leads() ? 1 : 0).register(node.metrics());
    report();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the timer.
  void start() {
    timer.scheduleWithFixedDelay(this::look, 0, DiskProbe.LOOK_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }

  void look() {
    lookAtLog();
    probeFailure = disk.look();
    report();
  }

  private void lookAtLog() {
    if (answer.isDone()) {
      health = answer.join();
      answer = askLog.get();
      looksSinceAsked = 0;
    } else if (++looksSinceAsked == LEADER_LOOKS) {
      LogHealth last = health;
      health =
          new LogHealth(
              last.index(),
              false,
              false,
              last.trouble(),
              last.refuses(),
              last.rejectsLog(),
              last.diskFailure());
    } else if (looksSinceAsked == PATIENCE_LOOKS) {
      String why = "its thread does not answer, as when its disk hangs";
      health =
          new LogHealth(
              health.index(), false, false, why, true, health.rejectsLog(), health.diskFailure());
    }
  }

  private void report() {
    LogHealth now = health;
    if (now.trouble() == null) {
      parts.works(PART);
    } else if (now.rejectsLog() || (now.refuses() && needsLog)) {
      parts.isSilentAndStopsNode(PART, now.trouble());
    } else {
      parts.isSilent(PART, now.trouble());
    }
    String diskFailure = now.diskFailure() == null ? probeFailure : now.diskFailure();
    if (diskFailure == null) {
      parts.works(DISK);
    } else if (needsDisk) {
      parts.failsAndStopsNode(DISK, diskFailure);
    } else {
      parts.fails(DISK, diskFailure);
    }
  }
}
