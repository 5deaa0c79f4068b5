package com.lumendome.lab.run;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Applies a scenario's faults on time, and notes when each really happened. Each node has a thread
 * of its own, so its faults stay in order and a slow one delays no other node's.
 */
final class FaultDriver {
  private final Scenario scenario;
  private final Rig rig;
  private final RunListener listener;
  private final List<Fault> happened = new CopyOnWriteArrayList<>();
  private final List<Timeline> timelines = new ArrayList<>();

  private interface Step {
    void run() throws IOException;
  }

  FaultDriver(Scenario scenario, Rig rig, RunListener listener) {
    this.scenario = scenario;
    this.rig = rig;
    this.listener = listener;
  }

  void start(List<CrowdProcess> crowds, LongSupplier clockUs) {
    scenario.faults().stream()
        .collect(Collectors.groupingBy(Fault::target))
        .forEach(
            (id, faults) -> {
              if (rig.has(id)) {
                timelines.add(new Timeline(id, rig.node(id)::setHeldUp, faults, clockUs));
              } else if (id.equals(Fault.NoisyHost.CROWD)) {
                Consumer<Boolean> all = held -> crowds.forEach(crowd -> crowd.setHeldUp(held));
                timelines.add(new Timeline(id, all, faults, clockUs));
              }
            });
  }

  /** Waits for the last fault, ends those that outlast the run, and says what happened. */
  List<Fault> finish() {
    timelines.forEach(Timeline::finish);
    return happened.stream().sorted(Comparator.comparingLong(Fault::atUs)).toList();
  }

  /** The faults of one node, or of the crowds. */
  private final class Timeline {
    private final ScheduledThreadPoolExecutor thread =
        new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("faults").daemon().factory());
    private final List<Runnable> endings = new CopyOnWriteArrayList<>();
    private final String id;
    private final Consumer<Boolean> holdUp;
    private final LongSupplier clockUs;

    Timeline(String id, Consumer<Boolean> holdUp, List<Fault> faults, LongSupplier clockUs) {
      this.id = id;
      this.holdUp = holdUp;
      this.clockUs = clockUs;
      for (Fault fault : faults) {
        if (fault instanceof Fault.Rollback rollback) {
          at(rollback.toUs(), () -> copyDisk(rollback));
        }
        at(fault.atUs(), () -> apply(fault));
      }
    }

    void finish() {
      thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
      thread.close();
      endings.forEach(Runnable::run);
    }

    private void at(long atUs, Step step) {
      Runnable guarded =
          () -> {
            try {
              step.run();
            } catch (IOException | RuntimeException e) {
              rig.alarm().raise("a fault on " + id + " could not be applied: " + e.getMessage());
            }
          };
      thread.schedule(guarded, atUs - clockUs.getAsLong(), TimeUnit.MICROSECONDS);
    }

    /** A fault is dated from just before it takes hold, which can only lengthen a failover. */
    private void apply(Fault fault) throws IOException {
      listener.fault(fault);
      long nowUs = clockUs.getAsLong();
      switch (fault) {
        case Fault.Crash _ -> {
          node().crash();
          happened.add(new Fault.Crash(nowUs, id));
        }
        case Fault.Restart restart -> {
          if (restart.graceful()) {
            holdUp.accept(false);
            node().stop();
          }
          happened.add(new Fault.Restart(clockUs.getAsLong(), id, restart.graceful()));
          restart(() -> {});
        }
        case Fault.Wipe _ -> {
          happened.add(new Fault.Wipe(nowUs, id));
          restart(node()::discardDisk);
        }
        case Fault.Rollback rollback -> {
          happened.add(new Fault.Rollback(nowUs, id, rollback.toUs()));
          restart(() -> node().useDisk(diskName(rollback)));
        }
        case Fault.Drain _ -> {
          rig.operator().call(id, "POST", "/v1/drain?until_any_restart=1", new byte[0]);
          happened.add(new Fault.Drain(nowUs, id));
        }
        case Fault.Pause pause -> {
          node().pause();
          endAfter(
              nowUs, pause.forUs(), node()::resume, forUs -> new Fault.Pause(nowUs, id, forUs));
        }
        case Fault.NoisyHost noise -> {
          for (Fault.Pause pause : noise.pauses(scenario.seed())) {
            at(pause.atUs(), () -> holdUp.accept(true));
            at(pause.atUs() + pause.forUs(), () -> holdUp.accept(false));
          }
          happened.add(noise);
          endings.add(() -> holdUp.accept(false));
        }
        case Fault.SlowDisk slow -> {
          node().slowDisk(slow.iops(), slow.forUs());
          happened.add(new Fault.SlowDisk(nowUs, id, slow.forUs(), slow.iops()));
          endings.add(() -> node().slowDisk(slow.iops(), 0));
        }
        case Fault.Isolate cut ->
            endAfter(
                nowUs,
                cut.forUs(),
                rig.network().isolate(cut),
                forUs -> new Fault.Isolate(nowUs, id, forUs, cut.from(), cut.direction()));
      }
    }

    private NodeProcess node() {
      return rig.node(id);
    }

    private void restart(Step changeDisk) throws IOException {
      node().kill();
      changeDisk.run();
      node().start();
    }

    private void endAfter(long fromUs, long forUs, Runnable undo, LongFunction<Fault> lasting) {
      Runnable ending =
          () -> {
            undo.run();
            happened.add(lasting.apply(clockUs.getAsLong() - fromUs));
          };
      endings.add(ending);
      at(
          fromUs + forUs,
          () -> {
            endings.remove(ending);
            ending.run();
          });
    }

    /** A store's files must be copied at one instant. A cache checks what it reads anyway. */
    private void copyDisk(Fault.Rollback rollback) {
      boolean hold = node().running() && !node().paused() && !scenario.isSite(id);
      if (hold) {
        node().pause();
      }
      node().copyDisk(diskName(rollback));
      if (hold) {
        node().resume();
      }
    }

    private String diskName(Fault.Rollback rollback) {
      return "for" + scenario.faults().indexOf(rollback);
    }
  }
}
