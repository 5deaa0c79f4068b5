package com.lumendome.packager.container;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The spatial tags of one track of an MP4 or MOV file that ffprobe does not report.
 *
 * @param bytes the track's box, with one character for each byte
 */
public record Mp4Tags(String bytes) {
  public static final Mp4Tags NONE = new Mp4Tags("");

  /** The tables of a day's video take about a quarter of this. */
  private static final int MAX_TRACK_BYTES = 256 << 20;

  private static final int BOX_HEAD_BYTES = 8;

  /** Version, type, order u32, ordering, normalization, channels u32; then u32 for each. */
  private static final int SA3D_FIELD_BYTES = 12;

  private record Box(long from, long until) {}

  /** ffprobe numbers the streams in the order of their tracks. */
  public static Mp4Tags of(Path file, Tracks all, JsonNode wanted) throws IOException {
    return all.container().equals("mov") ? of(file, Tracks.index(wanted)) : NONE;
  }

  /** {@link #NONE} after the last track, and of any other kind of file. */
  public static Mp4Tags of(Path file, int stream) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      for (Box movie : children(channel, new Box(0, channel.size()), "moov")) {
        List<Box> tracks = children(channel, movie, "trak");
        if (stream < tracks.size()) {
          Box track = tracks.get(stream);
          int length = (int) Math.min(track.until - track.from, MAX_TRACK_BYTES);
          return new Mp4Tags(text(FileRange.read(channel, track.from, length)));
        }
      }
      return NONE;
    }
  }

  /** Such a file, as for DASH, can end between two fragments with no sign of damage. */
  public static boolean indexesFragments(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return !children(channel, new Box(0, channel.size()), "sidx").isEmpty();
    }
  }

  /** Whether an {@code SA3D} box calls these channels ambisonic. It refuses any but AmbiX. */
  public boolean isAmbisonic(int channels) {
    int bodyBytes = SA3D_FIELD_BYTES + channels * Integer.BYTES;
    byte[] size = ByteBuffer.allocate(Integer.BYTES).putInt(BOX_HEAD_BYTES + bodyBytes).array();
    int at = bytes.indexOf(new String(size, ISO_8859_1) + "SA3D") + BOX_HEAD_BYTES;
    if (at < BOX_HEAD_BYTES || at + bodyBytes > bytes.length()) {
      return false;
    }
    ByteBuffer body = ByteBuffer.wrap(bytes.substring(at, at + bodyBytes).getBytes(ISO_8859_1));
    if (body.getShort(6) != 0
        || IntStream.range(0, channels)
            .anyMatch(i -> body.getInt(SA3D_FIELD_BYTES + i * Integer.BYTES) != i)) {
      throw new BadInputException("its ambisonic channels are not in AmbiX's order and scale");
    }
    return true;
  }

  private static List<Box> children(FileChannel channel, Box parent, String type)
      throws IOException {
    List<Box> found = new ArrayList<>();
    for (long at = parent.from; at + BOX_HEAD_BYTES <= parent.until; ) {
      ByteBuffer head = FileRange.read(channel, at, BOX_HEAD_BYTES + Long.BYTES).clear();
      long size = Integer.toUnsignedLong(head.getInt(0));
      int headBytes = size == 1 ? head.capacity() : BOX_HEAD_BYTES;
      size = size == 1 ? head.getLong(BOX_HEAD_BYTES) : size;
      // A size of 0 means the rest. What is wrong with any other is for ffprobe to say.
      long until = size < headBytes || size > parent.until - at ? parent.until : at + size;
      if (type.equals(text(head.slice(Integer.BYTES, type.length())))) {
        found.add(new Box(Math.min(at + headBytes, until), until));
      }
      at = until;
    }
    return found;
  }

  private static String text(ByteBuffer bytes) {
    return ISO_8859_1.decode(bytes).toString();
  }
}
