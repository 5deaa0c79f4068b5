package com.lumendome.edge.site;

/**
 * The share of its link that a site's CPU can write, found as TCP finds a path's rate: it falls
 * while writes are behind, and rises while they are not. The auction sells only that, so a shortage
 * raises the price for everybody alike. Nothing that a viewer says counts. See
 * journal/short-of-cpu.md.
 */
final class CpuLimit {
  /** Less than this at the start of a tick, and the clearing was slow, not the writing. */
  private static final long BEHIND_US = 12_000;

  /** A backlog is worked off over this time, by selling less meanwhile. */
  private static final double CATCH_UP_US = 100_000;

  /** What the lasting share loses in a tick that is {@link #CATCH_UP_US} or more behind. */
  private static final double FALL = 0.04;

  /** From the base layer's quarter to the whole link in 6 s. */
  private static final double RISE = 0.003;

  private double lasting = 1;
  private double share = 1;
  private long shortTicks;

  /**
   * Call it before each clearing.
   *
   * @param behindUs how long the oldest burst that is not yet written has waited
   */
  void tick(long behindUs) {
    double backlog = behindUs < BEHIND_US ? 0 : Math.min(1, behindUs / CATCH_UP_US);
    lasting = backlog > 0 ? lasting * (1 - FALL * backlog) : Math.min(1, lasting + RISE);
    share = lasting * (1 - backlog);
    shortTicks += share < 1 ? 1 : 0;
  }

  /** What the site can keep up, which sets the price. */
  double lastingShare() {
    return lasting;
  }

  /** What this tick may send. */
  double tickShare() {
    return share;
  }

  long shortTicks() {
    return shortTicks;
  }
}
