package com.lumendome.protocol;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;

/**
 * Each tile's expected share of the view over a span of media time.
 *
 * @param weights a byte for each tile: 0 if it is not wanted, otherwise the share {@code 2^((weight
 *     - 255) / 16)}
 */
public record Window(int startMs, int lengthMs, byte[] weights) {
  public static final int MAX_LENGTH_MS = 1_000;

  private static final int STEPS_PER_OCTAVE = 16;
  private static final float[] SHARES = new float[256];

  /** A float's exponent gives its octave, and this many more of its bits the step within it. */
  private static final int FRACTION_BITS = 10;

  private static final int FLOAT_FRACTION_BITS = 23;

  private static final byte[] STEPS = new byte[1 << FRACTION_BITS];

  static {
    for (int fraction = 0; fraction < STEPS.length; fraction++) {
      double octaves = Math.log1p((fraction + 0.5) / STEPS.length) / Math.log(2);
      STEPS[fraction] = (byte) Math.round(octaves * STEPS_PER_OCTAVE);
    }
    for (int weight = 1; weight < SHARES.length; weight++) {
      SHARES[weight] = (float) Math.pow(2, (weight - 255.0) / STEPS_PER_OCTAVE);
    }
  }

  public Window {
    if (startMs < 0 || startMs > Playhead.MAX_POSITION_MS) {
      throw new BadInputException("a bid window cannot start at " + startMs + " ms");
    }
    if (lengthMs < 1 || lengthMs > MAX_LENGTH_MS || weights.length != Grid.TILES) {
      throw new BadInputException(
          "a bid window lasts 1 to 1000 ms and weighs 72 tiles, not "
              + lengthMs
              + " ms and "
              + weights.length);
    }
  }

  /** A window of 72 shares, each from 0 to 1. */
  public static Window of(int startMs, int lengthMs, float[] shares) {
    if (shares.length < Grid.TILES) {
      throw new BadInputException("a bid window has 72 shares, not " + shares.length);
    }
    byte[] weights = new byte[Grid.TILES];
    for (int tile = 0; tile < weights.length; tile++) {
      // Rounding may leave a share a little under 0.
      if (!(shares[tile] > -SHARES[1] && shares[tile] <= Float.MAX_VALUE)) {
        throw new BadInputException("tile " + tile + " cannot have a share of " + shares[tile]);
      }
      if (shares[tile] >= SHARES[1]) {
        int bits = Float.floatToRawIntBits(shares[tile]) >> (FLOAT_FRACTION_BITS - FRACTION_BITS);
        int octaves = (bits >> FRACTION_BITS) - Float.MAX_EXPONENT;
        int steps = octaves * STEPS_PER_OCTAVE + STEPS[bits & (STEPS.length - 1)];
        weights[tile] = (byte) Math.min(255 + steps, 255);
      }
    }
    return new Window(startMs, lengthMs, weights);
  }

  public float share(int tile) {
    return SHARES[weights[tile] & 0xff];
  }

  public float totalShare() {
    float total = 0;
    for (int tile = 0; tile < Grid.TILES; tile++) {
      total += share(tile);
    }
    return total;
  }

  public int endMs() {
    return startMs + lengthMs;
  }
}
