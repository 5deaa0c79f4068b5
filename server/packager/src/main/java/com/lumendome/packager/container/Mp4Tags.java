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

  /** Version, flags, two times of 4 bytes, or of 8 in version 1, and the track's id u32. */
  private static final int TKHD_START_BYTES = 24;

  private record Box(long from, long until) {}

  /**
   * {@link #NONE} of any other kind of file. A stream's id is its track's, but its index is not,
   * since cover art is a stream and no track.
   */
  public static Mp4Tags of(Path file, JsonNode stream) throws IOException {
    long id = Long.decode(stream.path("id").asString("-1"));
    try (FileChannel channel = FileChannel.open(file)) {
      for (Box track : tracks(channel)) {
        for (Box header : children(channel, track, "tkhd")) {
          ByteBuffer fields = FileRange.read(channel, header.from, TKHD_START_BYTES).clear();
          if (Integer.toUnsignedLong(fields.getInt(fields.get(0) == 1 ? 20 : 12)) == id) {
            return read(channel, track);
          }
        }
      }
      return NONE;
    }
  }

  /** For a file that ffprobe cannot read. {@link #NONE} after the last track. */
  public static Mp4Tags ofNthTrack(Path file, int number) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      List<Box> tracks = tracks(channel);
      return number < tracks.size() ? read(channel, tracks.get(number)) : NONE;
    }
  }

  private static List<Box> tracks(FileChannel channel) throws IOException {
    List<Box> movies = children(channel, new Box(0, channel.size()), "moov");
    return movies.isEmpty() ? List.of() : children(channel, movies.getFirst(), "trak");
  }

  private static Mp4Tags read(FileChannel channel, Box track) throws IOException {
    int length = (int) Math.min(track.until - track.from, MAX_TRACK_BYTES);
    return new Mp4Tags(text(FileRange.read(channel, track.from, length)));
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
