package com.lumendome.transport.pacing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;

/**
 * The answers that wait for a link of known rate. It starts them one after another at that rate, so
 * that the backlog stays here, where a base layer can pass it, and no packet is lost. Base layers
 * go first and are never refused. See journal/narrow-origins.md.
 */
public final class SendQueue {
  /** What HTTP, TLS and the last packet add to an answer, about. */
  public static final int HEAD_BYTES = 250;

  /** Ethernet, TCP and TLS leave 94% of a wire. The rest is for the node's other traffic. */
  private static final double USABLE_SHARE = 0.93;

  /** Beyond so many, the last in line is refused. A site opens about a hundred connections. */
  static final int MOST_WAITING = 32_768;

  /** A timer may be so late, and the link must not idle meanwhile. */
  private static final long LEAD_US = 10_000;

  /** Three packets, with the head of a TLS record. */
  private static final int LEAST_BURST_BYTES = 4_300;

  private static final long SWEEP_EVERY_US = 25_000;

  /** A site gives up a request of which it hears nothing for 1.5 s. */
  private static final long REASSURE_EVERY_US = 500_000;

  /** A sharp tile is still of use when half of its segment has been played. */
  private static final long LATE_US = 500_000;

  /** What any answer may wait for its start. */
  private static final long LEAST_WAIT_US = 300_000;

  /** Whoever waits. No call may block, or call the queue. */
  public interface Asker {
    boolean hasHungUp();

    /** The answer is to leave now, at the link's rate. */
    void start();

    void refuse();

    /** False for the rest of an answer that has begun. It then waits for as long as it takes. */
    default boolean mayBeRefused() {
      return true;
    }

    /** The answer still waits for its turn. */
    void reassure();
  }

  private final class Entry {
    final Urgency urgency;
    final long bytes;
    final Asker asker;
    final long number;

    /** Of two with one deadline the shorter goes first, as an index must before its base layer. */
    final long place;

    final long startByUs;
    long reassureAtUs;

    Entry(Urgency urgency, long bytes, Asker asker, long nowUs) {
      this.urgency = urgency;
      this.bytes = bytes;
      this.asker = asker;
      number = numbers++;
      long dueAtUs =
          nowUs + (urgency.kind() == FetchClass.BACKGROUND ? 0 : urgency.slackMs() * 1_000L);
      place = dueAtUs + (long) sendingUs(bytes);
      startByUs = Math.max(dueAtUs + LATE_US, nowUs + LEAST_WAIT_US);
      reassureAtUs = nowUs + REASSURE_EVERY_US;
    }

    /** A base layer that has waited may be due by now, so only deadlines order them. */
    FetchClass rank() {
      return urgency.kind() == FetchClass.BASE_AHEAD ? FetchClass.BASE_DUE : urgency.kind();
    }
  }

  private static final Comparator<Entry> IN_LINE =
      Comparator.comparing(Entry::rank)
          .thenComparingLong(entry -> entry.place)
          .thenComparingLong(entry -> entry.number);

  private static final Comparator<Entry> LEAST_WORTH_FIRST =
      Comparator.comparing(Entry::rank)
          .reversed()
          .thenComparingDouble(entry -> entry.urgency.price())
          .thenComparing(IN_LINE.reversed());

  private final NavigableSet<Entry> waiting = new TreeSet<>(IN_LINE);
  private final SendPrice price = new SendPrice();
  private double bytesPerSecond;
  private double freeAtUs = Double.NEGATIVE_INFINITY;
  private long sweepAtUs = Long.MIN_VALUE;
  private long pressingBytes;
  private long baseBytes;
  private long numbers;

