package com.lumendome.transport;

import com.lumendome.host.SuspendAwareClock;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.http.HttpError;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that owns a {@link PeerMachine}. A cycle takes what is queued, <em>then</em> reads
 * the clock, ticks if that is due, and runs what it took. So nothing is handed a time from before
 * it arrived, even if the process was paused in between. Leases depend on that.
 *
 * <p>Any failure but bad input stops the loop for good: the machine's state can no longer be
 * trusted, and a crash is a fault that the cluster survives.
 */
public final class MachineLoop implements AutoCloseable {
  /** Small, so that a flood of tasks delays a tick by well under a millisecond. */
  private static final int MAX_TASKS_A_CYCLE = 64;

  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** What a task counts for in the queue, besides its message. */
  private static final int TASK_BYTES = 256;

  private static final Logger LOG = LoggerFactory.getLogger(MachineLoop.class);

  private record Task(LongConsumer work, int bytes) {}

  private final Queue<Task> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
  private final Timer cycles;
  private final Counter refused;
  private final Counter malformed;
  private volatile @Nullable PeerMachine machine;
  private volatile @Nullable Thread thread;
  private volatile Runnable beforeCycle = () -> {};
  private final List<Runnable> afterCycle = new CopyOnWriteArrayList<>();
  private volatile boolean closed;
  private long tickDueUs; // the loop's thread only

  public MachineLoop(MeterRegistry metrics) {
    cycles = metrics.timer("lumen.loop.cycle");
    refused = metrics.counter("lumen.loop.refused");
    malformed = metrics.counter("lumen.loop.malformed");
    metrics.gauge("lumen.loop.queued.bytes", queuedBytes);
  }

  /** The node's monotonic clock. It runs on while the machine is suspended. */
  public static long nowUs() {
    return SuspendAwareClock.SYSTEM.nowUs();
  }

  /**
   * Names this boot of the machine, within which the {@link #nowUs} of a later process goes on from
   * that of an earlier one, but for time spent suspended.
   */
  public static String thisBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts time spent suspended too, so two processes of {@link #thisBoot} can compare it. */
  public static long sinceBootMs() {
    return SuspendAwareClock.SYSTEM.sinceBootMs();
  }

  public void start(PeerMachine driven, long tickUs) {
    machine = driven;
    Thread owner =
        Thread.ofPlatform().name("machine").daemon().unstarted(() -> run(driven, tickUs));
    thread = owner;
    owner.start();
  }

  /** On the loop's thread: when the present tick, or the last, was due. */
  public long tickDueUs() {
    return tickDueUs;
  }

  /** Runs on the loop's thread before anything else in each cycle. */
  public void beforeEachCycle(Runnable action) {
    beforeCycle = action;
  }

  /** Adds what runs on the loop's thread at the end of each cycle: the place to flush. */
  public void afterEachCycle(Runnable action) {
    afterCycle.add(action);
  }

  /** Queues a task that must not be lost. The caller bounds how many it has waiting. */
  public void execute(LongConsumer task) {
    add(new Task(task, TASK_BYTES));
  }

  /** Queues a task, unless the queue is full. */
  public boolean offer(LongConsumer task) {
    return offer(new Task(task, TASK_BYTES));
  }

  /**
   * Asks the loop's thread for a value. A failure goes to the caller, and stops the loop as any
   * task's would, unless it is a refusal.
   */
  public <T> CompletableFuture<T> call(LongFunction<T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    execute(
        nowUs -> {
          try {
            answer.complete(question.apply(nowUs));
          } catch (BadInputException | HttpError refusal) {
            answer.completeExceptionally(refusal);
          } catch (RuntimeException | Error e) {
            answer.completeExceptionally(e);
            throw e;
          }
        });
    return answer;
  }

  /** Queues a peer's message. It is dropped if the queue is full, or no machine runs. */
  public void deliver(String from, byte[] message) {
    PeerMachine receiver = machine;
    if (receiver != null) {
      offer(new Task(nowUs -> receiver.receive(from, message, nowUs), TASK_BYTES + message.length));
    }
  }

  /** Completes when the loop has stopped, with the failure if one stopped it. */
  public CompletableFuture<@Nullable Void> ended() {
    return ended;
  }

  /** Returns once the thread has left the machine. */
  @Override
  public void close() {
    closed = true;
    Thread owner = thread;
    if (owner == null) {
      ended.complete(null);
    } else if (!owner.equals(Thread.currentThread())) {
      LockSupport.unpark(owner);
      ended.exceptionally(_ -> null).join();
    }
  }

  private boolean offer(Task task) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      refused.increment();
      return false;
    }
    add(task);
    return true;
  }

  private void add(Task task) {
    queuedBytes.addAndGet(task.bytes());
    queue.add(task);
    LockSupport.unpark(thread);
  }

  private void run(PeerMachine driven, long tickUs) {
    Task[] taken = new Task[MAX_TASKS_A_CYCLE];
    long nextTickUs = nowUs();
    try {
      while (!closed) {
        int count = take(taken);
        long nowUs = nowUs();
        if (count == 0 && nowUs < nextTickUs) {
          LockSupport.parkNanos((nextTickUs - nowUs) * 1_000);
          continue;
        }
        beforeCycle.run();
        if (nowUs >= nextTickUs) {
          // Ticks missed in a pause are skipped, and the rest keep their phase.
          nextTickUs += ((nowUs - nextTickUs) / tickUs + 1) * tickUs;
          tickDueUs = nextTickUs - tickUs;
          driven.tick(nowUs);
        }
        for (int i = 0; i < count; i++) {
          perform(taken[i], nowUs);
        }
        afterCycle.forEach(Runnable::run);
        cycles.record(nowUs() - nowUs, TimeUnit.MICROSECONDS);
      }
      ended.complete(null);
    } catch (Throwable failure) {
      LOG.error("the node's logic failed", failure);
      ended.completeExceptionally(failure);
    }
  }

  private int take(Task[] into) {
    int count = 0;
    for (Task task; count < into.length && (task = queue.poll()) != null; ) {
      into[count++] = task;
    }
    return count;
  }

  private void perform(Task task, long nowUs) {
    queuedBytes.addAndGet(-task.bytes());
    try {
      task.work().accept(nowUs);
    } catch (BadInputException e) {
      malformed.increment();
      LOG.debug("a message was dropped", e);
    }
  }
}
