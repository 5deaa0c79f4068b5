package com.lumendome.edge.server.write;

import static com.lumendome.transport.MachineLoop.nowUs;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.lumendome.edge.site.link.UnreadMedia;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One network thread's part in a tick: it makes its writes in order, none before its time, and then
 * asks TCP what became of them. Answers and beats pass other viewers' media. The site's thread adds
 * to it, and {@link #watch} is for the event loop. The site bounds the queue, by selling less when
 * it is behind.
 */
final class WriteQueue {
  private static final long NEVER = Long.MAX_VALUE;

  /** The time of something that puts nothing on the wire, and only has to follow the rest. */
  static final long UNTIMED = Long.MIN_VALUE / 2;

  /** Writes that are due within this go together, which saves wake-ups. */
  private static final long EARLY_US = 500;

  /**
   * Netty reads its sockets only once it has no task left, or after a second. But it reads them
   * between two alarms, so all writing is done from alarms, for this long at a time.
   */
  private static final long TURN_US = 2_000;

  /** A packet or two, which need not wait for room on the wire. */
  private static final int SMALL_BYTES = 2_048;

  /**
   * Nothing passes a write that was due this much sooner. A thread that is short of CPU always has
   * a beat to write, and would never come to anybody's base layer.
   */
  private static final long MOST_PASSED_US = 100_000;

  /** One burst. However soon it is made, the same socket's earlier writes are made first. */
  static final class Write {
    private final int bytes;
    private volatile @Nullable Runnable action;
    private @Nullable Write earlier;
    private long atUs;
    private long passesAtUs;
    private BooleanSupplier unread = () -> false;

    /** When it goes without what it waits for, once it has been set aside. */
    private volatile long leavesAtUs = NEVER;

    Write(int bytes, @Nullable Write earlier, Runnable action) {
      this.bytes = bytes;
      this.earlier = earlier;
      this.action = action;
    }

    /** At its turn it is set aside while this holds, and other sockets' writes pass it. */
    void waitWhile(BooleanSupplier isReading) {
      unread = isReading;
    }

    private boolean isAside() {
      return leavesAtUs != NEVER;
    }

    private boolean made() {
      return action == null;
    }

    private Write oldestInLine() {
      Write oldest = this;
      while (oldest.earlier != null && !oldest.earlier.made() && !oldest.earlier.isAside()) {
        oldest = oldest.earlier;
      }
      return oldest;
    }

    private void make() {
      Runnable write = Objects.requireNonNull(action);
      action = null;
      earlier = null;
      unread = () -> false;
      write.run();
    }
  }

  private final EventLoop loop;
  private final BatchedReads naps;
  private final WireGate gate;
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();

  /** Those of the writes that may pass the others. */
  private final Queue<Write> passing = new ConcurrentLinkedQueue<>();

  // The event loop only.
  private final List<LongPredicate> watched = new ArrayList<>();
  private final List<Write> aside = new ArrayList<>();
  private long lookAtUs = NEVER;
  private long alarmUs = NEVER;
  private long notBeforeUs;

  WriteQueue(EventLoop loop, BatchedReads naps, WireGate gate) {
    this.gate = gate;
    this.loop = loop;
    this.naps = naps;
  }

  void add(Write write, long atUs) {
    write.atUs = atUs;
    writes.add(write);
  }

  /** From this time on, a write that has been added goes before those that may not pass. */
  void letPass(Write write, long atUs) {
    write.passesAtUs = atUs;
    passing.add(write);
  }

  void wake() {
    if (!writes.isEmpty()) {
      loop.execute(() -> setAlarm(nextDueUs()));
    }
  }

  /** How long the oldest write has been due. One that waits for a disk lacks no CPU. */
  long behindUs(long nowUs) {
    return writes.stream()
        .filter(write -> write.atUs != UNTIMED && !write.made() && !write.isAside())
        .findFirst()
        .map(write -> Math.max(0, nowUs - write.atUs))
        .orElse(0L);
  }

  /** Calls {@code look} with the time just before each tick, until it returns false. */
  void watch(LongPredicate look) {
    watched.add(look);
    lookAtUs = Math.min(lookAtUs, naps.nextAlertUs(nowUs()));
  }

  private void work() {
    notBeforeUs = UNTIMED;
    try {
      long nowUs = nowUs();
      long untilUs = nowUs + EARLY_US;
      long yieldAtUs = nowUs + TURN_US;
      boolean goesOn = makeThoseAside(nowUs, yieldAtUs);
      for (Write next = due(untilUs); next != null && goesOn; next = due(untilUs)) {
        if (mustWait(next, !aside.isEmpty(), nowUs)) {
          next.leavesAtUs = nowUs + UnreadMedia.PATIENCE_US;
          aside.add(next);
        } else {
          goesOn = make(next, yieldAtUs);
        }
      }
      lookIfDue(nowUs());
    } finally {
      long againUs = aside.isEmpty() ? NEVER : nowUs() + UnreadMedia.LOOK_US;
      setAlarm(Math.min(lookAtUs, Math.max(Math.min(nextDueUs(), againUs), notBeforeUs)));
    }
  }

  /** Returns whether the thread may go on writing. */
  private boolean makeThoseAside(long nowUs, long yieldAtUs) {
    boolean goesOn = true;
    boolean anyWaits = false;
    for (int i = 0; i < aside.size() && goesOn; i++) {
      if (mustWait(aside.get(i), anyWaits, nowUs)) {
        anyWaits = true;
      } else {
        goesOn = make(aside.get(i), yieldAtUs);
      }
    }
    aside.removeIf(Write::made);
    return goesOn;
  }

  private static boolean mustWait(Write write, boolean anyEarlierWaits, long nowUs) {
    return (anyEarlierWaits && write.atUs == UNTIMED)
        || (write.earlier != null && !write.earlier.made())
        || (nowUs < write.leavesAtUs && write.unread.getAsBoolean());
  }

  /** Makes a write if the wire has room, and returns whether the thread may go on writing. */
  private boolean make(Write write, long yieldAtUs) {
    if (write.bytes > SMALL_BYTES && !gate.pass(write.bytes, nowUs())) {
      notBeforeUs = gate.opensAtUs() + EARLY_US;
      return false;
    }
    write.make();
    long nowUs = nowUs();
    lookIfDue(nowUs);
    return nowUs < yieldAtUs && !hasTasks();
  }

  /** One may be its shard's step, for which the whole site waits. */
  private boolean hasTasks() {
    return loop instanceof SingleThreadEventLoop thread && thread.pendingTasks() > 0;
  }

  private @Nullable Write due(long byUs) {
    Write first = firstInLine(passing);
    Write next = firstInLine(writes);
    if (first != null
        && first.passesAtUs <= byUs
        && (next == null || first.passesAtUs - MOST_PASSED_US <= next.atUs)) {
      return first.oldestInLine();
    }
    return next != null && next.atUs <= byUs ? next : null;
  }

  private long nextDueUs() {
    Write first = firstInLine(passing);
    Write next = firstInLine(writes);
    return Math.min(first == null ? NEVER : first.passesAtUs, next == null ? NEVER : next.atUs);
  }

  private static @Nullable Write firstInLine(Queue<Write> queue) {
    Write first = queue.peek();
    for (; first != null && (first.made() || first.isAside()); first = queue.peek()) {
      queue.remove();
    }
    return first;
  }

  private void lookIfDue(long nowUs) {
    if (lookAtUs <= nowUs + EARLY_US) {
      watched.removeIf(look -> !look.test(nowUs));
      lookAtUs = watched.isEmpty() ? NEVER : naps.nextAlertUs(nowUs + 2 * EARLY_US);
    }
  }

  private void setAlarm(long atUs) {
    if (atUs < alarmUs) {
      alarmUs = atUs;
      naps.endBy(atUs);
      loop.schedule(() -> ring(atUs), Math.max(0, atUs - nowUs()), MICROSECONDS);
    }
  }

  private void ring(long setForUs) {
    if (setForUs == alarmUs) {
      alarmUs = NEVER;
      naps.endBy(NEVER);
      work();
    }
  }
}
