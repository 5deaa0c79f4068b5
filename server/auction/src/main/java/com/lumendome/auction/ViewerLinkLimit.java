package com.lumendome.auction;

import com.lumendome.media.Grid;

/** What a viewer's own link allows, whatever the site could send. All rates are bytes a second. */
final class ViewerLinkLimit {
  /** The rim of a view may come this late, since the middle is sent first. */
  private static final long LATE_US = 50_000;

  /** Tiles of the segment on screen may take this part of what is left of it. */
  private static final double ON_SCREEN_SHARE = 0.35;

  /** With the lot's margin, this is room for the next bid to ask for more. */
  private static final long SPARE_US = 50_000;

  private ViewerLinkLimit() {}

  /**
   * The lowest price at which a lot's curve fits the link in time. The segment on screen and the
   * next share the time until that one starts, at one price, so a turn spoils neither for the
   * other.
   *
   * @param leadUs until the lot's segment starts, which is negative once it has
   */
  static int timelyStep(Lot lot, Curve curve, double rate, long leadUs) {
    boolean onScreen = leadUs <= 0;
    long leftUs = onScreen ? leadUs + Grid.SEGMENT_US : leadUs;
    double bytes = rate * (leftUs + LATE_US) / 1e6;
    int step = curve.lowestStepWithin(onScreen ? ON_SCREEN_SHARE * rate * leftUs / 1e6 : bytes);
    Lot other = lot.book.lotOf(lot.segment + (onScreen ? 1 : -1));
    if (other == null || leadUs >= Grid.SEGMENT_US) {
      return step;
    }
    for (int entry = 0; entry < other.curveLength; entry++) {
      int from = Curve.step(other.curve[entry]) - other.lift;
      if (from < step || curve.bytesAt(from + 1) > bytes) {
        break;
      }
      bytes -= Curve.bytes(other.curve[entry]);
      if (curve.bytesAt(from) > bytes) {
        return from + 1;
      }
    }
    return Math.max(step, curve.lowestStepWithin(bytes));
  }

  /** Whether a lot should wait for a fresher bid, because an early start would buy it no more. */
  static boolean canWait(int reserveStep, int price, long slackUs) {
    return reserveStep > price && slackUs > SPARE_US;
  }
}
