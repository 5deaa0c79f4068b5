package com.lumendome.edge.server.write;

import com.lumendome.media.Bytes;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Piece;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Lays a burst out as WebSocket frames in one buffer, which TLS then cuts into full records and the
 * socket takes in one write. Netty's encoder would make two buffers of each message.
 *
 * <pre>
 * 0x82 | length u8, below 126
 * 0x82 | 126 | length u16
 * 0x82 | 127 | length u64
 * </pre>
 */
public final class Bursts {
  private static final byte FINAL_BINARY = (byte) 0x82;
  private static final int SHORT_LENGTH = 126;
  private static final int LONG_LENGTH = 127;
  static final int MAX_FRAME_HEAD_BYTES = 10;

  private Bursts() {}

  /** At least the length of the burst's frames. */
  public static int bound(List<SiteMessage> burst) {
    int bytes = 0;
    for (SiteMessage message : burst) {
      bytes += MAX_FRAME_HEAD_BYTES + SiteCodec.size(message);
    }
    return bytes;
  }

  /** The tiles' own bytes. All else is the protocol's overhead. */
  static int mediaBytes(List<SiteMessage> burst) {
    int bytes = 0;
    for (SiteMessage message : burst) {
      bytes += message instanceof Piece piece ? piece.payload().length() : 0;
    }
    return bytes;
  }

  public static ByteBuf encode(List<SiteMessage> burst, int bound, ByteBufAllocator allocator) {
    ByteBuf frames = allocator.directBuffer(bound, bound);
    try {
      ByteBuffer out = frames.nioBuffer(0, bound);
      int start = out.position();
      put(burst, out);
      return frames.writerIndex(out.position() - start).retain();
    } finally {
      frames.release();
    }
  }

  private static void put(List<SiteMessage> burst, ByteBuffer out) {
    for (SiteMessage message : burst) {
      putHead(message, out);
      if (message instanceof Piece piece) {
        out.put(bytesOf(piece));
      }
    }
  }

  /** For the caller to consume. */
  static ByteBuffer bytesOf(Piece piece) {
    return ((Bytes) piece.payload()).buffer().duplicate();
  }

  /** All of a message's frame but a piece's payload. */
  static void putHead(SiteMessage message, ByteBuffer out) {
    int length = SiteCodec.size(message);
    out.put(FINAL_BINARY);
    if (length < SHORT_LENGTH) {
      out.put((byte) length);
    } else if (length <= Character.MAX_VALUE) {
      out.put((byte) SHORT_LENGTH).putChar((char) length);
    } else {
      out.put((byte) LONG_LENGTH).putLong(length);
    }
    SiteCodec.encodeHead(message, out);
  }
}
