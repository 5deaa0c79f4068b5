package com.lumendome.packager;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells the jumps of a transport stream's clock from dropouts. */
final class TransportStream {
  static final String CONTAINER = "mpegts";

  /** ffmpeg's own limit. */
  private static final double LEAST_JUMP_S = 10;

  /** Times that differ by less are taken for one. */
  private static final double MARGIN_S = 1;

  /**
   * A gap in one stream.
   *
   * @param sharedSeconds its length in both streams, or 0 unless they come back together
   */
  private record Gap(double seconds, double sharedSeconds) {}

  private TransportStream() {}

  /**
   * The length from which on a gap is taken for a jump of the clock. ffmpeg closes such a gap by
   * moving the whole file, which puts picture and sound out of step unless both have it.
   *
   * @param picture the times of its packets, sorted, as are those of {@code sound}
   */
  static double jumpSeconds(double[] picture, double[] sound) {
    List<Gap> gaps =
        Stream.concat(gaps(picture, sound), gaps(sound, picture))
            .sorted(Comparator.comparingDouble(Gap::sharedSeconds))
            .toList();
    double limit = LEAST_JUMP_S;
    for (Gap gap : gaps) {
      if (gap.sharedSeconds() < limit + MARGIN_S) {
        limit = Math.max(limit, Math.ceil(gap.seconds() + MARGIN_S));
      }
    }
    return limit;
  }

  private static Stream<Gap> gaps(double[] times, double[] others) {
    return IntStream.range(1, times.length)
        .filter(i -> times[i] - times[i - 1] > LEAST_JUMP_S - MARGIN_S)
        .mapToObj(i -> new Gap(times[i] - times[i - 1], shared(times[i - 1], times[i], others)));
  }

  private static double shared(double from, double until, double[] others) {
    int found = Arrays.binarySearch(others, until - MARGIN_S);
    int next = found < 0 ? -found - 1 : found;
    // A stream that has not begun, or has ended, cannot get out of step.
    double otherFrom = next == 0 ? from : others[next - 1];
    if (next == 0 || next == others.length) {
      return until - Math.max(from, otherFrom);
    }
    boolean alike =
        others[next] < until + MARGIN_S && Math.abs(otherFrom - from) < LEAST_JUMP_S / 2;
    return alike ? Math.min(until - from, others[next] - otherFrom) : 0;
  }
}
