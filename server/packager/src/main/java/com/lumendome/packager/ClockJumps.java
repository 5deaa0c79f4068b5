package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the jumps of a transport stream's clock from dropouts. ffmpeg closes any gap over one
 * limit, and any step back, by moving the whole file. So the limit must lie above each gap that
 * only one stream has, or picture and sound fall out of step. It must lie below each step back:
 * packets from both sides of one come mixed, and ffmpeg would close it more than once.
 *
 * @param limitSeconds a longer gap is a jump, and takes no time
 * @param longestFrameSeconds until the next frame is decoded, once the jumps are closed
 */
record ClockJumps(double limitSeconds, double longestFrameSeconds) {
  /** ffmpeg's own limit. */
  private static final double USUAL_LIMIT_S = 10;

  /** Times that differ by less are taken for one. */
  private static final double MARGIN_S = 1;

  /** At a jump that is closed, this much of one stream may play with the other's wrong part. */
  private static final double MOST_MIXED_S = 5;

  /** A longer stretch with neither picture nor sound is no part of a concert. */
  private static final double LONGEST_HELD_S = 60;

  /**
   * A gap in one stream, and the longest part of it in which the other has nothing either.
   *
   * @param mixes whether the stream both stops and returns long before the other
   */
  private record Gap(double seconds, double sharedSeconds, boolean mixes) {}

  /**
   * Refuses a file that no limit suits.
   *
   * @param picture the times at which its packets are decoded, in the file's order, as are those of
   *     {@code sound}
   */
  static ClockJumps of(double[] picture, double[] sound) {
    StreamClock pictureClock = StreamClock.of(picture);
    StreamClock soundClock = StreamClock.of(sound);
    double[] frames = Arrays.stream(pictureClock.apart(picture)).sorted().toArray();
    double[] samples = Arrays.stream(soundClock.apart(sound)).sorted().toArray();
    double most = Math.floor(Math.min(pictureClock.leastStepS(), soundClock.leastStepS()));
    double least = Math.min(USUAL_LIMIT_S, most - MARGIN_S);
    List<Gap> gaps =
        Stream.concat(gaps(frames, samples, least), gaps(samples, frames, least))
            .sorted(Comparator.comparingDouble(Gap::sharedSeconds))
            .toList();
    double limit = aboveDropouts(gaps, least);
    if (limit > most - MARGIN_S
        || (sound.length > 0 && soundClock.recordings() != pictureClock.recordings())
        || gaps.stream().anyMatch(it -> it.sharedSeconds > LONGEST_HELD_S && it.seconds < limit)) {
      throw new BadInputException(
          "its clock jumps, as when recordings are joined, and a dropout keeps its picture and"
              + " sound from being put in step; export each part alone, and join those");
    }
    double longest =
        IntStream.range(1, frames.length)
            .mapToDouble(i -> frames[i] - frames[i - 1])
            .filter(seconds -> seconds <= limit)
            .max()
            .orElse(0);
    return new ClockJumps(limit, longest);
  }

  /**
   * A filter and a comma. They drop a frame whose time of showing an error has put far ahead, since
   * all frames until then would be lost behind it.
   */
  String dropStrays() {
    return String.format(
        Locale.ROOT, "select='not(gt(t-prev_t,%.3f))',", longestFrameSeconds + MARGIN_S);
  }

  private static double aboveDropouts(List<Gap> leastSharedFirst, double least) {
    double limit = least;
    for (Gap gap : leastSharedFirst) {
      // What is left of a gap once the shared part is closed is a dropout.
      limit = above(limit, gap.mixes ? gap.seconds : gap.seconds - gap.sharedSeconds);
    }
    for (Gap gap : leastSharedFirst) {
      if (gap.sharedSeconds < limit + MARGIN_S) {
        limit = above(limit, gap.seconds);
      }
    }
    return limit;
  }

  private static double above(double limit, double dropoutSeconds) {
    return Math.max(limit, Math.ceil(dropoutSeconds + MARGIN_S));
  }

  private static Stream<Gap> gaps(double[] times, double[] others, double limit) {
    return IntStream.range(1, times.length)
        .filter(i -> times[i] - times[i - 1] > limit - MARGIN_S)
        .mapToObj(i -> gap(times[i - 1], times[i], others));
  }

  /** The other stream's packets within a gap cut it into parts, of which the longest is shared. */
  private static Gap gap(double from, double until, double[] others) {
    int found = Arrays.binarySearch(others, from);
    Gap best = new Gap(until - from, 0, false);
    double start = from;
    for (int next = found < 0 ? -found - 1 : found; start < until; next++) {
      double end = next < others.length ? others[next] : Double.POSITIVE_INFINITY;
      double shared = Math.min(end, until) - start;
      if (shared > best.sharedSeconds) {
        best = new Gap(until - from, shared, Math.min(start - from, end - until) > MOST_MIXED_S);
      }
      start = end;
    }
    return best;
  }
}
