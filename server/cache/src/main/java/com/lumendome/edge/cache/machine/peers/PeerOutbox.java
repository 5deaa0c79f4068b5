package com.lumendome.edge.cache.machine.peers;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.SendQueue;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The answers that wait to leave for other sites. Over the viewers' link no byte leaves before a
 * tick has booked it. An answer that would wait long is refused at once, since its asker has other
 * sources.
 */
public final class PeerOutbox implements PeerShare {
  /** Of a link that viewers would fill. It costs them about 0.07 dB. */
  static final double USUAL_SHARE = 0.03;

  /** The same while only answers wait that no viewer needs yet, as in a warming. */
  static final double BACKGROUND_SHARE = 0.01;

  /** To a crowd that has no better source, a byte is worth far more than to one viewer. */
  static final double NEEDED_SHARE = 0.4;

  /** A tick's bytes leave at once, and the viewers' next bursts must not find them in the queue. */
  private static final double UNSOLD_SHARE = 0.8;

  private static final long DUE_WAIT_MS = 150;
  private static final long USUAL_WAIT_MS = 250;
  private static final long LONG_WAIT_MS = 1_000;

  /** What an idle link of its own may send at once. */
  private static final long BURST_MS = 25;

  /** A crowd asks in bursts, so it may spend what was left of the usual share for so long. */
  private static final double SAVED_S = 10;

  private static final double SMOOTHING_MS = 250;

  private static final class Waiting {
    final FetchClass kind;
    final Answer answer;
    final PeerReply reply;
    final long beginByMs;
    boolean needed;
    long neededFromMs = Long.MAX_VALUE;
    long leftBytes;
    boolean begun;

    Waiting(FetchClass kind, boolean needed, Answer answer, PeerReply reply, long nowMs) {
      this.kind = kind;
      this.needed = needed;
      this.answer = answer;
      this.reply = reply;
      beginByMs = nowMs + 2 * waitMs(kind, needed);
      leftBytes = answer.bytes() + SendQueue.HEAD_BYTES;
    }
  }

  private final Map<FetchClass, Queue<Waiting>> queues = new EnumMap<>(FetchClass.class);
  private final Map<FetchClass, Long> queuedBytes = new EnumMap<>(FetchClass.class);
  private final CacheTime time;
  private final Consumer<Runnable> inbox;

  // The site's threads use these too.
  private final AtomicLong unbookedBytes = new AtomicLong();
  private final AtomicLong bookedBytes = new AtomicLong();
  private volatile double share = USUAL_SHARE;
  private volatile double fillBytesPerSecond;

  // What the ticks have had left after the due base layers, and what nobody bought of that.
  private final LongAdder saleBytes = new LongAdder();
  private final LongAdder spareBytes = new LongAdder();

  private final LongAdder takenBytes = new LongAdder();
  private final double mostSavedBytes;
  private double savedBytes;
  private double saleBytesPerSecond;
  private double spareBytesPerSecond;
  private int needed;
  private int awaited;
  private long tickedAtMs;

  public PeerOutbox(CacheLimits limits, CacheTime time, Consumer<Runnable> inbox) {
    this.time = time;
    this.inbox = inbox;
    mostSavedBytes = SAVED_S * USUAL_SHARE * limits.linkBytesPerSecond();
    saleBytesPerSecond = limits.linkBytesPerSecond();
    spareBytesPerSecond = UNSOLD_SHARE * saleBytesPerSecond;
    tickedAtMs = time.nowMs();
    for (FetchClass kind : FetchClass.values()) {
      queues.put(kind, new ArrayDeque<>());
    }
  }

  /** Takes what a link of its own carries of answers, or 0 if they share the viewers' link. */
  public void useFillLink(double bytesPerSecond) {
    fillBytesPerSecond = bytesPerSecond;
  }

  @Override
  public long takeBeforeSale(long leftBytes) {
    saleBytes.add(leftBytes);
    long bytes = book((long) (leftBytes * share));
    takenBytes.add(bytes);
    return bytes;
  }

  @Override
  public long takeUnsold(long leftBytes) {
    long bytes = (long) (leftBytes * UNSOLD_SHARE);
    spareBytes.add(bytes);
    return book(bytes);
  }

  private long book(long mostBytes) {
    if (fillBytesPerSecond > 0 || unbookedBytes.get() <= 0 || mostBytes <= 0) {
      return 0;
    }
    long wanted = unbookedBytes.getAndUpdate(bytes -> bytes - Math.clamp(bytes, 0, mostBytes));
    long bytes = Math.clamp(wanted, 0, mostBytes);
    bookedBytes.addAndGet(bytes);
    inbox.accept(this::release);
    return bytes;
  }

  /** Whether so many bytes can leave quickly, and the usual share still hold in the long run. */
  boolean hasSaved(long bytes) {
    return savedBytes >= (double) (bytes + Math.max(0, unbookedBytes.get()));
  }

  /** Whether viewers leave so much of the link that answers hardly wait. */
  boolean isMostlyIdle() {
    return fillBytesPerSecond > 0 || spareBytesPerSecond >= UNSOLD_SHARE * saleBytesPerSecond / 2;
  }

