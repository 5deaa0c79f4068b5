package com.lumendome.lab.sim.network;

import java.util.Arrays;

/**
 * The window and the pacing rate of BBR, version 1, after Cardwell et al. (ACM Queue, 2016). It
 * leaves out the probe for the round trip, which a flow with pauses skips, and the policer's model.
 * As on an edge, a connection begins unpaced in Reno's slow start, until it is {@link #restarted}.
 */
final class BbrModel {
  static final int SEGMENT_BYTES = 1_448;

  private static final int FIRST_WINDOW = 10;
  private static final int LEAST_WINDOW = 4;

  /** Room for segments that the sender's card and the receiver's acknowledgements gather. */
  private static final int SPARE_SEGMENTS = 6;

  /** Linux widens the window for acknowledgements that come in batches, by this long at most. */
  private static final long MOST_BATCH_US = 100_000;

  private static final double STARTUP_GAIN = 2.885;
  private static final double[] PROBE_GAINS = {1.25, 0.75, 1, 1, 1, 1, 1, 1};

  private enum Mode {
    RENO,
    STARTUP,
    DRAIN,
    PROBE
  }

  private final long roundTripUs;
  private final long batchUs;

  /** The best rate seen in each of the last rounds, in segments a microsecond. */
  private final double[] rates = new double[10];

  private Mode mode = Mode.RENO;
  private int round;
  private int sampledRound;
  private long roundEndsAtDelivered;
  private double rate;
  private double plateau;
  private int flatRounds;
  private int phase = 2;
  private long phaseAtUs;
  private double pacingRate = Double.POSITIVE_INFINITY;
  private int window = FIRST_WINDOW;
  private int windowBeforeLoss;
  private int mostInFlight;
  private boolean conserving;

  /**
   * What one acknowledgement shows.
   *
   * @param deliveredBefore the segments that had been delivered when the newest of these was sent
   * @param starved whether the sender then had too little to send
   */
  record Sample(
      int acked,
      long delivered,
      long deliveredBefore,
      long intervalUs,
      boolean starved,
      int inFlight) {}

  /** It is told how long the path's batches are, which Linux learns within a few rounds. */
  BbrModel(long roundTripUs, long batchUs) {
    this.batchUs = Math.min(batchUs, MOST_BATCH_US);
    this.roundTripUs = roundTripUs;
  }

  /** A new model, which has only this one's window to go by. */
  BbrModel restarted(long smoothRoundTripUs, long delivered) {
    BbrModel fresh = new BbrModel(roundTripUs, batchUs);
    fresh.mode = Mode.STARTUP;
    fresh.window = window;
    fresh.pacingRate = STARTUP_GAIN * window / smoothRoundTripUs;
    fresh.roundEndsAtDelivered = delivered;
    return fresh;
  }

  boolean paces() {
    return mode != Mode.RENO;
  }

  int window() {
    return window;
  }

  double segmentsPerUs() {
    return pacingRate;
  }

  void acknowledged(Sample sample, long nowUs) {
    if (mode == Mode.RENO) {
      // Linux lets the window grow to twice what is used.
      mostInFlight = Math.max(mostInFlight, sample.inFlight + sample.acked);
      window += !conserving && window < 2 * mostInFlight ? sample.acked : 0;
      mostInFlight = sample.inFlight == 0 ? 0 : mostInFlight;
      return;
    }
    boolean newRound = sample.deliveredBefore >= roundEndsAtDelivered;
    if (newRound) {
      round++;
      roundEndsAtDelivered = sample.delivered;
      conserving = false;
    }
    measure(sample);
    advance(sample, newRound, nowUs);
    double gain =
        switch (mode) {
          case RENO, STARTUP -> STARTUP_GAIN;
          case DRAIN -> 1 / STARTUP_GAIN;
          case PROBE -> PROBE_GAINS[phase];
        };
    pacingRate = mode == Mode.STARTUP ? Math.max(pacingRate, gain * rate) : gain * rate;
    int target =
        (int) ((mode == Mode.PROBE ? 2 : STARTUP_GAIN) * rate * roundTripUs + rate * batchUs)
            + SPARE_SEGMENTS;
    if (conserving) {
      window = Math.max(window, sample.inFlight + sample.acked);
    } else if (mode != Mode.STARTUP) {
      window = Math.max(LEAST_WINDOW, Math.min(window + sample.acked, target));
    } else if (window < target) {
      window += sample.acked;
    }
  }

  /** For a round, one segment leaves for each that arrives. */
  void enterRecovery(int inFlight, long delivered) {
    windowBeforeLoss = paces() ? window : Math.max(LEAST_WINDOW, window / 2);
    window = Math.min(inFlight + 1, paces() ? Integer.MAX_VALUE : windowBeforeLoss);
    conserving = true;
    roundEndsAtDelivered = delivered;
  }

  void timedOut(boolean recovering) {
    windowBeforeLoss = recovering ? Math.max(windowBeforeLoss, window) : window;
    window = 1;
    plateau = 0;
  }

  void recovered() {
    window = Math.max(window, windowBeforeLoss);
    conserving = false;
  }

  /** A sender that had too little to send can only show that the path is faster. */
  private void measure(Sample sample) {
    double seen = (double) (sample.delivered - sample.deliveredBefore) / sample.intervalUs;
    if (!sample.starved || seen >= rate) {
      for (int old = Math.max(sampledRound, round - rates.length) + 1; old <= round; old++) {
        rates[old % rates.length] = 0;
      }
      sampledRound = round;
      rates[round % rates.length] = Math.max(rates[round % rates.length], seen);
      rate = Arrays.stream(rates).max().orElseThrow();
    }
  }

  private void advance(Sample sample, boolean newRound, long nowUs) {
    if (mode == Mode.STARTUP && newRound && !sample.starved) {
      flatRounds = rate >= 1.25 * plateau ? 0 : flatRounds + 1;
      plateau = flatRounds == 0 ? rate : plateau;
      mode = flatRounds < 3 ? mode : Mode.DRAIN;
    }
    if (mode == Mode.DRAIN && sample.inFlight <= rate * roundTripUs + SPARE_SEGMENTS) {
      mode = Mode.PROBE;
      phaseAtUs = nowUs;
    }
    // A probe lasts until it has put more in flight than the path was thought to hold.
    boolean probing = phase == 0 && sample.inFlight < PROBE_GAINS[0] * rate * roundTripUs;
    if (mode == Mode.PROBE && nowUs - phaseAtUs > roundTripUs && !probing) {
      phase = (phase + 1) % PROBE_GAINS.length;
      phaseAtUs = nowUs;
    }
  }
}
