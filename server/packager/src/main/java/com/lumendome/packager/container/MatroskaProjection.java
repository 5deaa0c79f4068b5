package com.lumendome.packager.container;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a Matroska track's projection, of which ffprobe reports only the kinds that it knows.
 *
 * <pre>
 * element:  id | n | n bytes. The leading zeros of an id or an n count its further bytes
 * </pre>
 */
final class MatroskaProjection {
  private static final int SEGMENT = 0x18538067;
  private static final int TRACKS = 0x1654AE6B;
  private static final int TRACK = 0xAE;
  private static final int VIDEO = 0xE0;
  private static final int PROJECTION = 0x7670;
  private static final int PROJECTION_TYPE = 0x7671;
  private static final int MAX_HEAD_BYTES = 12;

  private record Element(long from, long until) {}

  private final FileChannel channel;

  private MatroskaProjection(FileChannel channel) {
    this.channel = channel;
  }

  /** Of the picture that so many others come before, by ffprobe's names. Empty if it has none. */
  static String of(Path file, int picturesBefore) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long type = new MatroskaProjection(channel).type(picturesBefore);
      // Type 0 is the default, which also stands beside a mere rotation.
      List<String> names = List.of("", "equirectangular", "cubemap", "mesh");
      return type >= 0 && type < names.size() ? names.get((int) type) : "type " + type;
    }
  }

  private long type(int picturesBefore) throws IOException {
    List<Element> pictures = new ArrayList<>();
    Element tracks = first(new Element(0, channel.size()), SEGMENT, TRACKS);
    for (Element track : children(tracks, TRACK, Integer.MAX_VALUE)) {
      pictures.addAll(children(track, VIDEO, 1));
    }
    if (picturesBefore >= pictures.size()) {
      return 0;
    }
    Element type = first(pictures.get(picturesBefore), PROJECTION, PROJECTION_TYPE);
    ByteBuffer value =
        FileRange.read(channel, type.from, (int) Math.min(type.until - type.from, Long.BYTES));
    return number(value, value.remaining());
  }

  /** Goes down by these ids, and gives an empty element if one is missing. */
  private Element first(Element top, int... ids) throws IOException {
    Element at = top;
    for (int id : ids) {
      at = children(at, id, 1).stream().findFirst().orElse(new Element(0, 0));
    }
    return at;
  }

  private List<Element> children(Element parent, int wanted, int most) throws IOException {
    List<Element> found = new ArrayList<>();
    for (long at = parent.from; at < parent.until && found.size() < most; ) {
      ByteBuffer head = FileRange.read(channel, at, MAX_HEAD_BYTES).clear();
      int idBytes = length(head.get(0));
      if (idBytes > Integer.BYTES || head.get(idBytes) == 0) {
        break;
      }
      long id = number(head, idBytes);
      int sizeBytes = length(head.get(idBytes));
      long unknownSize = (1L << (7 * sizeBytes)) - 1;
      long size = number(head, sizeBytes) & unknownSize;
      long from = Math.min(at + head.position(), parent.until);
      at = size == unknownSize ? parent.until : Math.min(from + size, parent.until);
      if (id == wanted) {
        found.add(new Element(from, at));
      }
    }
    return found;
  }

  private static int length(byte first) {
    return Integer.numberOfLeadingZeros(first & 0xFF) - 23;
  }

  private static long number(ByteBuffer bytes, int length) {
    long value = 0;
    for (int i = 0; i < length; i++) {
      value = value << Byte.SIZE | (bytes.get() & 0xFF);
    }
    return value;
  }
}
