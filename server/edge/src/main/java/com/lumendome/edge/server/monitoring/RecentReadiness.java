package com.lumendome.edge.server.monitoring;

import com.lumendome.host.Background;
import com.lumendome.node.Node;
import com.lumendome.transport.MachineLoop;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The node's readiness as it last was, so that strangers who ask cost the site's thread nothing.
 */
public final class RecentReadiness implements AutoCloseable {
  private static final long EVERY_US = 500_000;

  /** An edge whose thread does not answer for this long is not ready. */
  private static final long HOLDS_US = 3_000_000;

  private final ScheduledExecutorService timer = Background.timer("readiness");
  private volatile long readyUntilUs = Long.MIN_VALUE;

  public RecentReadiness(Node node) {
    timer.scheduleWithFixedDelay(
        () -> readyUntilUs = node.isReady() ? MachineLoop.nowUs() + HOLDS_US : Long.MIN_VALUE,
        EVERY_US,
        EVERY_US,
        TimeUnit.MICROSECONDS);
  }

  public boolean isReady() {
    return MachineLoop.nowUs() < readyUntilUs;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
