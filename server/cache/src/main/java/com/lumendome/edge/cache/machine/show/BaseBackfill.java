package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Puts the rest of each watched show's base layer on disk, so that its viewers can play to the end
 * without any source. What will be played soonest goes first.
 */
public final class BaseBackfill {
  /**
   * For the whole site: 40 Mbps at real size, and four minutes for a show of two hours. A fleet of
   * 120 sites then draws 5 Gbps from its sources, and only while shows are new to it.
   */
  public static final int SEGMENTS_A_SECOND = 30;

  /** Enough to keep that rate with a source that takes half a second. */
  private static final int MOST_AT_ONCE = 16;

  private static final long PLAN_EVERY_MS = 1_000;

  /** The segments from one playhead until the next, and the first of them to fetch. */
  private record Stretch(ShowLoader loader, int from, int until, int next) {
    int lead() {
      return next - from;
    }

    Stretch at(int segment) {
      return new Stretch(loader, from, until, segment);
    }
  }

  private final Queue<Stretch> plan = new PriorityQueue<>(Comparator.comparingInt(Stretch::lead));
  private final List<Stretch> stretches = new ArrayList<>();
  private final Supplier<Collection<ShowLoader>> shows;
  private final Map<Digest, BitSet> storedAtPlan = new HashMap<>();
  private final ShowLoader.Tools tools;
  private long planAtMs;
  private long fetchAtUs;
  private int longestLead;
  private int underWay;

  BaseBackfill(ShowLoader.Tools tools, Supplier<Collection<ShowLoader>> shows) {
    this.tools = tools;
    this.shows = shows;
  }

  void tick() {
    long nowMs = tools.time().nowMs();
    if (nowMs >= planAtMs) {
      planAtMs = nowMs + PLAN_EVERY_MS;
      plan();
    }
    if (nowMs * 1_000 >= fetchAtUs
        && !plan.isEmpty()
        && underWay < MOST_AT_ONCE
        && tools.disk().takesBackfill()
        && tools.fetcher().hasTimeToSpare()) {
      long gapUs = 1_000_000 / SEGMENTS_A_SECOND;
      fetchAtUs = Math.max(fetchAtUs, nowMs * 1_000 - gapUs) + gapUs;
      fetch(plan.remove());
    }
  }

  boolean isDone() {
    return plan.isEmpty();
  }

  /** What the disk is to hold ahead of all playheads. */
  double plannedBytes() {
    return bytes(stretches);
  }

  double plannedBytes(Digest show) {
    return bytes(stretches.stream().filter(it -> it.loader.id.equals(show)).toList());
  }

  private void plan() {
    double roomBytes = BaseMirror.DISK_SHARE * tools.disk().unpinnedBytes();
    stretches.clear();
    for (ShowLoader loader : shows.get()) {
      NavigableSet<Integer> playheads = loader.playheads.segments();
      for (int from : playheads) {
        Integer until = playheads.higher(from);
        stretches.add(new Stretch(loader, from, until == null ? loader.segments() : until, from));
      }
    }
    // An extent that does not fit would be evicted before its segments are played.
    stretches.removeIf(it -> storedBytes(it) * ExtentName.SEGMENTS > roomBytes);
    longestLead = stretches.stream().mapToInt(it -> it.until - it.from).max().orElse(0);
    while (longestLead > 0 && bytes(stretches) > roomBytes) {
      longestLead = longestLead * 3 / 4;
    }
    plan.clear();
    storedAtPlan.clear();
    stretches.forEach(this::offer);
  }

  /** What was played stays until the playhead leaves its extent. */
  private double bytes(List<Stretch> some) {
    return some.stream()
        .mapToDouble(
            it ->
                storedBytes(it)
                    * (it.from % ExtentName.SEGMENTS + Math.min(it.until - it.from, longestLead)))
        .sum();
  }

  /** Of one head, whose index is larger on disk than on its way. */
  private static double storedBytes(Stretch stretch) {
    return stretch.loader.headBytes() - SegmentIndex.BYTES + SegmentIndex.FLAT_BYTES;
  }

  private void offer(Stretch stretch) {
    BitSet stored = storedAtPlan.computeIfAbsent(stretch.loader.id, tools.disk()::basesOf);
    int next = stored.nextClearBit(stretch.next);
    while (stretch.loader.isFetching(next)) {
      next = stored.nextClearBit(next + 1);
    }
    if (next < Math.min(stretch.until, stretch.from + longestLead)) {
      plan.add(stretch.at(next));
    }
  }

  private void fetch(Stretch stretch) {
    underWay++;
    stretch.loader.storeBase(stretch.next, () -> underWay--);
    offer(stretch.at(stretch.next + 1));
  }
}
