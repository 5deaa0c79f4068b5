package com.lumendome.transport.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.peers.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One request of a {@link NodeClient} and its answer. Those that share a connection stand in its
 * pipeline in order, and each leaves once it has its answer.
 */
@ChannelHandler.Sharable
final class Exchange extends SimpleChannelInboundHandler<HttpObject> {

  /** When a connection last brought a part of any answer. */
  private static final AttributeKey<Long> READ_AT_NS = AttributeKey.valueOf("readAtNs");

  private final String node;
  private final FullHttpRequest request;
  private final AnswerReader reader;
  private final Network network;
  private final int stallMs;
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private volatile long progressNs = System.nanoTime();
  private volatile @Nullable Channel inUse;
  private final AtomicReference<Runnable> ended = new AtomicReference<>(() -> {});

  // Owned by the thread of the channel in use.
  private int status;

  private boolean finished;
  private Runnable unanswered = this::hungUp;

  Exchange(
      String node, FullHttpRequest request, AnswerReader reader, Network network, int stallMs) {
    this.reader = reader;
    this.node = node;
    this.request = request;
    this.network = network;
    this.stallMs = stallMs;
    result.whenComplete((_, _) -> end());
    watchAfter(stallMs);
  }

  CompletableFuture<byte[]> result() {
    return result;
  }

  /** The task runs once: before the caller has its answer, at a failure, or at the next try. */
  void whenEnded(Runnable task) {
    ended.getAndSet(task).run();
    if (result.isDone()) {
      end();
    }
  }

  private void end() {
    ended.getAndSet(() -> {}).run();
  }

  /** {@code ifDead} runs if the connection closes before the first byte of an answer. */
  void begin(Channel channel, Runnable ifDead) {
    progressNs = System.nanoTime();
    inUse = channel;
    channel.eventLoop().execute(() -> write(channel, ifDead));
  }

  void hungUp() {
    fail("closed the connection after " + reader.progress());
  }

  @Nullable Void unreachable(Throwable failure) {
    fail(
        "cannot be reached: "
            + Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    return null;
  }

  private void write(Channel channel, Runnable ifDead) {
    if (result.isDone()) {
      return;
    }
    if (!channel.isActive()) {
      ifDead.run();
    } else {
      unanswered = ifDead;
      channel.pipeline().addLast(this);
      result.whenCompleteAsync((_, _) -> hangUpIfUnfinished(channel), channel.eventLoop());
      channel.writeAndFlush(request.copy(), channel.voidPromise());
    }
  }

  private void hangUpIfUnfinished(Channel channel) {
    if (!finished) {
      channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    context.channel().attr(READ_AT_NS).set(System.nanoTime());
    if (result.isDone()) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      fail("sent a malformed answer");
      return;
    }
    if (part instanceof HttpResponse head ? head.status().code() < 200 : status == 0) {
      return; // News that the answer is being worked on.
    }
    try {
      if (part instanceof HttpResponse head) {
        status = head.status().code();
        reader.begin(status, HttpUtil.getContentLength(head, -1L));
      }
      if (part instanceof HttpContent content) {
        reader.take(content.content());
      }
    } catch (IOException e) {
      fail(String.valueOf(e.getMessage()));
      return;
    }
    if (part instanceof LastHttpContent) {
      finished = true;
      context.pipeline().remove(this);
      end();
      if (status / 100 == 2) {
        result.complete(reader.body());
      } else {
        result.completeExceptionally(
            new HttpError(status, new String(reader.body(), UTF_8).strip()));
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (status == 0 && !result.isDone() && !context.executor().isShuttingDown()) {
      unanswered.run();
    } else {
      hungUp();
    }
    context.fireChannelInactive();
  }

  /** A timer outlives the request by far, and must not keep its answer in memory meanwhile. */
  private void watchAfter(long delayMs) {
    AtomicReference<@Nullable Exchange> watched = new AtomicReference<>(this);
    result.whenComplete((_, _) -> watched.set(null));
    network.schedule(() -> Optional.ofNullable(watched.get()).ifPresent(Exchange::watch), delayMs);
  }

  private void watch() {
    Channel channel = inUse;
    Long readAtNs = channel == null ? null : channel.attr(READ_AT_NS).get();
    long lastNs = readAtNs == null ? progressNs : Math.max(progressNs, readAtNs);
    long leftMs = stallMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastNs);
    if (leftMs <= 0) {
      fail("sent nothing for " + stallMs + " ms");
    } else if (!result.isDone()) {
      watchAfter(leftMs);
    }
  }

  private void fail(String cause) {
    if (!result.isDone()) {
      result.completeExceptionally(new IOException(node + " " + cause));
    }
  }
}
