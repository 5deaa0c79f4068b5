package com.lumendome.lab.scenario;

import com.lumendome.media.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Something that happens to one node during a run. */
public sealed interface Fault {
  long atUs();

  String target();

  /** The fault's name in a scenario file and in the run's record. */
  String verb();

  /** A power cut: the node stops, and nothing tells its peers. */
  record Crash(long atUs, String target) implements Fault {
    @Override
    public String verb() {
      return "crash";
    }
  }

  /**
   * Starts the node again with its disk. If it is still running, it first crashes or, when {@code
   * graceful}, is asked to stop, which drains a site.
   */
  record Restart(long atUs, String target, boolean graceful) implements Fault {
    @Override
    public String verb() {
      return "restart";
    }
  }

  /** Starts the node again with an empty disk. If it is still running, it first crashes. */
  record Wipe(long atUs, String target) implements Fault {
    @Override
    public String verb() {
      return "wipe";
    }
  }

  /**
   * Starts the node again with its disk as it was at {@code toUs}. If it is still running, it first
   * crashes.
   */
  record Rollback(long atUs, String target, long toUs) implements Fault {
    @Override
    public String verb() {
      return "rollback";
    }
  }

  /** Freezes the process. Its clock runs on, and its kernel still takes in packets. */
  record Pause(long atUs, String target, long forUs) implements Fault {
    @Override
    public String verb() {
      return "pause";
    }
  }

  /**
   * A host with other tenants takes a share of the process's time, in short pauses at random times.
   * It excuses nothing.
   *
   * @param target a node, or {@link #CROWD}
   */
  record NoisyHost(long atUs, String target, long forUs, double share) implements Fault {
    /** The target that stands for every process that plays viewers. */
    public static final String CROWD = "crowd";

    private static final long SHORTEST_US = 5_000;
    private static final long LONGEST_US = 100_000;

    @Override
    public String verb() {
      return "noisy_host";
    }

    /**
     * In order. They follow from the scenario's seed, so a run and its simulation have the same.
     */
    public List<Pause> pauses(long seed) {
      SplittableRandom random =
          new SplittableRandom(seed << Integer.SIZE ^ target.hashCode() ^ atUs);
      double meanGapUs = (SHORTEST_US + LONGEST_US) / 2.0 * (1 - share) / share;
      List<Pause> pauses = new ArrayList<>();
      for (long nowUs = atUs; ; ) {
        long fromUs = nowUs + 1 + (long) (meanGapUs * random.nextExponential());
        nowUs = fromUs + random.nextLong(SHORTEST_US, LONGEST_US);
        if (nowUs > atUs + forUs) {
          return pauses;
        }
        pauses.add(new Pause(fromUs, target, nowUs - fromUs));
      }
    }
  }

  /** Silently drops the node's packets. */
  record Isolate(long atUs, String target, long forUs, From from, Direction direction)
      implements Fault {
    @Override
    public String verb() {
      return "isolate";
    }
  }

  /** Asks a site to move its viewers away. Until a restart it admits only as a last resort. */
  record Drain(long atUs, String target) implements Fault {
    @Override
    public String verb() {
      return "drain";
    }
  }

  /** The node's disk takes only so many operations a second. With 0 it hangs. */
  record SlowDisk(long atUs, String target, long forUs, int iops) implements Fault {
    @Override
    public String verb() {
      return "slow_disk";
    }

    /** For a {@code mode} that has no say in nodes' disks. */
    public static void refuse(List<Fault> faults, String mode) {
      if (faults.stream().anyMatch(SlowDisk.class::isInstance)) {
        throw new BadInputException(
            mode + " cannot produce 'slow_disk'; use 'lumen run --network kernel'");
      }
    }
  }

  /** Whom an isolated node is cut off from. */
  enum From {
    ALL,
    VIEWERS,
    CLUSTER;

    public boolean viewers() {
      return this != CLUSTER;
    }

    public boolean cluster() {
      return this != VIEWERS;
    }
  }

  /** Which of an isolated node's packets are lost: those that it is sent, or those it sends. */
  enum Direction {
    BOTH,
    IN,
    OUT;

    public boolean inbound() {
      return this != OUT;
    }

    public boolean outbound() {
      return this != IN;
    }
  }
}
