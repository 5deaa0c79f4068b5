package com.lumendome.webcore;

import com.lumendome.player.Player;

/**
 * When the page's first picture is due. A page that is held up reads nothing from its site, so that
 * time is added. It still shows in the start-up time, and is no stall that a site is blamed for.
 */
final class WebStart {
  /** Time for the first tiles to arrive, at the start and after a seek. */
  static final long LEAD_US = 600_000;

  /** The same with the search for a home before it. */
  private static final long LONGEST_LEAD_US = 1_000_000;

  /** The page calls every 20 ms, and what a gap has beyond this is a hold-up. */
  private static final long USUAL_GAP_US = 40_000;

  private long dueAtUs;
  private long heldUpUs;
  private long toldAtUs;
  private long calledAtUs;
  private boolean hasPicture;

  WebStart(long nowUs) {
    calledAtUs = nowUs;
    dueAtUs = nowUs + LONGEST_LEAD_US;
    toldAtUs = dueAtUs;
  }

  long atUs() {
    return dueAtUs + (hasPicture ? 0 : heldUpUs);
  }

  void homeFound() {
    dueAtUs = Math.min(dueAtUs, calledAtUs - heldUpUs + LEAD_US);
  }

  /** There is no more reason to wait longer. */
  void pictureCame() {
    hasPicture = true;
  }

  /** Comes before each call of the player. */
  void follow(Player player, long nowUs) {
    heldUpUs += Math.max(0, nowUs - calledAtUs - USUAL_GAP_US);
    calledAtUs = nowUs;
    if (atUs() != toldAtUs) {
      player.shiftStart(atUs() - toldAtUs, nowUs);
      toldAtUs = atUs();
    }
  }
}
