package com.lumendome.lab.crowd;

import com.lumendome.media.BadInputException;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a site's WebSocket frames in the buffers into which they were decrypted. Netty's decoder
 * collects each frame first, which copies most of a site's bytes several times. Here a piece's
 * bytes are checked as they pass, and only its head is ever collected. A site never fragments a
 * message.
 *
 * <pre>
 * final bit and opcode u8 | length u8, or 126 and u16, or 127 and u64 | message
 * </pre>
 */
final class SiteFrameReader extends SimpleChannelInboundHandler<ByteBuf>
    implements WebSocketFrameDecoder {
  private static final byte BINARY = (byte) 0x82;
  private static final byte CLOSE = (byte) 0x88;
  private static final byte PING = (byte) 0x89;
  private static final byte PONG = (byte) 0x8a;
  private static final byte LENGTH_IS_U16 = 126;
  private static final byte LENGTH_IS_U64 = 127;
  private static final int SHORTEST_HEADER_BYTES = 2;

  /** The longest head of a piece, and a byte of payload. */
  private static final int PIECE_START_BYTES = SiteCodec.tileHeadBytes(0) + 1;

  private final PieceHasher hasher;
  private final Consumer<SiteMessage> messages;

  /** The start of a frame, if a read ended before that could be decoded. */
  private @Nullable ByteBuffer begun;

  /** The piece whose bytes are passing. */
  private @Nullable SiteMessage piece;

  private int bytesToCome;

  SiteFrameReader(KnownTiles known, Consumer<SiteMessage> messages) {
    hasher = new PieceHasher(known);
    this.messages = messages;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf read) {
    read(context, read.nioBuffer());
  }

  /** Takes the connection's next bytes, and keeps no reference to them. */
  void read(ChannelHandlerContext context, ByteBuffer in) {
    while (in.hasRemaining()) {
      if (piece != null) {
        ByteBuffer part = take(in, bytesToCome);
        bytesToCome -= part.remaining();
        hasher.addRest(part);
      } else if (begun == null && startBytes(in) <= in.remaining()) {
        start(context, in);
      } else {
        ByteBuffer before = begun == null ? take(in, 1) : begun;
        ByteBuffer more = take(in, startBytes(before) - before.remaining());
        ByteBuffer joined =
            ByteBuffer.allocate(before.remaining() + more.remaining()).put(before).put(more).flip();
        begun = joined;
        if (startBytes(joined) <= joined.remaining()) {
          begun = null;
          start(context, joined);
        }
      }
      if (piece != null && bytesToCome == 0) {
        messages.accept(piece);
        piece = null;
      }
    }
  }

  private void start(ChannelHandlerContext context, ByteBuffer in) {
    byte kind = in.get(in.position());
    int length = length(in);
    ByteBuffer body = take(in.position(in.position() + headerBytes(in)), length);
    bytesToCome = length - body.remaining();
    switch (kind) {
      case BINARY -> {
        SiteMessage message = hasher.detach(SiteCodec.decode(body), bytesToCome);
        if (message instanceof SiteMessage.Piece) {
          piece = message;
        } else if (length <= SiteCodec.MAX_HEAD_BYTES) {
          messages.accept(message);
        } else {
          throw new BadInputException("only a piece may take " + length + " bytes");
        }
      }
      case PING -> context.fireChannelRead(new PingWebSocketFrame(Unpooled.copiedBuffer(body)));
      case CLOSE -> context.close();
      case PONG -> {}
      default -> throw new BadInputException("no frame of a site's begins with " + (kind & 0xff));
    }
  }

  /** How much of the frame must be here to start on it, as far as these bytes of it tell. */
  private static int startBytes(ByteBuffer frame) {
    int header =
        frame.remaining() < SHORTEST_HEADER_BYTES ? SHORTEST_HEADER_BYTES : headerBytes(frame);
    if (frame.remaining() < header) {
      return header;
    }
    int length = length(frame);
    return header + (length <= SiteCodec.MAX_HEAD_BYTES ? length : PIECE_START_BYTES);
  }

  private static int headerBytes(ByteBuffer frame) {
    return switch (frame.get(frame.position() + 1)) {
      case LENGTH_IS_U16 -> SHORTEST_HEADER_BYTES + Character.BYTES;
      case LENGTH_IS_U64 -> SHORTEST_HEADER_BYTES + Long.BYTES;
      default -> SHORTEST_HEADER_BYTES;
    };
  }

  /** The bit of a masked frame, which no server may send, makes a length negative. */
  private static int length(ByteBuffer frame) {
    int at = frame.position() + 1;
    long length =
        switch (frame.get(at)) {
          case LENGTH_IS_U16 -> frame.getChar(at + 1);
          case LENGTH_IS_U64 -> frame.getLong(at + 1);
          default -> frame.get(at);
        };
    if (length < 0 || length > SiteCodec.MAX_MESSAGE_BYTES) {
      throw new BadInputException("a site's frame is masked, or too long");
    }
    return (int) length;
  }

  private static ByteBuffer take(ByteBuffer in, int mostBytes) {
    ByteBuffer part = in.slice(in.position(), Math.min(mostBytes, in.remaining()));
    in.position(in.position() + part.remaining());
    return part;
  }
}
