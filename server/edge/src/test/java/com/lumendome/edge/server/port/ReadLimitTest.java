package com.lumendome.edge.server.port;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReadLimitTest {
  private final ViewerMeters meters = new ViewerMeters(new SimpleMeterRegistry());

  @Test
  void aFloodIsLeftUnreadForAWhileAndAPlayerBesideItIsNot() {
    EmbeddedChannel flood = connection();
    EmbeddedChannel player = connection();
    byte[] record = new byte[16_384];
    long read = 0;
    for (; flood.config().isAutoRead() && read < 100_000_000; read += record.length) {
      receive(flood, record);
    }
    receive(player, new byte[4_096]);

    assertThat(read).as("a backlog of uploads passes first").isBetween(1_000_000L, 50_000_000L);
    assertThat(player.config().isAutoRead()).isTrue();
    assertThat(meters.pausedReads.count()).isOne();
    await().atMost(20, SECONDS).pollInSameThread().until(() -> readsAgain(flood));
  }

  private EmbeddedChannel connection() {
    return new EmbeddedChannel(new ReadLimit(() -> false, meters));
  }

  private static void receive(EmbeddedChannel channel, byte[] bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    channel.releaseInbound();
  }

  private static boolean readsAgain(EmbeddedChannel channel) {
    channel.runPendingTasks();
    return channel.config().isAutoRead();
  }
}
