package com.lumendome.edge.server.write;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Piece;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Lays out, encrypts and sends one viewer's bursts, through two buffers that the thread always
 * reuses and that so stay in its core's cache. Only what the socket does not take at once goes into
 * Netty's queue. It runs on the socket's event loop. See journal/write-path.md.
 */
final class BurstWriter {
  /** A tick of a 300 Mbps viewer. A larger burst is rare, and takes Netty's own way. */
  private static final int MAX_BYTES = 1 << 20;

  /** TLS adds 22 bytes to each 16 KiB, and wants room for one more record. */
  private static final int SEALED_BYTES = MAX_BYTES + 32_768;

  private static final int RECORD_BYTES = 16_384;

  private record Buffers(ByteBuffer plain, ByteBuffer sealed) {}

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers(
              ByteBuffer.allocateDirect(MAX_BYTES), ByteBuffer.allocateDirect(SEALED_BYTES));
        }
      };

  private final Channel channel;
  private final Socket socket;
  private final @Nullable SSLEngine tls;
  private final ViewerMeters meters;

  BurstWriter(Channel channel, ViewerMeters meters) {
    this.channel = channel;
    this.meters = meters;
    socket = (Socket) ((EpollSocketChannel) channel).fd();
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    tls = handler == null ? null : handler.engine();
  }

  /**
   * Writes a burst to a channel that is active.
   *
   * @param bound its {@link Bursts#bound}
   * @return the write of what had to be queued, or null if the socket took it all
   */
  @Nullable ChannelFuture write(List<SiteMessage> burst, int bound) throws IOException {
    meters.bursts.increment();
    meters.mediaBytes.increment(Bursts.mediaBytes(burst));
    if (bound > MAX_BYTES) {
      ByteBuf frames = Bursts.encode(burst, bound, channel.alloc());
      meters.sentBytes.increment(frames.readableBytes());
      return channel.writeAndFlush(frames);
    }
    ByteBuffer bytes = layOut(burst, BUFFERS.get());
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    if (queued != null && queued.isEmpty()) {
      bytes.position(socket.send(bytes, 0, bytes.limit()));
    }
    if (!bytes.hasRemaining()) {
      return null;
    }
    ByteBuf rest = channel.alloc().directBuffer(bytes.remaining()).writeBytes(bytes);
    return channel.pipeline().firstContext().writeAndFlush(rest); // below TLS
  }

  /** A record that lies wholly within a payload is encrypted from there, without a copy. */
  private ByteBuffer layOut(List<SiteMessage> burst, Buffers buffers) throws SSLException {
    ByteBuffer frames = buffers.plain.clear();
    ByteBuffer records = buffers.sealed.clear();
    int sealedBytes = 0;
    for (SiteMessage message : burst) {
      Bursts.putHead(message, frames);
      if (message instanceof Piece piece) {
        ByteBuffer payload = Bursts.bytesOf(piece);
        int end = payload.limit();
        int fill = Math.floorMod(-frames.position(), RECORD_BYTES);
        int inPlace = (payload.remaining() - fill) / RECORD_BYTES * RECORD_BYTES;
        if (tls != null && inPlace > 0) {
          frames.put(payload.limit(payload.position() + fill));
          sealedBytes += frames.position() + inPlace;
          seal(tls, frames.flip(), records);
          seal(tls, payload.limit(payload.position() + inPlace), records);
          frames.clear();
        }
        frames.put(payload.limit(end));
      }
    }
    meters.sentBytes.increment(sealedBytes + frames.flip().remaining());
    if (tls == null) {
      return frames;
    }
    seal(tls, frames, records);
    return records.flip();
  }

  private static void seal(SSLEngine tls, ByteBuffer frames, ByteBuffer records)
      throws SSLException {
    while (frames.hasRemaining()) {
      SSLEngineResult result = tls.wrap(frames, records);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("TLS takes no more: " + result);
      }
    }
  }
}
