package com.lumendome.lab.sim.media;

import com.lumendome.lab.scenario.Fault;
import java.util.ArrayList;
import java.util.List;

/** When one node's disk has done what it is given. It takes no time, except in a fault. */
public final class DiskQueue {
  /** As in a run: opening a file is one operation, and so is each part of this size. */
  private static final int OPERATION_BYTES = 128 << 10;

  private final List<Fault.SlowDisk> faults = new ArrayList<>();
  private long freeAtUs = Long.MIN_VALUE;

  public DiskQueue(List<Fault> ownFaults) {
    for (Fault fault : ownFaults) {
      if (fault instanceof Fault.SlowDisk slow) {
        faults.add(slow);
      }
    }
  }

  /** Queues the reading or writing of one file. */
  public long doneAtUs(long bytes, long nowUs) {
    for (Fault.SlowDisk slow : faults) {
      long endUs = slow.atUs() + slow.forUs();
      if (nowUs >= slow.atUs() && nowUs < endUs) {
        long operations = 1 + Math.ceilDiv(bytes, OPERATION_BYTES);
        long takesUs = slow.iops() == 0 ? slow.forUs() : operations * 1_000_000 / slow.iops();
        freeAtUs = Math.min(endUs, Math.max(freeAtUs, nowUs) + takesUs);
        return freeAtUs;
      }
    }
    return nowUs;
  }

  /** What a process had queued goes with it. */
  public void clear() {
    freeAtUs = Long.MIN_VALUE;
  }
}
