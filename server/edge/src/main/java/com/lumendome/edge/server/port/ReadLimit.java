package com.lumendome.edge.server.port;

import static com.lumendome.transport.MachineLoop.nowUs;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.site.link.TokenBucket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/**
 * Stops reading from a viewer that sends far more than a player does, while its thread is flooded.
 * What it sends then waits at its own end. It stands first in the pipeline, below TLS.
 */
final class ReadLimit extends ChannelDuplexHandler {
  /** Bounds what the kernel holds for a viewer that is not read. */
  static final int SOCKET_BYTES = 64 * 1024;

  /**
   * One message's worth a turn, so that a thread soon comes round to its other viewers and its
   * writes.
   */
  static final RecvByteBufAllocator SHORT_READS =
      new AdaptiveRecvByteBufAllocator(64, 2_048, 4_096).maxMessagesPerRead(1);

  /** A system call, and perhaps a pong, cost about as much as this many bytes do. */
  private static final int BYTES_A_READ = 512;

  /** A player sends about 3,000 a second, counted so, and five times that in a turn. */
  private static final double OWN_BYTES_PER_SECOND = 16_000;

  /** About 2% of a thread, which lets a few upload a long backlog at full speed. */
  private static final double SHARED_BYTES_PER_SECOND = 8e6;

  private static final long PAUSE_MS = 100;

  private static final ThreadLocal<TokenBucket> SHARED =
      ThreadLocal.withInitial(
          () -> new TokenBucket(SHARED_BYTES_PER_SECOND, SHARED_BYTES_PER_SECOND / 4, nowUs()));

  private final TokenBucket own =
      new TokenBucket(OWN_BYTES_PER_SECOND, OWN_BYTES_PER_SECOND, nowUs());
  private final BooleanSupplier ended;
  private final ViewerMeters meters;
  private boolean paused;

  ReadLimit(BooleanSupplier ended, ViewerMeters meters) {
    this.ended = ended;
    this.meters = meters;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    int cost = ((ByteBuf) bytes).readableBytes() + BYTES_A_READ;
    long nowUs = nowUs();
    if (!own.take(cost, nowUs) && !SHARED.get().take(cost, nowUs)) {
      own.spend(cost);
      pause(context);
    }
    context.fireChannelRead(bytes);
  }

  /** Decoders ask for more whenever they hold part of a message. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!paused) {
      context.read();
    }
  }

  private void pause(ChannelHandlerContext context) {
    if (!paused) {
      paused = true;
      meters.pausedReads.increment();
      context.channel().config().setAutoRead(false);
      resumeLater(context);
    }
  }

  private void resumeLater(ChannelHandlerContext context) {
    Runnable resume =
        () -> {
          if (own.take(0, nowUs())) {
            paused = false;
            context.channel().config().setAutoRead(!ended.getAsBoolean());
          } else {
            resumeLater(context);
          }
        };
    context.executor().schedule(resume, PAUSE_MS, MILLISECONDS);
  }
}
