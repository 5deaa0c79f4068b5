package com.lumendome.lab.sim.engine;

import com.lumendome.lab.sim.network.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Runs lanes side by side. Nothing crosses from one lane to another in less than the lookahead, so
 * within a window of that length each lane can run alone, on any thread, with the same result.
 */
public final class Engine {
  private final List<Lane> lanes = new ArrayList<>();
  private final long lookaheadUs;
  private final int threads;
  private long nowUs;

  public Engine(long startUs, long lookaheadUs, int threads) {
    this.nowUs = startUs;
    this.lookaheadUs = lookaheadUs;
    this.threads = threads;
  }

  public long lookaheadUs() {
    return lookaheadUs;
  }

  /** Lanes start in the order in which they were made, so make the slowest first. */
  public Lane newLane() {
    lanes.add(new Lane(lanes.size(), lookaheadUs, nowUs));
    return lanes.getLast();
  }

  /** Runs every event before {@code endUs}. */
  public void runUntil(long endUs) {
    while (nowUs < endUs) {
      nowUs = Math.min(endUs, nowUs + lookaheadUs);
      List<Lane> busy = lanes.stream().filter(lane -> lane.busyBefore(nowUs)).toList();
      AtomicInteger next = new AtomicInteger();
      IntStream.range(0, Math.min(threads, busy.size())).parallel().forEach(_ -> work(busy, next));
    }
  }

  private void work(List<Lane> busy, AtomicInteger next) {
    for (int i = next.getAndIncrement(); i < busy.size(); i = next.getAndIncrement()) {
      busy.get(i).runUntil(nowUs);
    }
  }
}
