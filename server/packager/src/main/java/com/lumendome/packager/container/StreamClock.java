package com.lumendome.packager.container;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The clock of one stream in a transport stream. It goes back where recordings are joined, and an
 * error in reception can put one timestamp anywhere.
 *
 * @param shifts for each packet, what puts its recording long after the one before; NaN for a
 *     packet whose timestamp is such an error
 * @param leastStepS the shortest step back, of either kind; infinite if there is none
 */
record StreamClock(double[] shifts, int recordings, double leastStepS) {
  /** Far more than the 26.5 hours that a timestamp can count. */
  private static final double RECORDINGS_APART_S = 1e6;

  /** One timestamp may date many packets of sound. */
  private static final int MOST_STRAYS = 32;

  /** So many packets of sound, about 2 s, may be listed on the other side of a join. */
  private static final int MOST_ASTRIDE = 64;

  /** A recording's first sound may be listed this far before its first frame. */
  private static final int FRAMES_LISTED_LATE = 4;

  /**
   * @param times at which packets are decoded, in the file's order
   * @param noticedS any shorter step is passed over
   */
  static StreamClock of(double[] times, double noticedS) {
    double[] shifts = new double[times.length];
    int restarts = 0;
    double leastStepS = Double.POSITIVE_INFINITY;
    for (int i = 1; i < times.length; i++) {
      double step = times[i] - times[i - 1];
      int after = afterStrays(times, i, noticedS);
      if (after > i) {
        leastStepS = Math.min(leastStepS, Math.abs(step));
        Arrays.fill(shifts, i, after, Double.NaN);
        i = after;
      } else if (step < -noticedS) {
        leastStepS = Math.min(leastStepS, -step);
        restarts++;
      }
      shifts[i] = restarts * RECORDINGS_APART_S;
    }
    return new StreamClock(shifts, restarts + 1, leastStepS);
  }

  /** The packets' times, of any kind, with recordings set apart and errors left out. */
  double[] apart(double[] times) {
    return IntStream.range(0, times.length)
        .mapToDouble(i -> times[i] + shifts[i])
        .filter(Double::isFinite)
        .toArray();
  }

  /**
   * The sound's clock, with its recordings numbered as the picture's, of which the first and last
   * may have no sound. Empty if they do not match.
   *
   * @param frames for each packet, the picture's latest in the file
   */
  Optional<StreamClock> alongside(StreamClock picture, int[] frames) {
    if (shifts.length == 0 || recordings == picture.recordings) {
      return Optional.of(this);
    }
    double[] behind =
        IntStream.range(0, shifts.length)
            .filter(i -> frames[i] >= 0)
            .mapToDouble(i -> picture.shifts[frames[i]] - shifts[i])
            .filter(Double::isFinite)
            .sorted()
            .toArray();
    double usual = behind.length == 0 ? 0 : behind[behind.length / 2];
    long others = Arrays.stream(behind).filter(it -> it != usual).count();
    int firstFrame = Math.min(frames[0] + FRAMES_LISTED_LATE, picture.shifts.length - 1);
    boolean beginsEarlier = firstFrame >= 0 && picture.shifts[firstFrame] < usual;
    return beginsEarlier
            || recordings > picture.recordings
            || others > (long) MOST_ASTRIDE * recordings
        ? Optional.empty()
        : Optional.of(
            new StreamClock(
                Arrays.stream(shifts).map(it -> it + usual).toArray(), recordings, leastStepS));
  }

  /**
   * If the clock leaves at this packet and soon goes on as before, where it does; or else this
   * packet.
   */
  private static int afterStrays(double[] times, int first, double noticedS) {
    double before = times[first - 1];
    if (Math.abs(times[first] - before) <= noticedS) {
      return first;
    }
    return IntStream.range(first + 1, Math.min(times.length, first + MOST_STRAYS + 1))
        .filter(i -> Math.abs(times[i] - times[i - 1]) > noticedS)
        .filter(i -> times[i] > before && times[i] - before <= noticedS)
        .findFirst()
        .orElse(first);
  }
}
