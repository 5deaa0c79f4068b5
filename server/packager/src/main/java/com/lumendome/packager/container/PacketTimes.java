package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoFormat;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a file's timestamps say, since its header may give no rate or length, or a wrong one.
 *
 * @param frameRate the show's: the usual rate, rounded, and divided until it is within the limit
 * @param divisor how many of the file's frames go to one of the show's
 * @param pictureSeconds from the first frame to the end of the last
 * @param shownS when each frame is shown, in that order
 * @param jumps of a transport stream
 * @param reordered whether any frame is stored before one that it follows
 */
public record PacketTimes(
    int frameRate,
    int divisor,
    double pictureSeconds,
    DoubleBuffer shownS,
    Optional<ClockJumps> jumps,
    boolean reordered,
    Map<Integer, Extent> streams) {
  /**
   * What a file holds of one stream.
   *
   * @param heldSeconds the sum of its packets' lengths
   */
  public record Extent(double endSeconds, double heldSeconds) {
    Extent plus(Extent other) {
      return new Extent(Math.max(endSeconds, other.endSeconds), heldSeconds + other.heldSeconds);
    }
  }

  /** For a video of one frame. */
  private static final double DEFAULT_INTERVAL_S = 1 / 25.0;

  /** For a file whose clock does not jump. */
  public static PacketTimes read(Stream<String> listing, int pictureStream) {
    DoubleStream.Builder frames = DoubleStream.builder();
    Map<Integer, Extent> streams =
        extents(
            listing,
            packet -> {
              if (packet.stream() == pictureStream) {
                frames.add(packet.shownS());
              }
            });
    return of(frames.build().toArray(), Optional.empty(), streams);
  }

  /** Also hands on each {@link Packet} of the listing. */
  static Map<Integer, Extent> extents(Stream<String> listing, Consumer<Packet> each) {
    Map<Integer, Extent> streams = new HashMap<>();
    listing
        .flatMap(line -> Packet.parse(line).stream())
        .forEachOrdered(
            each.andThen(
                it ->
                    streams.merge(
                        it.stream(),
                        new Extent(it.shownS() + it.seconds(), it.seconds()),
                        Extent::plus)));
    return streams;
  }

  /** {@code frames} are the times at which they are shown, in the file's order. */
  static PacketTimes of(double[] frames, Optional<ClockJumps> jumps, Map<Integer, Extent> streams) {
    double jumpSeconds = jumps.map(ClockJumps::limitSeconds).orElse(Double.POSITIVE_INFINITY);
    double[] times = Arrays.stream(frames).sorted().toArray();
    if (times.length == 0) {
      throw new BadInputException("it has no frames");
    }
    double[] intervals =
        IntStream.range(1, times.length)
            .mapToDouble(i -> times[i] - times[i - 1])
            .filter(interval -> interval > 0 && interval <= jumpSeconds)
            .toArray();
    double usual = usualInterval(intervals);
    double rate = 1 / usual;
    // The margin keeps 60.2 frames a second from being halved.
    double divisor = Math.ceil(rate / (VideoFormat.MAX_FRAME_RATE * 1.05));
    return new PacketTimes(
        Math.clamp(Math.round(rate / divisor), 1, VideoFormat.MAX_FRAME_RATE),
        (int) divisor,
        Arrays.stream(intervals).sum() + usual,
        DoubleBuffer.wrap(times),
        jumps,
        !Arrays.equals(frames, times),
        streams);
  }

  /** The median ignores dropped frames, and the mean around it undoes rounding to milliseconds. */
  private static double usualInterval(double[] intervals) {
    double median =
        Arrays.stream(intervals).sorted().skip(intervals.length / 2).findFirst().orElse(0);
    boolean pulldown = isPulldown(intervals);
    return Arrays.stream(intervals)
        .filter(it -> it > (pulldown ? 0.6 : 0.7) * median && it < (pulldown ? 1.6 : 1.3) * median)
        .average()
        .orElse(DEFAULT_INTERVAL_S);
  }

  /** Whether most frames last three fields and two by turns. */
  private static boolean isPulldown(double[] intervals) {
    long turns =
        IntStream.range(1, intervals.length)
            .mapToDouble(i -> intervals[i] / intervals[i - 1])
            .filter(ratio -> Math.abs(Math.max(ratio, 1 / ratio) - 1.5) < 0.15)
            .count();
    return 2 * turns > intervals.length;
  }

  public Extent extent(int stream) {
    return streams.getOrDefault(stream, new Extent(0, 0));
  }

  /** About how many segments the show will have. */
  public long segments() {
    return Math.max(1, Math.ceilDiv(Math.round(pictureSeconds * frameRate), frameRate));
  }
}
