package com.lumendome.lab.sim.network;

import com.lumendome.lab.scenario.Fault;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** What plays one lane's viewers. It is never late, but for the pauses of a noisy host. */
public final class CrowdThread {
  private record Waiting(long sinceUs, Runnable work) {}

  private final Lane lane;
  private final Queue<Waiting> backlog = new ArrayDeque<>();
  private boolean frozen;
  private long waitedUs;

  public CrowdThread(Lane lane, List<Fault.Pause> pauses) {
    this.lane = lane;
    for (Fault.Pause pause : pauses) {
      lane.at(pause.atUs(), () -> frozen = true);
      lane.at(pause.atUs() + pause.forUs(), this::thaw);
    }
  }

  /** Does the work now, or when the pause ends. */
  public void run(Runnable work) {
    if (frozen) {
      backlog.add(new Waiting(lane.nowUs(), work));
    } else {
      work.run();
    }
  }

  /** How long the work that is being done has waited. */
  public long waitedUs() {
    return waitedUs;
  }

  private void thaw() {
    frozen = false;
    for (Waiting next = backlog.poll(); next != null; next = backlog.poll()) {
      waitedUs = lane.nowUs() - next.sinceUs();
      next.work().run();
    }
    waitedUs = 0;
  }
}
