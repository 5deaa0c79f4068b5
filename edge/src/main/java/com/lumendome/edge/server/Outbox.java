package com.lumendome.edge.server;

import com.lumendome.node.MachineLoop;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gathers what the site writes, so that each network thread is woken once for a whole tick. The
 * site's thread only, but for {@link #afterWrites}.
 */
final class Outbox {
  final Naps naps = new Naps();

  /** Every thread that has ever been written to stays in it. */
  private final Map<EventLoop, List<Runnable>> writes = new HashMap<>();

  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** Those handed to network threads, oldest first. One goes once it and all before it have run. */
  private final Queue<Batch> dispatched = new ArrayDeque<>();

  private static final class Batch implements Runnable {
    final long atUs = MachineLoop.nowUs();
    final List<Runnable> writes;
    volatile boolean done;

    Batch(List<Runnable> writes) {
      this.writes = writes;
    }

    @Override
    public void run() {
      try {
        writes.forEach(Runnable::run);
      } finally {
        writes.clear();
        done = true;
      }
    }
  }

  /** How long the oldest write that is not done has waited; 0 if there is none. */
  long behindUs(long nowUs) {
    while (!dispatched.isEmpty() && dispatched.element().done) {
      dispatched.remove();
    }
    return dispatched.isEmpty() ? 0 : nowUs - dispatched.element().atUs;
  }

  void add(EventLoop loop, Runnable write) {
    writes.computeIfAbsent(loop, _ -> new ArrayList<>()).add(write);
  }

  /**
   * Runs a task once the site's cycle has ended and every burst so far has been copied out of the
   * cache, which may then overwrite what it had lent.
   */
  void afterWrites(Runnable task) {
    waiting.add(task);
  }

  /** Call it at the end of each of the site's cycles. */
  void dispatch() {
    for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
      addToAll(task);
    }
    boolean any = false;
    for (Map.Entry<EventLoop, List<Runnable>> entry : writes.entrySet()) {
      List<Runnable> batch = entry.getValue();
      if (!batch.isEmpty()) {
        any = true;
        entry.setValue(new ArrayList<>(batch.size()));
        Batch handed = new Batch(batch);
        dispatched.add(handed);
        entry.getKey().execute(handed);
      }
    }
    if (any) {
      naps.wake();
    }
  }

  /** The last thread to come to the task runs it. */
  private void addToAll(Runnable task) {
    AtomicInteger left = new AtomicInteger(writes.size() + 1);
    Runnable arrive =
        () -> {
          if (left.decrementAndGet() == 0) {
            task.run();
          }
        };
    writes.values().forEach(batch -> batch.add(arrive));
    arrive.run();
  }
}
