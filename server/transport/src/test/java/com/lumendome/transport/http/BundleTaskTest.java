package com.lumendome.transport.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.handler.codec.http.HttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class BundleTaskTest {
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Integer> writes = new CopyOnWriteArrayList<>();

  @Test
  void quickFetchesShareAThreadAndAWrite() {
    EmbeddedChannel channel = counting(new EmbeddedChannel());
    channel.freezeTime();
    started(channel, 3);

    threads.getFirst().run();
    channel.runPendingTasks();

    assertThat(threads).hasSize(1);
    assertThat(writes).containsExactly(30);
  }

  @Test
  void behindASlowOneEachGetsItsOwn() {
    EmbeddedChannel channel = counting(new EmbeddedChannel());
    channel.freezeTime();
    started(channel, 3);

    channel.advanceTimeBy(3, MILLISECONDS);
    channel.runPendingTasks();
    threads.subList(1, 4).forEach(Runnable::run);
    channel.runPendingTasks();

    assertThat(writes).containsExactly(10, 10, 10);
  }

  @Test
  void aLongBundleStaysOnOneThreadUntilItsBytesStop() {
    EmbeddedChannel channel = counting(new EmbeddedChannel());
    channel.freezeTime();
    BundleTask task = started(channel, 3);

    for (int period = 0; period < 4; period++) {
      write(task, 300_000);
      channel.advanceTimeBy(3, MILLISECONDS);
      channel.runPendingTasks();
    }
    assertThat(threads).hasSize(1);

    channel.advanceTimeBy(3, MILLISECONDS);
    channel.runPendingTasks();
    assertThat(threads).hasSize(4);
  }

  @Test
  void theRestOfAnAnswerDoesNotOvertakeItsStart() throws InterruptedException {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
    try {
      Channel channel = counting(new LocalChannel());
      loop.register(channel).sync();
      BundleTask task = new BundleTask(channel, threads::add);
      CompletableFuture<Boolean> busy = new CompletableFuture<>();
      loop.execute(busy::join);
      loop.execute(task::goApart);
      write(task, 300_000);
      write(task, 10);

      busy.complete(true);
      loop.submit(() -> {}).sync();
      loop.submit(() -> {}).sync();

      assertThat(writes).containsExactly(300_000, 10);
    } finally {
      loop.shutdownGracefully(0, 0, MILLISECONDS).sync();
    }
  }

  private BundleTask started(Channel channel, int fetches) {
    BundleTask task = new BundleTask(channel, threads::add);
    for (int i = 0; i < fetches; i++) {
      task.execute(() -> write(task, 10));
    }
    task.start();
    return task;
  }

  private static void write(BundleTask task, int bytes) {
    task.write(Unpooled.EMPTY_BUFFER, Unpooled.wrappedBuffer(new byte[bytes]));
  }

  private <C extends Channel> C counting(C channel) {
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object frames, ChannelPromise done) {
                writes.add(((HttpContent) frames).content().readableBytes());
                done.setSuccess();
              }
            });
    return channel;
  }
}
