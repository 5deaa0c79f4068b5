package com.lumendome.host;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a bug on any thread end a node's process. A crash is a fault that the cluster survives, and
 * a node that stays ready without one of its threads is not.
 *
 * <p>A plain thread, or a task given to {@code Executor.execute}, needs nothing more. Timers,
 * futures and Netty's loops swallow what their tasks throw, so those use {@link #timer} or {@link
 * #guarded}. A task must itself catch the failures that it expects, such as a disk's or a peer's.
 */
public final class Background {
  private static final int FAILED = 3;

  /** A site first moves its viewers away, and the bug may keep the node from closing at all. */
  private static final Duration CLOSING_TIME = Duration.ofSeconds(20);

  private static final Logger LOG = LoggerFactory.getLogger(Background.class);

  private Background() {}

  /** For a process that runs one node. Elsewhere, as in a test, a bug is only printed. */
  public static void endProcessOnBug() {
    Thread.setDefaultUncaughtExceptionHandler(Background::endProcess);
  }

  /** The same task, whose failure counts as uncaught wherever it runs. */
  public static Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable bug) {
        fail(bug);
      }
    };
  }

  /** Reports a bug that was caught, such as a future's failure. It returns at once. */
  public static void fail(Throwable bug) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
  }

  /** One daemon thread that guards every {@code Runnable} that it executes or schedules. */
  public static ScheduledExecutorService timer(String name) {
    return new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).daemon().factory()) {
      @Override
      public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return super.schedule(whileOpen(task), delay, unit);
      }

      @Override
      public ScheduledFuture<?> scheduleAtFixedRate(
          Runnable task, long first, long period, TimeUnit unit) {
        return super.scheduleAtFixedRate(whileOpen(task), first, period, unit);
      }

      @Override
      public ScheduledFuture<?> scheduleWithFixedDelay(
          Runnable task, long first, long delay, TimeUnit unit) {
        return super.scheduleWithFixedDelay(whileOpen(task), first, delay, unit);
      }

      // Closing interrupts a task, and what it throws then is no bug.
      private Runnable whileOpen(Runnable task) {
        return () -> {
          try {
            task.run();
          } catch (Throwable bug) {
            if (!isShutdown()) {
              fail(bug);
            }
          }
        };
      }
    };
  }

  /** On threads of their own, since closing the node may wait for the one that failed. */
  private static void endProcess(Thread thread, Throwable bug) {
    Thread.ofPlatform().name("halt").daemon().start(Background::haltLater);
    LOG.error("the thread '{}' failed, so the node stops", thread.getName(), bug);
    Thread.ofPlatform().name("exit").daemon().start(() -> System.exit(FAILED));
  }

  private static void haltLater() {
    long untilNs = System.nanoTime() + CLOSING_TIME.toNanos();
    while (System.nanoTime() - untilNs < 0) {
      LockSupport.parkNanos(untilNs - System.nanoTime());
    }
    Runtime.getRuntime().halt(FAILED);
  }
}
