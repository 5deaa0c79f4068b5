package com.lumendome.lab.sim;

import static com.lumendome.edge.site.link.LinkBudget.TICK_US;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.sim.engine.MessageChance;
import com.lumendome.lab.sim.engine.NodeClock;
import com.lumendome.lab.sim.media.DiskQueue;
import com.lumendome.lab.sim.network.Lane;
import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One simulated machine: it ticks its program, and meets its faults. All runs on its own lane. */
public final class Host implements Peers {
  /** From a restart until the program runs. */
  static final long BOOT_US = 500_000;

  private static final long MAX_DRAIN_US = 10_000_000;

  /** By receiver, when the last bulk message from here arrives. */
  final Map<String, Long> bulkArrivalsUs = new HashMap<>();

  private final String name;
  private final Lane lane;
  private final Cluster cluster;
  private final Program program;
  private final Outages outages;
  private final DiskQueue disk;
  private final SplittableRandom random;
  private final MessageChance chance;
  private final List<Fault> met = new ArrayList<>();

  /** What arrived while the process was frozen. */
  private final List<Runnable> backlog = new ArrayList<>();

  private NodeClock clock;
  private @Nullable PeerMachine machine;
  private long messages;
  private long messageBytes;
  private long frozenUntilUs = Long.MIN_VALUE;

  /** Counts deaths. What was meant for an earlier life is dropped. */
  private int life;

  /** Takes the node's own faults, in order of time. */
  Host(
      String name,
      Lane lane,
      Cluster cluster,
      Program program,
      List<Fault> faults,
      SplittableRandom random) {
    this.name = name;
    this.lane = lane;
    this.cluster = cluster;
    this.program = program;
    this.random = random;
    chance = new MessageChance(random.nextLong());
    outages = new Outages(faults);
    disk = new DiskQueue(faults);
    clock = NodeClock.random(random, cluster.weather().maxDrift());
    for (Fault fault : faults) {
      if (fault instanceof Fault.Rollback rollback) {
        lane.at(rollback.toUs(), () -> program.backUp(rollback));
      }
      lane.at(fault.atUs(), () -> meet(fault));
    }
  }

  String name() {
    return name;
  }

  public Lane lane() {
    return lane;
  }

  public Outages outages() {
    return outages;
  }

  public DiskQueue disk() {
    return disk;
  }

  SplittableRandom random() {
    return random;
  }

  /** The faults so far. A graceful restart is a drain, and a restart when the drain has ended. */
  List<Fault> met() {
    return met;
  }

  /** What the machine's own clock reads. */
  public long clockUs() {
    return clock.read(lane.nowUs());
  }

  /** When, in true time, the machine's clock shows a reading that is near its present one. */
  long trueUs(long readingUs) {
    return lane.nowUs() + clock.trueSpanUs(readingUs - clockUs());
  }

  public boolean up() {
    return machine != null;
  }

  public int life() {
    return life;
  }

  /** Starts the program within a tick of the given time, so that nodes do not tick in step. */
  void bootAt(long atUs) {
    later(
        atUs + random.nextLong(TICK_US),
        () -> {
          clock = NodeClock.random(random, cluster.weather().maxDrift());
          frozenUntilUs = Long.MIN_VALUE;
          machine = program.start(this);
          tick(machine, clockUs());
        });
  }

  /** Takes pauses that are no faults of their own, and so go into no record. */
  void suffer(List<Fault.Pause> pauses) {
    pauses.forEach(pause -> lane.at(pause.atUs(), () -> freeze(pause.atUs() + pause.forUs())));
  }

  /** Runs something in the process: now, when it thaws, or never if it is down. */
  public void run(Runnable action) {
    if (lane.nowUs() < frozenUntilUs || !backlog.isEmpty()) {
      backlog.add(action);
    } else if (up()) {
      action.run();
    }
  }

  /** Runs something in the process at a true time, or at once if that has come. */
  public void runAt(long atUs, Runnable action) {
    if (atUs <= lane.nowUs()) {
      action.run();
    } else {
      later(atUs, () -> run(action));
    }
  }

  /** Runs something on the machine at a true time, unless it dies first. */
  public void later(long atUs, Runnable action) {
    int born = life;
    lane.at(
        atUs,
        () -> {
          if (life == born) {
            action.run();
          }
        });
  }

  @Override
  public void send(String node, byte[] message) {
    cluster.send(this, node, message, chance.of(node, message, lane.nowUs()));
  }

  /** From other nodes, since the scenario began. */
  Simulation.Received received() {
    return new Simulation.Received(messages, messageBytes);
  }

  void countMessage() {
    messages += lane.nowUs() >= 0 ? 1 : 0;
  }

  void receive(String from, byte[] message) {
    countMessage();
    messageBytes += lane.nowUs() >= 0 ? message.length : 0;
    PeerMachine receiver = machine;
    if (receiver != null) {
      run(() -> receiver.receive(from, message, clockUs()));
    }
  }

  /** Ticks at a fixed rate on the machine's clock, and skips those that a pause has passed. */
  private void tick(PeerMachine ticked, long dueUs) {
    run(
        () -> {
          ticked.tick(clockUs());
          long everyUs = program.tickUs();
          long nextUs = dueUs + (Math.max(0, clockUs() - dueUs) / everyUs + 1) * everyUs;
          later(trueUs(nextUs), () -> tick(ticked, nextUs));
        });
  }

  private void meet(Fault fault) {
    if (fault instanceof Fault.Restart restart && restart.graceful() && up()) {
      meet(new Fault.Drain(lane.nowUs(), name));
      restartOnceDrained(lane.nowUs() + MAX_DRAIN_US);
      return;
    }
    met.add(fault);
    switch (fault) {
      case Fault.Crash _ -> kill();
      case Fault.Restart _ -> reboot();
      case Fault.Wipe _, Fault.Rollback _ -> {
        reboot();
        program.replaceDisk(fault);
      }
      case Fault.Pause pause -> freeze(pause.atUs() + pause.forUs());
      case Fault.Drain _ -> run(program::drain);
      case Fault.Isolate _, Fault.SlowDisk _, Fault.NoisyHost _ -> {}
    }
  }

  private void restartOnceDrained(long deadlineUs) {
    if (program.drained() || lane.nowUs() >= deadlineUs) {
      meet(new Fault.Restart(lane.nowUs(), name, false));
    } else {
      later(lane.nowUs() + TICK_US, () -> restartOnceDrained(deadlineUs));
    }
  }

  private void kill() {
    if (up()) {
      program.killed(this);
    }
    machine = null;
    life++;
    backlog.clear();
    frozenUntilUs = Long.MIN_VALUE;
  }

  private void reboot() {
    kill();
    bootAt(lane.nowUs() + BOOT_US - TICK_US);
  }

  private void freeze(long untilUs) {
    if (up() && untilUs > frozenUntilUs) {
      frozenUntilUs = untilUs;
      later(untilUs, this::thaw);
    }
  }

  private void thaw() {
    if (lane.nowUs() >= frozenUntilUs) {
      List<Runnable> queued = List.copyOf(backlog);
      backlog.clear();
      queued.forEach(Runnable::run);
    }
  }
}
