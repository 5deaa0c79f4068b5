package com.lumendome.packager.encode;

import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * What the x264 encoders of one run have logged of their frames. An encoder has each picture as a
 * decoder will, so its word spares decoding the stream again, and gives the same figures.
 */
final class X264Report {
  /** An encoder's line for a frame, or the sum with which it closes. */
  private static final Pattern LINE =
      Pattern.compile(
          "\\[libx264 @ (\\w+)] (?:frame=.* size=([0-9]{1,9}) bytes PSNR Y: ?([0-9]{1,3}\\.[0-9]{2})|PSNR Mean)");

  /** What it says of a frame with no error. */
  private static final double EXACT_DB = 100;

  /** By output, since ffmpeg closes them in order. */
  private final List<List<MatchResult>> outputs = new ArrayList<>();

  X264Report(String log) {
    Map<String, List<MatchResult>> byEncoder = new HashMap<>();
    for (MatchResult line : LINE.matcher(log).results().toList()) {
      List<MatchResult> frames = byEncoder.computeIfAbsent(line.group(1), _ -> new ArrayList<>());
      if (line.group(2) == null) {
        outputs.add(frames);
      } else {
        frames.add(line);
      }
    }
  }

  /**
   * Has an output of x264's report its errors. Without a file to write its pictures to, it leaves
   * those unfinished that no other refers to, and reports up to 0.2 dB too little.
   */
  static String askedOf(String output, String scratchFile) {
    return output.replace(
        "-x264-params ", "-flags +psnr -x264-params dump-yuv=" + scratchFile + ":");
  }

  /**
   * Each frame's mean squared luma error, in decoding order. It is empty unless the frames add up
   * to the stream: another codec has no report, and the threads of ffmpeg 7 can garble a line.
   */
  Optional<double[]> errors(int output, long streamBytes) {
    List<MatchResult> frames = output < outputs.size() ? outputs.get(output) : List.of();
    return frames.stream().mapToLong(it -> Long.parseLong(it.group(2))).sum() != streamBytes
        ? Optional.empty()
        : Optional.of(
            frames.stream()
                .mapToDouble(it -> Double.parseDouble(it.group(3)))
                .map(db -> db == EXACT_DB ? 0 : Grid.mse(db))
                .toArray());
  }
}
