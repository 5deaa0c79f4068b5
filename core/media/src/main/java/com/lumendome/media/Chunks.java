package com.lumendome.media;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * How a real show's tile, or its joined base layer, holds its frames and sound packets:
 *
 * <pre>
 * length u32 | that many bytes | length u32 | ...
 * </pre>
 */
public final class Chunks {
  private Chunks() {}

  /** Views of the first {@code count} chunks. The buffer's position is left alone. */
  public static List<ByteBuffer> split(ByteBuffer bytes, int count) {
    ByteBuffer in = bytes.slice();
    List<ByteBuffer> chunks = new ArrayList<>();
    while (chunks.size() < count) {
      int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
      if (length < 1 || length > in.remaining()) {
        throw new BadInputException("chunk " + chunks.size() + " of a tile is cut short");
      }
      ByteBuffer chunk = in.slice();
      ((Buffer) chunk).limit(length); // Android has only Buffer's methods.
      chunks.add(chunk);
      ((Buffer) in).position(in.position() + length);
    }
    return chunks;
  }

  /** Whether any bytes follow the first {@code count} chunks. */
  public static boolean goOnAfter(ByteBuffer bytes, int count) {
    return size(split(bytes, count)) < bytes.remaining();
  }

  public static byte[] join(List<ByteBuffer> chunks) {
    ByteBuffer out = ByteBuffer.allocate(size(chunks));
    for (ByteBuffer chunk : chunks) {
      out.putInt(chunk.remaining()).put(chunk.duplicate());
    }
    return out.array();
  }

  private static int size(List<ByteBuffer> chunks) {
    return chunks.stream().mapToInt(chunk -> Integer.BYTES + chunk.remaining()).sum();
  }
}
