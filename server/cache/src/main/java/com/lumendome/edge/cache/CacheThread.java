package com.lumendome.edge.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lumendome.edge.cache.machine.CacheMachine;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.host.Background;
import com.lumendome.transport.MachineLoop;
import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The thread that owns the cache's machine. It does no I/O. */
final class CacheThread implements Executor, AutoCloseable {
  /** Long enough to gather the misses of one burst, so that its tiles share a fetch. */
  private static final int GATHER_MS = 1;

  private final DefaultEventLoop loop =
      new DefaultEventLoop(new DefaultThreadFactory("cache", true));
  private final Queue<Runnable> gathered = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean gathering = new AtomicBoolean();
  private final CompletableFuture<CacheMachine> machine = new CompletableFuture<>();

  /** What it is given before this waits. */
  void start(CacheMachine started) {
    machine.complete(started);
    loop.scheduleWithFixedDelay(
        Background.guarded(() -> started.tick(MachineLoop.nowUs())),
        0,
        LinkBudget.TICK_US,
        TimeUnit.MICROSECONDS);
  }

  @Override
  public void execute(Runnable task) {
    if (!loop.isShuttingDown()) {
      loop.execute(onMachine(task));
    }
  }

  /** Runs a task with others that come soon after it, for one wake-up in all. */
  void gather(Runnable task) {
    gathered.add(task);
    if (!gathering.get() && !gathering.getAndSet(true) && !loop.isShuttingDown()) {
      loop.schedule(this::runGathered, GATHER_MS, MILLISECONDS);
    }
  }

  /** While tasks keep coming it returns by itself, so that nobody has to wake the thread. */
  private void runGathered() {
    if (gathered.isEmpty()) {
      gathering.set(false);
      if (gathered.isEmpty() || gathering.getAndSet(true)) {
        return;
      }
    }
    // Only what is here now, or a busy site would never get to its tick.
    for (int left = gathered.size(); left > 0; left--) {
      onMachine(gathered.remove()).run();
    }
    loop.schedule(this::runGathered, GATHER_MS, MILLISECONDS);
  }

  private Runnable onMachine(Runnable task) {
    return Background.guarded(() -> machine.join().run(MachineLoop.nowUs(), task));
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 500, MILLISECONDS).awaitUninterruptibly();
  }
}