  /** Whether an answer would leave soon enough. {@code isNeeded} if no other source would do. */
  boolean hasRoom(FetchClass kind, boolean isNeeded, long bytes) {
    long aheadBytes = 0;
    for (Map.Entry<FetchClass, Long> queued : queuedBytes.entrySet()) {
      aheadBytes += queued.getKey().compareTo(kind) <= 0 ? queued.getValue() : 0;
    }
    double bytesPerSecond =
        fillBytesPerSecond > 0
            ? fillBytesPerSecond
            : spareBytesPerSecond
                + saleBytesPerSecond * share(isNeeded, kind != FetchClass.BACKGROUND);
    // What has no other way must pass however narrow the link is, if only one answer at a time.
    long ownBytes = isNeeded || (kind == FetchClass.BACKGROUND && isMostlyIdle()) ? 0 : bytes;
    return (double) (aheadBytes + ownBytes) <= bytesPerSecond * waitMs(kind, isNeeded) / 1e3;
  }

  /** An asker goes round a site that has refused. What has no deadline is to wait instead. */
  public static Answer.Failed refusal(FetchClass kind) {
    return new Answer.Failed(
        kind == FetchClass.BACKGROUND ? Answer.Reason.CROWDED_OUT : Answer.Reason.REFUSED,
        "this site's link has no room for it");
  }

  void add(FetchClass kind, boolean isNeeded, long dueAtMs, Answer answer, PeerReply reply) {
    if (!hasRoom(kind, isNeeded, answer.bytes())) {
      reply.begin(refusal(kind));
      return;
    }
    Waiting waiting = new Waiting(kind, isNeeded, answer, reply, time.nowMs());
    if (!kind.isBulk()) {
      // Viewers may come to fill the room by which it was let in, and somebody would stall.
      waiting.neededFromMs =
          Math.min(
              time.nowMs() + LONG_WAIT_MS,
              Math.max(time.nowMs() + DUE_WAIT_MS, dueAtMs - 2 * FetchClass.DUE_MS));
    }
    Objects.requireNonNull(queues.get(kind)).add(waiting);
    queuedBytes.merge(kind, waiting.leftBytes, Long::sum);
    countNeeded(waiting, 1);
    unbookedBytes.addAndGet(waiting.leftBytes);
    release();
  }

  public void tick() {
    long spanMs = time.nowMs() - tickedAtMs;
    tickedAtMs = time.nowMs();
    double overMs = Math.max(SMOOTHING_MS, (double) spanMs);
    long forSale = saleBytes.sumThenReset();
    savedBytes =
        Math.clamp(
            savedBytes + USUAL_SHARE * forSale - takenBytes.sumThenReset(), 0, mostSavedBytes);
    saleBytesPerSecond += (forSale * 1e3 - saleBytesPerSecond * spanMs) / overMs;
    spareBytesPerSecond +=
        (spareBytes.sumThenReset() * 1e3 - spareBytesPerSecond * spanMs) / overMs;
    if (fillBytesPerSecond > 0) {
      long wanted = unbookedBytes.get() + (long) (fillBytesPerSecond * BURST_MS / 1e3);
      long bytes =
          Math.clamp(wanted, 0, (long) (fillBytesPerSecond * Math.min(spanMs, 2 * BURST_MS) / 1e3));
      unbookedBytes.addAndGet(-bytes);
      bookedBytes.addAndGet(bytes);
    }
    release();
    for (Queue<Waiting> queue : queues.values()) {
      queue.stream()
          .filter(it -> !it.needed && it.neededFromMs <= time.nowMs())
          .forEach(this::hurry);
      queue.forEach(it -> it.reply.stillWaits());
      Predicate<Waiting> isLate = it -> !it.begun && it.beginByMs < time.nowMs();
      List<Waiting> late = queue.stream().filter(isLate).toList();
      queue.removeIf(isLate);
      late.forEach(this::refuse);
    }
  }

  private static long waitMs(FetchClass kind, boolean isNeeded) {
    return switch (kind) {
      case BASE_DUE -> isNeeded ? USUAL_WAIT_MS : DUE_WAIT_MS;
      case SHARP -> isNeeded ? 2 * USUAL_WAIT_MS : USUAL_WAIT_MS;
      case BASE_AHEAD, BACKGROUND -> LONG_WAIT_MS;
    };
  }

  private void release() {
    for (Queue<Waiting> queue : queues.values()) {
      while (!queue.isEmpty() && bookedBytes.get() > 0) {
        Waiting first = queue.element();
        long bytes = Math.min(first.leftBytes, bookedBytes.get());
        long headBytes = Math.clamp(first.leftBytes - first.answer.bytes(), 0, bytes);
        bookedBytes.addAndGet(-bytes);
        queuedBytes.merge(first.kind, -bytes, Long::sum);
        first.leftBytes -= bytes;
        if (first.leftBytes == 0) {
          countNeeded(queue.remove(), -1);
        }
        if (!first.begun) {
          first.begun = true;
          first.reply.begin(first.answer);
        }
        first.reply.allow(bytes - headBytes);
      }
    }
  }

  private void hurry(Waiting overdue) {
    countNeeded(overdue, -1);
    overdue.needed = true;
    countNeeded(overdue, 1);
  }

  private void refuse(Waiting late) {
    queuedBytes.merge(late.kind, -late.leftBytes, Long::sum);
    unbookedBytes.addAndGet(-late.leftBytes);
    countNeeded(late, -1);
    late.reply.begin(refusal(late.kind));
  }

  /** {@code sign} is 1 for an answer that comes, and -1 for one that goes. */
  private void countNeeded(Waiting answer, int sign) {
    needed += answer.needed ? sign : 0;
    awaited += answer.kind == FetchClass.BACKGROUND ? 0 : sign;
    share = share(needed > 0, awaited > 0);
  }

  private static double share(boolean isNeeded, boolean isAwaited) {
    return isNeeded ? NEEDED_SHARE : isAwaited ? USUAL_SHARE : BACKGROUND_SHARE;
  }
}
