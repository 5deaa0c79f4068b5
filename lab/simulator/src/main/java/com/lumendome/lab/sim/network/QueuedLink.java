package com.lumendome.lab.sim.network;

import com.lumendome.lab.sim.Host;
import com.lumendome.lab.sim.OriginUplink;
import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;

/** Drives the {@link SendQueue} of one start of a node, on its lane. */
public final class QueuedLink {
  private record Turn(OriginUplink.Receiver to, Runnable started, Runnable refused)
      implements SendQueue.Asker {
    @Override
    public boolean hasHungUp() {
      return to.hasHungUp();
    }

    @Override
    public void start() {
      started.run();
    }

    @Override
    public void refuse() {
      refused.run();
    }

    @Override
    public void reassure() {
      to.progress();
    }
  }

  public final SendQueue queue;
  private final Host host;
  private long wakeAtUs = Long.MAX_VALUE;

  /** The rate is infinite if the node does not know it. */
  public QueuedLink(Host host, double bytesPerSecond) {
    this.host = host;
    queue = new SendQueue(bytesPerSecond);
  }

  public void send(
      Urgency urgency, long bytes, OriginUplink.Receiver to, Runnable start, Runnable refuse) {
    if (Double.isInfinite(queue.bytesPerSecond())) {
      start.run();
    } else {
      queue.add(
          urgency, bytes + SendQueue.HEAD_BYTES, new Turn(to, start, refuse), host.lane().nowUs());
      advance();
    }
  }

  /** For the answer to a ping. */
  public SourceLoad load() {
    if (Double.isInfinite(queue.bytesPerSecond())) {
      return SourceLoad.UNKNOWN;
    }
    queue.charge(SendQueue.HEAD_BYTES, host.lane().nowUs());
    return queue.load(host.lane().nowUs());
  }

  private void advance() {
    long nowUs = host.lane().nowUs();
    long atUs = queue.advance(nowUs);
    wakeAtUs = wakeAtUs <= nowUs ? Long.MAX_VALUE : wakeAtUs;
    if (atUs < wakeAtUs) {
      wakeAtUs = atUs;
      host.runAt(atUs, this::advance);
    }
  }
}
