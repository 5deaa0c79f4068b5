package com.lumendome.packager.container;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One line of ffprobe's list of a file's packets.
 *
 * @param type {@code video} or the like
 * @param shownS when it is shown or heard
 * @param decodedS when it is decoded, which rises through a file even if frames are reordered
 * @param seconds its length, or 0 if ffprobe does not know
 */
record Packet(String type, int stream, double shownS, double decodedS, double seconds) {
  /** The options that make ffprobe print what {@link #parse} takes. */
  static final String LISTING =
      "-show_entries packet=codec_type,stream_index,pts_time,dts_time,duration_time,flags -of csv=p=0";

  private static final String TIME = ",(?:N/A|(-?[0-9]{1,12}\\.[0-9]{1,9}))";

  /** It passes over a packet with the flag D, which an edit list has cut out. */
  private static final Pattern LINE =
      Pattern.compile("([a-z]+),([0-9]{1,9})" + TIME.repeat(3) + ",.[^D]");

  /** Empty for any other line, and for a packet that has no time. */
  static Optional<Packet> parse(String line) {
    Matcher fields = LINE.matcher(line);
    if (!fields.lookingAt() || (fields.group(3) == null && fields.group(4) == null)) {
      return Optional.empty();
    }
    return Optional.of(
        new Packet(
            fields.group(1),
            Integer.parseInt(fields.group(2)),
            Double.parseDouble(Objects.requireNonNullElse(fields.group(3), fields.group(4))),
            Double.parseDouble(Objects.requireNonNullElse(fields.group(4), fields.group(3))),
            Double.parseDouble(Objects.requireNonNullElse(fields.group(5), "0"))));
  }
}
