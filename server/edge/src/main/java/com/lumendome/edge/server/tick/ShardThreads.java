package com.lumendome.edge.server.tick;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.ShardRunner;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each of a site's shards on the thread that reads and writes its viewers' sockets. A thread
 * that has done its own part of a step takes any that has not been begun, and soon the site's
 * thread does too, so a step never waits for a thread that has no core. See journal/shards.md.
 */
public final class ShardThreads implements ShardRunner {
  /** A thread that has a core comes to a step within this time. */
  private static final long PATIENCE_US = 500;

  private final int width;
  private final WriteDispatcher outbox;
  private final WriteDispatcher.Lanes lanes;

  /** The site's thread has them all during each of its cycles. */
  private final List<Semaphore> permits;

  private volatile boolean held;
  private volatile List<? extends Executor> owners = List.of();
  private volatile @Nullable Throwable failure;

  public ShardThreads(int width, WriteDispatcher outbox) {
    this.width = width;
    this.outbox = outbox;
    lanes = outbox.new Lanes(width);
    permits = Stream.generate(() -> new Semaphore(1)).limit(width).toList();
  }

  /** Takes the thread of each shard. */
  public void runOn(List<? extends Executor> threads) {
    owners = threads;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public void run(int shards, IntConsumer work) {
    if (shards == 1) {
      work.accept(0);
      return;
    }
    Step step = new Step(shards, work);
    for (int shard = 0; shard < shards; shard++) {
      int own = shard;
      owners.get(shard).execute(() -> step.runFrom(own));
    }
    outbox.naps.wake();
    step.await();
    collect();
  }

  /** A site's only shard writes on all threads, and so is as late as the slowest. */
  @Override
  public long behindUs(int shard) {
    return width == 1 ? outbox.behindUs(nowUs()) : outbox.behindUs(owners.get(shard), nowUs());
  }

  /** What the whole site must sell less for. It moves sales away from one late shard instead. */
  long meanBehindUs() {
    return IntStream.range(0, width).mapToLong(this::behindUs).sum() / width;
  }

  /** Gives the site's thread all shards, until it releases them. */
  void hold() {
    held = true;
    permits.forEach(Semaphore::acquireUninterruptibly);
    collect();
  }

  void release() {
    permits.forEach(Semaphore::release);
    held = false;
  }

  /** Does one shard's work on the caller's thread, if the site's thread is between two cycles. */
  void runUnlessHeld(int shard, IntConsumer work) {
    if (!held && permits.get(shard).tryAcquire()) {
      perform(shard, work);
      permits.get(shard).release();
    }
  }

  private void perform(int shard, IntConsumer work) {
    try {
      lanes.gather(shard, work);
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  private void collect() {
    if (failure != null) {
      throw new IllegalStateException("a shard failed", failure);
    }
    lanes.merge();
  }

  private final class Step {
    private final IntConsumer work;
    private final AtomicIntegerArray begun;
    private final CountDownLatch unfinished;

    Step(int shards, IntConsumer work) {
      this.work = work;
      begun = new AtomicIntegerArray(shards);
      unfinished = new CountDownLatch(shards);
    }

    void runFrom(int first) {
      for (int i = 0; i < begun.length(); i++) {
        int shard = (first + i) % begun.length();
        if (begun.get(shard) == 0 && begun.compareAndSet(shard, 0, 1)) {
          perform(shard, work);
          unfinished.countDown();
        }
      }
    }

    void await() {
      try {
        if (!unfinished.await(PATIENCE_US, TimeUnit.MICROSECONDS)) {
          runFrom(0);
          unfinished.await();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("the site was stopped within a tick", e);
      }
    }
  }
}
