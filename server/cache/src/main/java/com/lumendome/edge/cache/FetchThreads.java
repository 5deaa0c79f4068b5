package com.lumendome.edge.cache;

import com.lumendome.transport.MachineLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Receive and hash what a site fetches. A byte is hashed by the core that has just decrypted it,
 * and no ping or lease waits behind that. See journal/cold-path.md.
 */
final class FetchThreads implements Executor, AutoCloseable {
  /** Of the link. One thread takes in about 5 Gbps, and must have time to catch up. */
  private static final double BYTES_PER_SECOND_A_THREAD = 420e6;

  private static final int LEAST_THREADS = 2;

  /** An empty task, which shows how long any work waits for its thread. */
  private static final class Probe implements Runnable {
    long postedAtUs;
    volatile long waitedUs;
    volatile boolean waits;

    @Override
    public void run() {
      waitedUs = MachineLoop.nowUs() - postedAtUs;
      waits = false;
    }
  }

  final EventLoopGroup group;
  private final Map<EventExecutor, Probe> probes = new HashMap<>();

  FetchThreads(double linkBytesPerSecond) {
    int wanted = (int) Math.ceil(linkBytesPerSecond / BYTES_PER_SECOND_A_THREAD);
    group =
        new MultiThreadIoEventLoopGroup(
            Math.max(LEAST_THREADS, Math.min(wanted, Runtime.getRuntime().availableProcessors())),
            new DefaultThreadFactory("cache-fetch", true),
            EpollIoHandler.newFactory());
    group.forEach(thread -> probes.put(thread, new Probe()));
  }

  /** At once, if the caller is one of these threads. */
  @Override
  public void execute(Runnable task) {
    for (EventExecutor thread : group) {
      if (thread.inEventLoop()) {
        task.run();
        return;
      }
    }
    group.execute(task);
  }

  /** How long work waits for them, on average. One thread calls it, about once a tick. */
  long lateUs() {
    long nowUs = MachineLoop.nowUs();
    long sumUs = 0;
    for (Map.Entry<EventExecutor, Probe> each : probes.entrySet()) {
      Probe probe = each.getValue();
      boolean waits = probe.waits;
      sumUs += Math.max(probe.waitedUs, waits ? nowUs - probe.postedAtUs : 0);
      if (!waits) {
        probe.postedAtUs = nowUs;
        probe.waits = true;
        each.getKey().execute(probe);
      }
    }
    return sumUs / probes.size();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
