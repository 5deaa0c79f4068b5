package com.lumendome.transport.pacing;

import static com.lumendome.transport.pacing.SourceLoad.ELASTICITY;
import static com.lumendome.transport.pacing.SourceLoad.LEAST_PRICE;

import java.util.Arrays;

/**
 * The price at which all sites together buy as many sharp tiles as a link has room for beside the
 * base layers. Each request says at what price it was bought, so one second's requests show the
 * whole demand, however late each site has heard of the price.
 */
final class SendPrice {

  /** Even a full site's crowd buys next to nothing at this, and a higher one takes long to fall. */
  private static final double MOST_PRICE = 1e5;

  /**
   * Of the link. The guess at the demand errs high, and a short queue keeps the link from idling.
   */
  private static final double SOLD_SHARE = 1.08;

  /** Of the link, so that the price stays finite while base layers fill it. */
  private static final double LEAST_SHARE = 0.02;

  // A showing fetches once a second, so a sum over just that long is steady.
  private static final int SLOTS = 20;
  private static final long SLOT_US = 1_000_000 / SLOTS;

  /** A price that has deterred everybody hides the demand, so that falls only over 1.7 s. */
  private static final double FADING_A_SLOT = 0.03;

  /** Tiles are bought further ahead than this, so a shorter queue counts only if it stands. */
  private static final double HARMLESS_QUEUE_S = 0.2;

  /** The price is set to work a queue off in about this time. */
  private static final double DRAINING_S = 0.5;

  private final double[] baseBytes = new double[SLOTS];

  /** What would have been bought at a price of 1. */
  private final double[] demandBytes = new double[SLOTS];

  private final long[] waitingBytes = new long[SLOTS];

  private double demandBytesPerSecond;
  private long slot = Long.MIN_VALUE / 2;

  void asked(Urgency urgency, long bytes, long nowUs) {
    int at = turnTo(nowUs);
    switch (urgency.kind()) {
      case BASE_DUE, BASE_AHEAD -> baseBytes[at] += (double) bytes;
      case SHARP ->
          demandBytes[at] += bytes * Math.pow(Math.max(LEAST_PRICE, urgency.price()), ELASTICITY);
      case BACKGROUND -> {}
    }
  }

  /** Takes what waits now. */
  void waits(long bytes, long nowUs) {
    waitingBytes[turnTo(nowUs)] = bytes;
  }

  float price(double bytesPerSecond, long nowUs) {
    int latest = turnTo(nowUs);
    double queueS =
        Math.max(
            Arrays.stream(waitingBytes).min().orElse(0) / bytesPerSecond,
            waitingBytes[latest] / bytesPerSecond - HARMLESS_QUEUE_S);
    double supply =
        Math.max(
            LEAST_SHARE * bytesPerSecond,
            SOLD_SHARE
                * (bytesPerSecond - Arrays.stream(baseBytes).sum())
                * Math.exp(-queueS / DRAINING_S));
    double demand = Math.max(demandBytesPerSecond, Arrays.stream(demandBytes).sum());
    double price = Math.pow(demand / supply, 1 / ELASTICITY);
    return price > LEAST_PRICE ? (float) Math.min(price, MOST_PRICE) : 0;
  }

  private int turnTo(long nowUs) {
    long latest = Math.floorDiv(nowUs, SLOT_US);
    if (latest > slot) {
      double demand = Arrays.stream(demandBytes).sum();
      double fading = Math.min(1, FADING_A_SLOT * (double) (latest - slot));
      demandBytesPerSecond = demand + Math.max(0, demandBytesPerSecond - demand) * (1 - fading);
      for (long next = Math.max(slot, latest - SLOTS) + 1; next <= latest; next++) {
        baseBytes[Math.floorMod(next, SLOTS)] = 0;
        waitingBytes[Math.floorMod(next, SLOTS)] = 0;
        demandBytes[Math.floorMod(next, SLOTS)] = 0;
      }
      slot = latest;
    }
    return Math.floorMod(slot, SLOTS);
  }
}
