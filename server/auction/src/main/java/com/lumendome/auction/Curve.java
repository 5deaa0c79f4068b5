package com.lumendome.auction;

import java.util.Arrays;

/** The bytes that one lot would buy at each price. One curve is drawn again for every lot. */
final class Curve {
  /** The bytes of a step are worth between its price and the next. */
  private static final double HALF_STEP = Math.pow(2, 0.5 / Price.STEPS_PER_OCTAVE);

  private static final int BYTES_BITS = 24;
  private static final int MAX_BYTES = (1 << BYTES_BITS) - 1;

  /** By slot, the bytes whose highest price it is. */
  private final int[] slots = new int[PackedRung.SLOTS];

  /** By step, from the floor to one past the top: all that is bought at it. */
  private final int[] bought = new int[Price.STEPS + 1];

  private int topSlot;

  /** The slot of step 0, once the lot is boosted. */
  private int zero;

  private int floor;
  private int top;

  /** The step of an entry in {@link Lot#curve}. */
  static int step(int entry) {
    return entry >>> BYTES_BITS;
  }

  static int bytes(int entry) {
    return entry & MAX_BYTES;
  }

  /** Starts again from a lot's valued wants. */
  void draw(LotDemand wants, Ladder ladder) {
    Arrays.fill(slots, 0);
    int highest = 0;
    for (int want = 0; want < wants.count(); want++) {
      long climb = wants.climb(want);
      int first = ladder.firstRung(wants.tile(want), PackedRung.held(climb));
      highest = Math.max(highest, PackedRung.slot(climb, 0));
      for (int rung = 0; rung < PackedRung.RUNGS; rung++) {
        slots[PackedRung.slot(climb, rung)] += ladder.bytes(first + rung);
      }
    }
    topSlot = highest;
  }

  /** The fall in MSE x seconds that a step buys beyond the one above it, before any boost. */
  float worthAt(int step) {
    boolean drawn = step >= 0 && PackedRung.STEP_ZERO + step < PackedRung.SLOTS;
    return drawn
        ? (float) (slots[PackedRung.STEP_ZERO + step] * Price.perByte(step) * HALF_STEP)
        : 0;
  }

  /** Raises what has been drawn by the lot's boost, and adds it up down to the lowest price. */
  void addUp(int lowestPrice, int boost) {
    floor = lowestPrice;
    zero = PackedRung.STEP_ZERO - boost;
    top = Math.max(floor - 1, topSlot - zero);
    int total = 0;
    bought[top + 1] = 0;
    for (int step = top; step >= floor; step--) {
      total += slots[zero + step];
      bought[step] = total;
    }
  }

  /** The highest price at which anything is bought. */
  int top() {
    return top;
  }

  /** All that is bought at a price, or at the floor if that is higher. */
  int bytesAt(int price) {
    return bought[Math.clamp(price, floor, top + 1)];
  }

  /** The lowest price at which the curve asks for no more than this; 0 if it never asks more. */
  int lowestStepWithin(double ceilingBytes) {
    int step = floor;
    while (step <= top && bought[step] > ceilingBytes) {
      step++;
    }
    return step == floor ? 0 : step;
  }

  /** Writes the lot's entries for the demand table, dearest first. */
  void copyTo(Lot lot) {
    // Demand that counted at a price that cannot sell it would hold that price up.
    int highest =
        Math.clamp(top + lot.lift - (lot.served ? Lot.REOPEN_STEPS : 0), 0, Price.STEPS - 1);
    int[] entries = lot.curve;
    int lift = lot.lift;
    int lowest = lot.floorStep;
    int length = 0;
    for (int step = top; step >= lowest; step--) {
      int bytes = slots[zero + step];
      entries[length] = Math.min(highest, step + lift) << BYTES_BITS | Math.min(MAX_BYTES, bytes);
      length += -bytes >>> 31;
    }
    lot.curveLength = length;
  }
}
