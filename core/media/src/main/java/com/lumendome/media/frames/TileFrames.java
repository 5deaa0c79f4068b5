package com.lumendome.media.frames;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * How a sharp tile holds its frames. Without B frames they are {@link Chunks}. A B frame is often
 * hardly larger than a chunk's length and a start code, so with them each frame is:
 *
 * <pre>
 * length, 7 bits a byte, the highest first, with 128 added to all but the last | that many bytes
 * </pre>
 *
 * Those bytes are the frame without its first start code.
 */
public final class TileFrames {
  private static final int START_CODE = 1;
  private static final int MORE = 0x80;

  private TileFrames() {}

  /**
   * The frames of a sharp tile, or at level 0 of a joined base layer, in decoding order and ready
   * for a decoder. The buffer's position is left alone.
   */
  public static List<ByteBuffer> split(VideoFormat format, int level, ByteBuffer tile) {
    if (level == Grid.BASE_LEVEL || format.get(VideoFormat.Feature.GROUP) == 1) {
      return Chunks.split(tile, format.frameRate());
    }
    ByteBuffer in = tile.slice();
    List<ByteBuffer> frames = new ArrayList<>();
    while (frames.size() < format.frameRate()) {
      int length = length(in);
      if (length < 1 || length > in.remaining()) {
        throw new BadInputException("frame " + frames.size() + " of a tile is cut short");
      }
      byte[] frame = ByteBuffer.allocate(Integer.BYTES + length).putInt(START_CODE).array();
      in.get(frame, Integer.BYTES, length);
      frames.add(ByteBuffer.wrap(frame));
    }
    return frames;
  }

  /** Makes a tile of a show that has B frames. */
  public static byte[] join(List<ByteBuffer> frames) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (ByteBuffer frame : frames) {
      ByteBuffer unit = NalReader.afterStartCode(frame.slice());
      byte[] bytes = new byte[unit.remaining()];
      unit.get(bytes);
      for (int shift = 21; shift > 0; shift -= 7) {
        if (bytes.length >> shift > 0) {
          out.write(MORE | (bytes.length >> shift));
        }
      }
      out.write(bytes.length % MORE);
      out.write(bytes, 0, bytes.length);
    }
    return out.toByteArray();
  }

  /** Negative if it does not end within four bytes. */
  private static int length(ByteBuffer in) {
    int length = 0;
    for (int i = 0; i < Integer.BYTES && in.hasRemaining(); i++) {
      int part = in.get() & 0xff;
      length = length * MORE + part % MORE;
      if (part < MORE) {
        return length;
      }
    }
    return -1;
  }
}
