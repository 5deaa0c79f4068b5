package com.lumendome.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Describes one version of a show, and vouches for all of it through {@code root}.
 *
 * <pre>
 * version u8 = 1 | segments u32 | byte scale f64 | root 32 | title, UTF-8, to the end
 * </pre>
 *
 * A real show's title is followed by a zero byte and its {@link VideoFormat}. Earlier releases take
 * that for a part of the title, so they carry the show; a new version number would make their sites
 * blame the origins. See journal/real-video.md.
 *
 * @param root of the hash tree over every segment's {@link SegmentIndex#digest()}
 * @param video null for a synthetic show
 */
public record Manifest(
    String title, int segments, double byteScale, Digest root, @Nullable VideoFormat video) {
  public static final int MAX_SEGMENTS = 86_400;
  public static final int MAX_TITLE_BYTES = 200;

  /** The rest of the manifest's text is kept for the format. */
  public static final int MAX_VIDEO_TITLE_BYTES = 100;

  private static final String FORMAT_MARK = "\0video";

  /** That of {@link Character#isWhitespace}, whose table would add a tenth to the viewer's page. */
  private static final String WHITESPACE =
      " \t\n\013\f\r\034\035\036\037\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006"
          + "\u2008\u2009\u200a\u2028\u2029\u205f\u3000";

  private static final byte VERSION = 1;
  private static final int FIXED_BYTES = 1 + 4 + 8 + Digest.BYTES;

  public Manifest {
    int maxBytes = video == null ? MAX_TITLE_BYTES : MAX_VIDEO_TITLE_BYTES;
    if (title.chars().allMatch(letter -> WHITESPACE.indexOf(letter) >= 0)
        || title.getBytes(UTF_8).length > maxBytes) {
      throw new BadInputException("a show's title takes 1 to " + maxBytes + " bytes");
    }
    if (title.contains(FORMAT_MARK)) {
      throw new BadInputException("a show's title may not hold a zero byte before 'video'");
    }
    if (segments < 1 || segments > MAX_SEGMENTS) {
      throw new BadInputException("a show lasts 1 to " + MAX_SEGMENTS + " s, not " + segments);
    }
    if (!(byteScale > 0 && byteScale <= 1)) {
      throw new BadInputException("a byte scale is above 0 and at most 1, not " + byteScale);
    }
  }

  /** Of a synthetic show. */
  public Manifest(String title, int segments, double byteScale, Digest root) {
    this(title, segments, byteScale, root, null);
  }

  public static Manifest decode(ByteBuffer in) {
    try {
      byte version = in.get();
      if (version != VERSION) {
        throw new BadInputException("manifest version " + version + " is not known");
      }
      int segments = in.getInt();
      double byteScale = in.getDouble();
      Digest root = Digest.read(in);
      String text = Utf8.decode(in);
      int mark = text.indexOf(FORMAT_MARK);
      return mark < 0
          ? new Manifest(text, segments, byteScale, root)
          : new Manifest(
              text.substring(0, mark),
              segments,
              byteScale,
              root,
              VideoFormat.parse(text.substring(mark + 1)));
    } catch (BufferUnderflowException e) {
      throw new BadInputException("the manifest is cut short", e);
    }
  }

  public byte[] encode() {
    byte[] name = (video == null ? title : title + '\0' + video.line()).getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + name.length);
    return root.write(out.put(VERSION).putInt(segments).putDouble(byteScale)).put(name).array();
  }

  public Bitrates bitrates() {
    return video == null ? Bitrates.FULL_SIZE.times(byteScale) : video.bitrates();
  }

  /** The first segment whose base layer a player needs in order to show this one. */
  public int baseKeyOf(int segment) {
    return video == null || segment >= segments ? segment : video.baseGops().keyOf(segment);
  }

  /** The show's name in tickets, paths and caches. */
  public Digest id() {
    return Digest.of(encode());
  }
}
