package com.lumendome.edge.steering;

/**
 * A site's capacity as steering believes it. The site's own figure follows each tick, and recovers
 * as soon as viewers have left; a price that did the same would fetch them back.
 */
final class LastingCapacity {
  /** A shortage is believed over this time, so a compilation or a collection moves nobody. */
  private static final double FALL_US = 3e6;

  /**
   * A recovery from a lack of CPU or of network is believed more slowly still;
   * journal/steering-by-results.md has the trials. The cache has waited already before it says that
   * its sources are back.
   */
  private static final double RISE_US = 6e6;

  /** Below this share of its link, a site that has been short of CPU still takes nobody. */
  private static final double NEARLY_ALL = 0.9;

  private double share = 1;
  private long atUs;
  private Obstacle present = Obstacle.NONE;
  private boolean lackedCpu;
  private boolean lackedSources;

  void tick(SteeringSite site, long nowUs) {
    present = site.obstacle();
    lackedCpu = present == Obstacle.SHORT_OF_CPU || (lackedCpu && share < NEARLY_ALL);
    double latest = site.capacityShare();
    lackedSources = latest < share ? site.lacksSources() : lackedSources;
    boolean doubted = lackedCpu || (share < NEARLY_ALL && !lackedSources);
    double believedOverUs = latest < share ? FALL_US : doubted ? RISE_US : 1;
    share += (latest - share) * Math.clamp((nowUs - atUs) / believedOverUs, 0, 1);
    atUs = nowUs;
  }

  /** Of the link. */
  double share() {
    return share;
  }

  Obstacle obstacle() {
    return present == Obstacle.NONE && lackedCpu ? Obstacle.SHORT_OF_CPU : present;
  }
}
