package com.lumendome.packager;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Tells the jumps of a transport stream's clock from dropouts. */
final class TransportStream {
  static final String CONTAINER = "mpegts";

  /** ffmpeg's own limit. */
  private static final double LEAST_JUMP_S = 10;

  private TransportStream() {}

  /**
   * The gap from which on the clock is taken to have jumped. It is longer than any dropout of the
   * picture or the sound alone, since closing one of those would put them out of step.
   *
   * @param picture the times of its packets, sorted, as are those of {@code sound}
   */
  static double jumpSeconds(double[] picture, double[] sound) {
    return DoubleStream.concat(dropouts(picture, sound), dropouts(sound, picture))
        .map(dropout -> Math.ceil(dropout + 1))
        .reduce(LEAST_JUMP_S, Math::max);
  }

  private static DoubleStream dropouts(double[] times, double[] others) {
    return IntStream.range(1, times.length)
        .filter(i -> times[i] - times[i - 1] > LEAST_JUMP_S - 1)
        .filter(i -> goesOn(others, times[i - 1], times[i]))
        .mapToDouble(i -> times[i] - times[i - 1]);
  }

  private static boolean goesOn(double[] times, double from, double until) {
    int found = Arrays.binarySearch(times, from);
    double reached = from;
    for (int i = found < 0 ? -found - 1 : found; i < times.length && reached < until; i++) {
      if (times[i] - reached > LEAST_JUMP_S / 2) {
        break;
      }
      reached = times[i];
    }
    return until - reached < LEAST_JUMP_S / 2;
  }
}