  /** Takes what the link carries of answers, which is above 0 and finite. */
  public SendQueue(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** What a link of this wire rate carries of answers. */
  public static double usableBytesPerSecond(double mbps) {
    return mbps * 1e6 / 8 * USABLE_SHARE;
  }

  /** How much of an answer may leave at once. Any link's queue holds that. */
  public static int burstBytes(double bytesPerSecond) {
    return (int) Math.max(LEAST_BURST_BYTES, bytesPerSecond * LEAD_US / 1e6);
  }

  public double bytesPerSecond() {
    return bytesPerSecond;
  }

  /** It holds from the next answer on. */
  public void useRate(double latestBytesPerSecond) {
    bytesPerSecond = latestBytesPerSecond;
  }

  /** Call {@link #advance} next. */
  public void add(Urgency urgency, long bytes, Asker asker, long nowUs) {
    price.asked(urgency, bytes, nowUs);
    Entry entry = new Entry(urgency, bytes, asker, nowUs);
    waiting.add(entry);
    count(entry, 1);
    if (waiting.size() > MOST_WAITING) {
      refuse(waiting.getLast());
    }
  }

  /** Counts bytes that leave without a turn, or, if negative, that a turn has not used. */
  public void charge(long bytes, long nowUs) {
    freeAtUs = Math.max(freeAtUs, (double) nowUs) + sendingUs(bytes);
  }

  /** Starts and refuses answers. Returns when to call it again, or {@code Long.MAX_VALUE}. */
  public long advance(long nowUs) {
    if (nowUs >= sweepAtUs) {
      sweepAtUs = nowUs + SWEEP_EVERY_US;
      sweep(nowUs);
      price.waits(pressingBytes, nowUs);
    }

    while (!waiting.isEmpty() && freeAtUs <= (double) (nowUs + LEAD_US)) {
      Entry first = waiting.getFirst();
      remove(first);
      charge(first.bytes, nowUs);
      first.asker.start();
    }
    return waiting.isEmpty() ? Long.MAX_VALUE : Math.min(sweepAtUs, (long) freeAtUs - LEAD_US / 2);
  }

  public SourceLoad load(long nowUs) {
    price.waits(pressingBytes, nowUs);
    return new SourceLoad(
        (float) bytesPerSecond,
        price.price(bytesPerSecond, nowUs),
        (int) ((Math.max(0, freeAtUs - (double) nowUs) + sendingUs(baseBytes)) / 1e3));
  }

  /**
   * Wherever an answer would be late, it refuses the cheapest up to there, as Moore and Hodgson's
   * rule does the longest. Their sites then still have time to buy a lower level.
   */
  private void sweep(long nowUs) {
    List<Entry> refused = new ArrayList<>();
    Queue<Entry> kept = new PriorityQueue<>(LEAST_WORTH_FIRST);
    double endUs = Math.max(freeAtUs, (double) nowUs);
    for (Entry entry : waiting) {
      if (entry.asker.hasHungUp()) {
        refused.add(entry);
        continue;
      }
      if (nowUs >= entry.reassureAtUs) {
        entry.reassureAtUs = nowUs + REASSURE_EVERY_US;
        entry.asker.reassure();
      }
      endUs += sendingUs(entry.bytes);
      boolean refusable =
          entry.rank() != FetchClass.BASE_DUE && entry.asker.mayBeRefused() && kept.add(entry);
      while (refusable && endUs - sendingUs(entry.bytes) > (double) entry.startByUs) {
        refused.add(kept.remove());
        endUs -= sendingUs(refused.getLast().bytes);
        refusable = refused.getLast().number != entry.number;
      }
    }
    refused.forEach(this::refuse);
  }

  private void refuse(Entry entry) {
    remove(entry);
    entry.asker.refuse();
  }

  private void remove(Entry entry) {
    waiting.remove(entry);
    count(entry, -1);
  }

  /** {@code sign} is 1 for an answer that comes, and -1 for one that goes. */
  private void count(Entry entry, int sign) {
    pressingBytes += entry.rank() == FetchClass.BACKGROUND ? 0 : sign * entry.bytes;
    baseBytes += entry.rank() == FetchClass.BASE_DUE ? sign * entry.bytes : 0;
  }

  private double sendingUs(long bytes) {
    return bytes * 1e6 / bytesPerSecond;
  }
}
