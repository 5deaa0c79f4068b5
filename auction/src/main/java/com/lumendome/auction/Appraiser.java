package com.lumendome.auction;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Grid;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.Window;
import java.util.Arrays;
import java.util.List;

/**
 * Turns a bid into a lot's demand curve. An upgrade is worth the time for which its tile is
 * expected in view, times the fall in distortion, times the viewer's credit and hardship factors.
 */
final class Appraiser {
  /** Shares are rounded on the wire, so an honest window may add up to a little over one. */
  private static final float MAX_WINDOW_SHARE = 1.03f;

  /** A lot is due this part of its sending time early, or it would finish late on a slow link. */
  private static final double HEAD_START = 0.75;

  /**
   * Who still wants tiles of the segment on screen has turned, and is having a bad second: 1.3x.
   */
  private static final int ON_SCREEN_STEPS = 3;

  private final DemandTable table;
  private final Lineup lineup;
  private final Hardship hardship;
  private final float[] seconds = new float[TILES];
  private final Curve curve = new Curve();
  private final int[] choices = new int[TILES];
  private int price;
  private int floor;

  Appraiser(DemandTable table, Lineup lineup, Hardship hardship) {
    this.table = table;
    this.lineup = lineup;
    this.hardship = hardship;
  }

  /** Sets the going price, and the lowest that the price can fall to while a curve is in use. */
  void quote(int goingPrice, int lowestPrice) {
    price = goingPrice;
    floor = lowestPrice;
  }

  /** Values the lot's tiles as they would be seen from media time {@code fromUs} on. */
  void weigh(Lot lot, Ladder ladder, Bid bid, long fromUs) {
    addUpWindows(bid.windows(), Math.max(lot.startUs(), fromUs), lot.startUs() + Grid.SEGMENT_US);
    lot.bid = bid;
    lot.maxLevel = bid.maxLevel();
    lot.lift = DemandTable.decay(fromUs - lot.startUs());
    float total = lot.wants.list(seconds);
    int boost = lot.book.account.boostSteps() + (lot.startUs() < fromUs ? ON_SCREEN_STEPS : 0);
    value(lot, ladder);
    float distortion = lot.wants.distortion(ladder.index(), seconds, price);
    lot.wants.keepAt(floor - boost - Hardship.MAX_STEPS);
    curve.draw(lot.wants, ladder);
    lot.boost = boost + (total > 0 ? hardship.steps(curve, price, distortion / total, total) : 0);
    post(lot, ladder, fromUs);
  }

  /** Takes off the market what has been sent of a lot since it was weighed. */
  void redraw(Lot lot, Ladder ladder, long fromUs) {
    value(lot, ladder);
    lot.wants.keepAt(floor - lot.boost);
    curve.draw(lot.wants, ladder);
    post(lot, ladder, fromUs);
  }

  /** Tells the cache what the going price would buy. */
  void announce(Lot lot) {
    int count = lot.choose(price, choices);
    Bidder bidder = lot.book.bidder;
    for (int i = 0; i < count; i++) {
      bidder.expect(lot.segment, lot.wants.tile(Wants.want(choices[i])), Wants.level(choices[i]));
    }
  }

  private static void value(Lot lot, Ladder ladder) {
    lot.wants.lookUp(ladder, lot.book.bidder, lot.segment);
    lot.wants.value(lot.maxLevel);
  }

  private void post(Lot lot, Ladder ladder, long fromUs) {
    table.remove(lot);
    curve.addUp(floor, lot.boost);
    double linkRate = lot.book.bidder.bytesPerSecond();
    double rate = Math.max(0, linkRate - ladder.baseBytes());
    long leadUs = lot.startUs() - fromUs;
    if (!lot.bought) {
      lot.reserveStep = curve.lowestStepWithin(OwnLink.steadyBytes(rate));
    }
    int timelyStep = curve.lowestStepWithin(OwnLink.timelyBytes(rate, leadUs));
    lot.floorStep = Math.max(floor, Math.max(lot.reserveStep, timelyStep));
    lot.sendingUs = (int) (curve.bytesAt(Math.max(price, lot.floorStep)) * 1e6 / linkRate);
    lot.dueAtUs = lot.startsAtUs - Math.clamp(leadUs, 0, (long) (HEAD_START * lot.sendingUs));
    if (curve.bytesAt(lot.floorStep) == 0) {
      lineup.remove(lot);
      return;
    }
    lineup.put(lot, curve.top() + lot.lift);
    if (!lot.book.stuck) {
      curve.copyTo(lot);
      table.add(lot);
    }
  }

  /** Takes a lot off the market until its next bid. */
  void close(Lot lot) {
    table.remove(lot);
    lineup.remove(lot);
  }

  private void addUpWindows(List<Window> windows, long startUs, long endUs) {
    Arrays.fill(seconds, 0);
    for (int i = 0; i < windows.size(); i++) {
      Window window = windows.get(i);
      long overlapUs =
          Math.min(endUs, window.endMs() * 1_000L) - Math.max(startUs, window.startMs() * 1_000L);
      if (overlapUs > 0) {
        float weight = overlapUs * 1e-6f;
        float total = add(window, weight);
        if (total > MAX_WINDOW_SHARE) {
          // A view is one whole, so what the shares claim beyond that is taken back.
          add(window, weight * MAX_WINDOW_SHARE / total - weight);
        }
      }
    }
  }

  /** Returns the sum of the window's shares. */
  private float add(Window window, float weight) {
    float total = 0;
    for (int tile = 0; tile < TILES; tile++) {
      float share = window.share(tile);
      seconds[tile] += weight * share;
      total += share;
    }
    return total;
  }
}
