package com.lumendome.player.failover;

import com.lumendome.protocol.SiteMessage.Standing;

/** How the player stands towards other players of its viewer. */
public final class Rivalry {
  /**
   * Without registrars, sites take about 2 s to tell a player of a rival, and it moves meanwhile.
   * So of two that begin in an outage, the older is the first to give way.
   */
  private static final long NEW_WITHOUT_SEAT_US = 2_800_000;

  private boolean established;
  private long cutOffSinceUs = Long.MAX_VALUE;
  private boolean displaced;

  /** Whether it has been the viewer's player since it began, or was last told to play. */
  boolean isEstablished() {
    return established;
  }

  /** Takes a beat's word, from the site that it bids at. */
  public void stands(Standing standing, long nowUs) {
    if (standing == Standing.CUT_OFF) {
      cutOffSinceUs = Math.min(cutOffSinceUs, nowUs);
      established |= nowUs - cutOffSinceUs >= NEW_WITHOUT_SEAT_US;
    }
    established |= standing == Standing.SEATED;
  }

  /** The viewer has pressed play here, which makes this the newest player. */
  public void resumed() {
    established = false;
    cutOffSinceUs = Long.MAX_VALUE;
  }

  /** Its site has taken another player instead, which may be paused too. */
  void displaced() {
    displaced = true;
  }

  /** It has a site again, or the viewer wants another picture. */
  public void wantsSite() {
    displaced = false;
  }

  /** Whether it may leave the sites to the other player. Two would else take turns for ever. */
  boolean isDisplaced() {
    return displaced;
  }
}
