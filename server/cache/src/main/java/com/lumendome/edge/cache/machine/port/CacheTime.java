package com.lumendome.edge.cache.machine.port;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The time that the machine was last handed, and what it has put off until later. */
public final class CacheTime {
  /** What the clock reads at the start, so that 0 is long ago. */
  private static final long START_MS = 1_000_000;

  /** Three ticks. */
  private static final long HELD_UP_MS = 75;

  private record Alarm(long atMs, long number, Runnable task) {}

  private final PriorityQueue<Alarm> alarms =
      new PriorityQueue<>(Comparator.comparingLong(Alarm::atMs).thenComparingLong(Alarm::number));
  private final long startUs;
  private long nowMs = START_MS;
  private long numbers;
  private long heldUpAtMs;
  private volatile long tickedAtMs = START_MS;

  public CacheTime(long startUs) {
    this.startUs = startUs;
  }

  public long nowMs() {
    return nowMs;
  }

  /** For the site's thread: it changes seldom, so it is cheap to read at every lookup. */
  public long tickedAtMs() {
    return tickedAtMs;
  }

  public void set(long nowUs) {
    long latestMs = START_MS + (nowUs - startUs) / 1_000;
    heldUpAtMs = latestMs - nowMs > HELD_UP_MS ? latestMs : heldUpAtMs;
    nowMs = latestMs;
  }

  /** Whether the machine has gone without CPU for some ticks since then. */
  public boolean wasHeldUpSince(long atMs) {
    return heldUpAtMs >= atMs;
  }

  /** Runs a task at the first tick after the delay. */
  public void after(long delayMs, Runnable task) {
    alarms.add(new Alarm(nowMs + delayMs, numbers++, task));
  }

  public void tick() {
    tickedAtMs = nowMs;
    while (!alarms.isEmpty() && alarms.element().atMs() < nowMs) {
      alarms.remove().task().run();
    }
  }
}
