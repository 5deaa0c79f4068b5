package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoFormat;
import java.util.Arrays;
import java.util.HashMap;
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
 * @param pictureSeconds from the first frame to the end of the last
 */
record PacketTimes(int frameRate, double pictureSeconds, Map<Integer, Extent> streams) {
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
      "-show_entries packet=stream_index,pts_time,dts_time,duration_time,flags -of csv=p=0";

  private static final String TIME = ",(?:N/A|(-?[0-9]{1,12}\\.[0-9]{1,9}))";

  /** It passes over a packet with the flag D, which an edit list has cut out. */
  private static final Pattern PACKET = Pattern.compile("([0-9]{1,9})" + TIME.repeat(3) + ",.[^D]");

  /** For a video of one frame. */
  private static final double DEFAULT_INTERVAL_S = 1 / 25.0;

  /** ffmpeg closes a longer gap in a transport stream. */
  private static final double TS_JUMP_S = 10;

  static PacketTimes read(Stream<String> listing, int pictureStream, boolean transportStream) {
    DoubleStream.Builder frames = DoubleStream.builder();
    Map<Integer, Extent> streams = new HashMap<>();
    for (var lines = listing.iterator(); lines.hasNext(); ) {
      Matcher packet = PACKET.matcher(lines.next());
      if (packet.lookingAt() && (packet.group(2) != null || packet.group(3) != null)) {
        double time = Double.parseDouble(packet.group(packet.group(2) != null ? 2 : 3));
        double length = packet.group(4) == null ? 0 : Double.parseDouble(packet.group(4));
        int stream = Integer.parseInt(packet.group(1));
        streams.merge(stream, new Extent(time + length, length), Extent::plus);
        if (stream == pictureStream) {
          frames.add(time);
        }
      }
    }
    double[] times = frames.build().sorted().toArray();
    if (times.length == 0) {
      throw new BadInputException("it has no frames");
    }
    double[] intervals =
        IntStream.range(1, times.length)
            .mapToDouble(i -> times[i] - times[i - 1])
            .filter(interval -> interval > 0 && !(transportStream && interval > TS_JUMP_S))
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
        Arrays.stream(intervals).sum() + usual,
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
