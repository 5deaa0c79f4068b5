package com.lumendome.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the fetches of a bundle in turn on one thread, and writes their frames together, since to
 * wake a thread and call the socket for each costs more than its bytes. Once that goes too slowly,
 * each of the rest gets a thread and a write of its own, so a slow one holds up no other.
 */
final class BundleTask implements Executor {
  /**
   * The page cache gives several writes in this time. A disk that gives none needs more readers.
   */
  private static final int PATIENCE_MS = 3;

  /** Stays in a core's cache between the read and TLS. */
  private static final int WRITE_BYTES = 256 << 10;

  private final Channel channel;
  private final Executor threads;

  // Guarded by this.
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private final List<ByteBuf> unwritten = new ArrayList<>();
  private int unwrittenBytes;
  private ChannelFuture lastWrite;
  private boolean apart;
  private boolean wroteLately;
  private @Nullable Future<?> patience;

  BundleTask(Channel channel, Executor threads) {
    this.channel = channel;
    this.threads = threads;
    lastWrite = channel.newSucceededFuture();
  }

  @Override
  public synchronized void execute(Runnable fetch) {
    if (apart) {
      threads.execute(fetch);
    } else {
      waiting.add(fetch);
    }
  }

  /** Begins with the fetches that it has been given. */
  void start() {
    watch();
    threads.execute(
        () -> {
          for (Runnable fetch = next(); fetch != null; fetch = next()) {
            fetch.run();
          }
          goApart();
        });
  }

  /** Returns the last write, which has this frame unless that waits for others. */
  synchronized ChannelFuture write(ByteBuf head, ByteBuf body) {
    unwritten.add(head);
    unwritten.add(body);
    unwrittenBytes += body.readableBytes();
    if (apart || unwrittenBytes >= WRITE_BYTES) {
      flush();
    }
    return lastWrite;
  }

  private synchronized void watch() {
    wroteLately = false;
    patience = channel.eventLoop().schedule(this::check, PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  private synchronized void check() {
    if (wroteLately && !apart) {
      watch();
    } else {
      goApart();
    }
  }

  private synchronized @Nullable Runnable next() {
    return waiting.poll();
  }

  /** Also ends the task, which leaves no frame unwritten. */
  synchronized void goApart() {
    apart = true;
    if (patience != null) {
      patience.cancel(false);
    }
    flush();
    waiting.forEach(threads::execute);
    waiting.clear();
  }

  private void flush() {
    if (!unwritten.isEmpty()) {
      ByteBuf all = Unpooled.wrappedBuffer(unwritten.size(), unwritten.toArray(ByteBuf[]::new));
      ChannelPromise written = channel.newPromise();
      // Queued even from the channel's own thread, where it would overtake an earlier write.
      channel
          .eventLoop()
          .execute(() -> channel.writeAndFlush(new DefaultHttpContent(all), written));
      lastWrite = written;
      wroteLately = true;
      unwritten.clear();
      unwrittenBytes = 0;
    }
  }
}
