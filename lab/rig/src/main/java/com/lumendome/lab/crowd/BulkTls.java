package com.lumendome.lab.crowd;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Takes a connection's {@link SSLEngine} over from Netty's handler, once the WebSocket is open. The
 * engine still opens and seals every record. But all of a thread's sockets are read into one buffer
 * and decrypted into another, which stay in the CPU's cache, and frames are read straight from
 * that.
 */
final class BulkTls extends ChannelDuplexHandler {
  /** A whole burst. */
  private static final int READ_BYTES = 256 << 10;

  private static final int HANDSHAKE_READ_BYTES = 16 << 10;

  /** A read may also complete a record that an earlier one began. */
  private static final int PLAIN_BYTES = READ_BYTES + (16 << 10);

  /** More than TLS adds to a viewer's message. */
  private static final int SEAL_BYTES = 128;

  private record Buffers(ByteBuf sealed, ByteBuffer plain) {}

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers(
              Unpooled.unreleasableBuffer(Unpooled.directBuffer(READ_BYTES, READ_BYTES)),
              ByteBuffer.allocateDirect(PLAIN_BYTES));
        }
      };

  private final Buffers buffers = BUFFERS.get();
  private final SslHandler handshaker;
  private final SSLEngine engine;
  private final SiteFrameReader frames;
  private boolean inCharge;

  /** Call it on the channel's thread, before the first read. */
  BulkTls(Channel channel, SslHandler handshaker, SiteFrameReader frames) {
    this.handshaker = handshaker;
    this.frames = frames;
    engine = handshaker.engine();
    channel.config().setRecvByteBufAllocator(new Reads());
  }

  /** Call it between two reads. */
  void takeOver(Channel channel) {
    if (channel.isActive()) {
      ReferenceCountUtil.retain(engine);
      inCharge = true;
      channel.pipeline().replace(handshaker, null, this);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    ReferenceCountUtil.release(engine);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
    ByteBuf read = (ByteBuf) message;
    try {
      ByteBuffer sealed = read.internalNioBuffer(read.readerIndex(), read.readableBytes());
      while (sealed.hasRemaining()) {
        SSLEngineResult result = engine.unwrap(sealed, buffers.plain.clear());
        frames.read(context, buffers.plain.flip());
        if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
          context.close();
          return;
        } else if (result.bytesConsumed() + result.bytesProduced() == 0) {
          throw new SSLException("the engine takes no more: " + result);
        }
      }
    } finally {
      read.release();
    }
  }

  /** No later handler has been given anything. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws SSLException {
    ByteBuf plain = (ByteBuf) message;
    try {
      context.write(seal(context, plain.nioBuffer()), promise);
    } finally {
      plain.release();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) throws SSLException {
    try {
      engine.closeOutbound();
      context.writeAndFlush(seal(context, ByteBuffer.allocate(0)));
    } finally {
      context.close(promise);
    }
  }

  private ByteBuf seal(ChannelHandlerContext context, ByteBuffer plain) throws SSLException {
    ByteBuf sealed = context.alloc().directBuffer(plain.remaining() + SEAL_BYTES);
    try {
      SSLEngineResult result = engine.wrap(plain, sealed.internalNioBuffer(0, sealed.capacity()));
      if (plain.hasRemaining()) {
        throw new SSLException("a message was not sealed: " + result);
      }
      return sealed.writerIndex(result.bytesProduced()).retain();
    } finally {
      sealed.release();
    }
  }

  /** Netty's handler keeps what it is given, so it gets buffers of its own. */
  private final class Reads extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    @SuppressWarnings("deprecation") // Every allocator's handle is of this type.
    public Handle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return HANDSHAKE_READ_BYTES;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return inCharge ? buffers.sealed.clear() : allocator.ioBuffer(guess());
        }
      };
    }
  }
}
