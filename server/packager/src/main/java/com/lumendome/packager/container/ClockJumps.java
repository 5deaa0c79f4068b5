package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the jumps of a transport stream's clock from dropouts. ffmpeg closes any gap over one
 * limit, and any step back, by moving the whole file. So the limit must lie above each gap that
 * only one stream has, or picture and sound fall out of step. It must lie below each step back:
 * packets from both sides of one come mixed, and ffmpeg would close it more than once. And it must
 * lie above the {@link Interleaving#firstLeadS lead} with which the streams begin.
 *
 * @param limitSeconds a longer gap is a jump, and takes no time
 * @param longestFrameSeconds until the next frame is decoded, once the jumps are closed
 * @param any whether ffmpeg will move the file at all
 * @param soundGoesOn whether more of it follows the last frame than one wrong timestamp can date
 */
public record ClockJumps(
    double limitSeconds,
    double longestFrameSeconds,
    boolean any,
    boolean soundGoesOn,
    StreamClock picture) {
  /** ffmpeg's own limit. */
  private static final double USUAL_LIMIT_S = 10;

  /**
   * The shortest steps back of one stream that the limit should lie below, and that it must. It
   * must also lie below any that ffmpeg would close twice.
   */
  private static final List<Double> NOTICED_STEPS_S = List.of(0.9, 3.0);

  /** Times that differ by less are taken for one, unless the clock's steps are nearly as short. */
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

  /** Refuses a file that no limit suits. */
  static ClockJumps of(Interleaving packets) {
    double belowJoinsS = Math.nextDown(packets.leastMixedStepS());
    return NOTICED_STEPS_S.stream()
        .map(noticedS -> Math.min(noticedS, belowJoinsS))
        .flatMap(noticedS -> of(packets, noticedS).stream())
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "its clock jumps, as when recordings are joined, and its picture and sound cannot be put"
                        + " in step across the jump; export each part alone, and join those"));
  }

  private static Optional<ClockJumps> of(Interleaving packets, double noticedS) {
    double[] picture = packets.picture();
    double[] sound = packets.sound();
    StreamClock pictureClock = StreamClock.of(picture, noticedS);
    StreamClock soundClock =
        StreamClock.of(sound, noticedS)
            .alongside(pictureClock, packets.framesBefore())
            .orElse(null);
    if (soundClock == null) {
      return Optional.empty();
    }
    double[] frames = Arrays.stream(pictureClock.apart(picture)).sorted().toArray();
    double[] samples = Arrays.stream(soundClock.apart(sound)).sorted().toArray();
    double stepS = Math.min(pictureClock.leastStepS(), soundClock.leastStepS());
    double margin = Math.min(MARGIN_S, stepS / 4);
    double least = Math.min(USUAL_LIMIT_S, stepS - margin);
    List<Gap> gaps =
        Stream.concat(gaps(frames, samples, least - margin), gaps(samples, frames, least - margin))
            .sorted(Comparator.comparingDouble(Gap::sharedSeconds))
            .toList();
    double limit = aboveDropouts(gaps, least, margin);
    boolean partsThemAtOnce =
        limit < USUAL_LIMIT_S
            && sound.length > 0
            && soundClock.shifts()[0] == 0
            && packets.firstLeadS() >= limit;
    if (limit > stepS - margin
        || partsThemAtOnce
        || gaps.stream().anyMatch(it -> it.sharedSeconds > LONGEST_HELD_S && it.seconds < limit)) {
      return Optional.empty();
    }
    return Optional.of(
        new ClockJumps(
            limit,
            steps(frames).filter(seconds -> seconds <= limit).max().orElse(0),
            DoubleStream.concat(steps(picture), steps(sound)).anyMatch(it -> it < 0 || it > limit),
            secondsAfter(frames, samples) > MARGIN_S,
            pictureClock));
  }

  /**
   * A filter and a comma. They drop a frame whose time of showing an error has put far ahead, since
   * all frames until then would be lost behind it.
   */
  public String dropStrays() {
    return String.format(
        Locale.ROOT, "select='not(gt(t-prev_t,%.3f))',", longestFrameSeconds + MARGIN_S);
  }

  private static double aboveDropouts(List<Gap> leastSharedFirst, double least, double margin) {
    double limit = least;
    for (Gap gap : leastSharedFirst) {
      // What is left of a gap once the shared part is closed is a dropout.
      limit = Math.max(limit, gap.seconds - (gap.mixes ? 0 : gap.sharedSeconds) + margin);
    }
    for (Gap gap : leastSharedFirst) {
      if (gap.sharedSeconds < limit + margin) {
        limit = Math.max(limit, gap.seconds + margin);
      }
    }
    return limit;
  }

  /** Without its gaps. */
  private static double secondsAfter(double[] frames, double[] samples) {
    double lastFrame = Arrays.stream(frames).max().orElse(0);
    double[] later = Arrays.stream(samples).filter(time -> time > lastFrame).toArray();
    return steps(later).filter(seconds -> seconds < MARGIN_S).sum();
  }

  private static DoubleStream steps(double[] times) {
    return IntStream.range(1, times.length).mapToDouble(i -> times[i] - times[i - 1]);
  }

  private static Stream<Gap> gaps(double[] times, double[] others, double leastSeconds) {
    return IntStream.range(1, times.length)
        .filter(i -> times[i] - times[i - 1] > leastSeconds)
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
