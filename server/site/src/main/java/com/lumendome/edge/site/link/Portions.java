package com.lumendome.edge.site.link;

import java.util.Arrays;

/** Divides a tick's bytes among shards. */
public final class Portions {
  /** Less might not hold a segment's head, which cannot be cut. */
  private static final long LEAST_BYTES = 1_500;

  private Portions() {}

  /** The parts add up to exactly {@code bytes}. The heaviest gets what is too small to be one. */
  public static long[] of(long bytes, double[] weights) {
    double sum = Arrays.stream(weights).sum();
    long[] parts = new long[weights.length];
    long left = bytes;
    int heaviest = 0;
    for (int i = 0; i < parts.length; i++) {
      double share = sum > 0 ? weights[i] / sum : 1.0 / parts.length;
      long part = Math.min(left, (long) (bytes * share));
      parts[i] = part < LEAST_BYTES ? 0 : part;
      left -= parts[i];
      heaviest = weights[i] > weights[heaviest] ? i : heaviest;
    }
    parts[heaviest] += left;
    return parts;
  }
}
