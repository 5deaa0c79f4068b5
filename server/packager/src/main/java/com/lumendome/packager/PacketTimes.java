package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoFormat;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a file's timestamps say, since its header may give no rate or length, or a wrong one.
 *
 * @param frameRate the show's: the usual rate, rounded, and divided until it is within the limit
 * @param divisor how many of the file's frames go to one of the show's
 * @param pictureSeconds from the first frame to the end of the last
 * @param jumpSeconds a longer gap is a jump of the file's clock, and takes no time
 * @param reordered whether any frame is stored before one that it follows
 * @param handedOver see {@link Handovers}
 */
record PacketTimes(
    int frameRate,
    int divisor,
    double pictureSeconds,
    double jumpSeconds,
    boolean reordered,
    boolean handedOver,
    Map<Integer, Extent> streams) {
  /**
   * What a file holds of one stream.
   *
   * @param heldSeconds the sum of its packets' lengths
   */
  record Extent(double endSeconds, double heldSeconds) {
    Extent plus(Extent other) {
      return new Extent(Math.max(endSeconds, other.endSeconds), heldSeconds + other.heldSeconds);
    }
  }

  /** The options that make ffprobe print what {@link #read} takes. */
  static final String LISTING =
      "-show_entries packet=codec_type,stream_index,pts_time,dts_time,duration_time,flags -of csv=p=0";

  private static final String TIME = ",(?:N/A|(-?[0-9]{1,12}\\.[0-9]{1,9}))";

  /** It passes over a packet with the flag D, which an edit list has cut out. */
  private static final Pattern PACKET =
      Pattern.compile("([a-z]+),([0-9]{1,9})" + TIME.repeat(3) + ",.[^D]");

  /** For a video of one frame. */
  private static final double DEFAULT_INTERVAL_S = 1 / 25.0;

  static PacketTimes read(
      Stream<String> listing, int pictureStream, List<Integer> sound, boolean transportStream) {
    DoubleStream.Builder frames = DoubleStream.builder();
    DoubleStream.Builder samples = DoubleStream.builder();
    Handovers handovers = new Handovers();
    Map<Integer, Extent> streams = new HashMap<>();
    for (var lines = listing.iterator(); lines.hasNext(); ) {
      Matcher packet = PACKET.matcher(lines.next());
      if (packet.lookingAt() && (packet.group(3) != null || packet.group(4) != null)) {
        double time = Double.parseDouble(packet.group(packet.group(3) != null ? 3 : 4));
        double length = packet.group(5) == null ? 0 : Double.parseDouble(packet.group(5));
        int stream = Integer.parseInt(packet.group(2));
        streams.merge(stream, new Extent(time + length, length), Extent::plus);
        if (stream == pictureStream) {
          frames.add(time);
          handovers.used(packet.group(1));
        } else if (sound.contains(stream)) {
          samples.add(time);
          handovers.used(packet.group(1));
        } else {
          handovers.other(packet.group(1), stream, length);
        }
      }
    }
    double[] stored = frames.build().toArray();
    double[] times = Arrays.stream(stored).sorted().toArray();
    if (times.length == 0) {
      throw new BadInputException("it has no frames");
    }
    double jumpSeconds =
        transportStream
            ? TransportStream.jumpSeconds(times, samples.build().sorted().toArray())
            : Double.POSITIVE_INFINITY;
    double[] intervals =
        IntStream.range(1, times.length)
            .mapToDouble(i -> times[i] - times[i - 1])
            .filter(interval -> interval > 0 && interval <= jumpSeconds)
            .sorted()
            .toArray();
    // The median ignores dropped frames, and the mean around it undoes rounding to milliseconds.
    double median = intervals.length == 0 ? 0 : intervals[intervals.length / 2];
    double usual =
        Arrays.stream(intervals)
            .filter(interval -> Math.abs(interval / median - 1) < 0.3)
            .average()
            .orElse(DEFAULT_INTERVAL_S);
    double rate = 1 / usual;
    // The margin keeps 60.2 frames a second from being halved.
    double divisor = Math.ceil(rate / (VideoFormat.MAX_FRAME_RATE * 1.05));
    return new PacketTimes(
        Math.clamp(Math.round(rate / divisor), 1, VideoFormat.MAX_FRAME_RATE),
        (int) divisor,
        Arrays.stream(intervals).sum() + usual,
        jumpSeconds,
        !Arrays.equals(stored, times),
        transportStream && handovers.any(),
        streams);
  }

  Extent extent(int stream) {
    return streams.getOrDefault(stream, new Extent(0, 0));
  }

  /** About how many segments the show will have. */
  long segments() {
    return Math.max(1, Math.ceilDiv(Math.round(pictureSeconds * frameRate), frameRate));
  }
}
