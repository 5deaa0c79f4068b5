package com.lumendome.packager.container;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Finds what an AVI has lost. It has no timestamps, and ffmpeg passes over a damaged stretch in
 * silence, so that all later picture or sound comes early.
 *
 * <pre>
 * chunk:  name 4 | n 4, little-endian | n bytes | a byte if n is odd
 * list:   "RIFF" or "LIST" | n 4 | kind 4 | chunks. The packets are in lists of the kind "movi"
 * </pre>
 */
public final class AviFile {
  private static final double ROUNDING_S = 0.005;

  /** The header's count of compressed sound may be off by a packet or two. */
  private static final double SOUND_ROUNDING_S = 0.05;

  private static final int HEAD_BYTES = 8;
  private static final int LIST_HEAD_BYTES = 12;
  private static final Pattern NAME = Pattern.compile("[ -~]{4}");
  private static final Pattern POSITION = Pattern.compile("[0-9]{1,18}");

  private AviFile() {}

  /**
   * Whether it must be read by its index. That is not used otherwise, since the index of a
   * recording that was broken off lacks the end.
   */
  public static boolean missesFrames(Path file, JsonNode picture) throws IOException {
    PacketTimes times =
        new PacketListing(file, false)
            .read(lines -> PacketTimes.read(lines, Tracks.index(picture)))
            .value();
    return missingSeconds(picture, times) > ROUNDING_S;
  }

  /** ffprobe scales an AVI's length to the bytes that are left, but not its count of frames. */
  public static double countedSeconds(JsonNode stream) {
    String[] tick = stream.path("time_base").asString("0/1").split("/", -1);
    double frameSeconds = Double.parseDouble(tick[0]) / Double.parseDouble(tick[1]);
    double counted = stream.path("nb_frames").asDouble(0) * frameSeconds;
    // A writer that cannot go back to the header leaves a huge count in it.
    return counted > Manifest.MAX_SEGMENTS ? 0 : counted;
  }

  /**
   * The header's counts alone prove no loss, since they may be absent, or include empty frames at
   * the end. Nor does a break in the chunks, which an index may bridge.
   */
  public static void requireNothingLost(
      Path file, Tracks tracks, PacketTimes times, boolean byIndex) throws IOException {
    double missingS = missingSeconds(tracks.picture(), times);
    boolean allSound =
        byIndex
            || tracks.sound().stream()
                .allMatch(it -> missingSeconds(it, times) <= SOUND_ROUNDING_S);
    if (Math.abs(missingS) <= ROUNDING_S && allSound) {
      return;
    }
    OptionalLong broken = firstBreak(file);
    if (broken.isPresent() && (missingS > ROUNDING_S || goesOnAfter(file, broken.getAsLong()))) {
      throw new BadInputException(
          "it is damaged or cut short at byte %d, and a part of its picture or sound is lost"
              .formatted(broken.getAsLong()));
    }
  }

  private static double missingSeconds(JsonNode stream, PacketTimes times) {
    return countedSeconds(stream) - times.extent(Tracks.index(stream)).endSeconds();
  }

  /** The first place in a list of packets at which a whole chunk should be, and is not. */
  private static OptionalLong firstBreak(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long fileBytes = channel.size();
      long packetsEnd = 0;
      long at = 0;
      while (true) {
        ByteBuffer head = FileRange.read(channel, at, LIST_HEAD_BYTES).order(LITTLE_ENDIAN);
        String text = ISO_8859_1.decode(head.duplicate()).toString();
        if (text.length() < HEAD_BYTES || !NAME.matcher(text).lookingAt()) {
          break;
        }
        long bytes = Integer.toUnsignedLong(head.getInt(4));
        long end = at + HEAD_BYTES + bytes;
        if (text.startsWith("RIFF") || text.startsWith("LIST")) {
          if (text.endsWith("movi")) {
            // A recording that was broken off may not have filled in the length.
            packetsEnd = bytes <= Integer.BYTES ? Long.MAX_VALUE : end;
          }
          at += LIST_HEAD_BYTES;
        } else if (end <= fileBytes) {
          at = end + bytes % 2;
        } else {
          break;
        }
      }
      return at < packetsEnd ? OptionalLong.of(at) : OptionalLong.empty();
    }
  }

  /** Whether ffmpeg finds a packet beyond the chunk that begins there. */
  private static boolean goesOnAfter(Path file, long broken) throws IOException {
    Ffmpeg.Command positions = Ffmpeg.ffprobe().options("-show_entries packet=pos -of csv=p=0");
    return Rereading.ofLines(
            positions.input(file),
            lines ->
                lines
                    .map(POSITION::matcher)
                    .filter(Matcher::lookingAt)
                    .anyMatch(position -> Long.parseLong(position.group()) > broken + HEAD_BYTES))
        .value();
  }
}
