package com.lumendome.lab.report;

import com.lumendome.media.Decimals;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** How closely the viewers of one showing have kept to its clock. */
public final class ShowingTally {
  private static final long IN_STEP_US = 100_000;

  private List<Leads> viewers = new ArrayList<>();

  /** The least and the most by which one viewer's playhead was ahead of the showing. */
  private record Leads(long leastUs, long mostUs) {}

  /**
   * The figures of one showing.
   *
   * @param inStepShare the largest share of its viewers that stayed within 100 ms of each other
   */
  public record Figures(int viewers, double inStepShare) {}

  public void watched(long leastLeadUs, long mostLeadUs) {
    viewers.add(new Leads(leastLeadUs, mostLeadUs));
  }

  void add(ShowingTally other) {
    viewers.addAll(other.viewers);
  }

  /** Slides a window over the leads, and counts the viewers that never left it. */
  Figures figures() {
    SortedMap<Long, Integer> changes = new TreeMap<>();
    for (Leads viewer : viewers) {
      if (viewer.mostUs - viewer.leastUs <= IN_STEP_US) {
        changes.merge(viewer.mostUs - IN_STEP_US, 1, Integer::sum);
        changes.merge(viewer.leastUs + 1, -1, Integer::sum);
      }
    }
    int inside = 0;
    int most = 0;
    for (int change : changes.values()) {
      inside += change;
      most = Math.max(most, inside);
    }
    return new Figures(viewers.size(), Decimals.rounded((double) most / viewers.size(), 4));
  }
}
