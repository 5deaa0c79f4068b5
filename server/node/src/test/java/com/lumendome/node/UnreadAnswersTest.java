package com.lumendome.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.transport.http.HttpConnection;
import com.lumendome.transport.http.Routes;
import com.lumendome.transport.peers.PortBounds;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of the cluster port that sends, and reads nothing. */
class UnreadAnswersTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private TestCluster cluster;
  private int reads;

  @BeforeEach
  void connect(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    HttpConnection.install(
        channel.pipeline(),
        new Routes(),
        cluster.start("s1")::membership,
        new PortBounds(Channel::close));
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}

              @Override
              public void read(ChannelHandlerContext context) {
                reads++;
              }
            });
  }

  @AfterEach
  void stop() {
    channel.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Expect: x",
        "Expect: 100-continue\r\nContent-Length: 2000000",
        "Content-Length: 9000"
      })
  void refusalsDoNotPileUp(String header) {
    String body = header.endsWith("9000") ? "x".repeat(9_000) : "";
    for (int i = 0; i < 2_000 && channel.isOpen(); i++) {
      send("GET /health HTTP/1.1\r\n" + header + "\r\n\r\n" + body);
    }
    assertThat(channel.isOpen()).as("still open after 2,000 unread refusals").isFalse();
    assertThat(channel.config().isAutoRead()).as("reads while TLS closes").isFalse();
  }

  @Test
  void aPauseInReadingHoldsAmidABody() {
    channel.config().setAutoRead(false);
    send("POST /health HTTP/1.1\r\nContent-Length: 2\r\n\r\nx");
    assertThat(reads).isZero();
    channel.config().setAutoRead(true);
    assertThat(reads).isOne();
  }

  private void send(String text) {
    channel
        .pipeline()
        .fireChannelRead(Unpooled.copiedBuffer(text, US_ASCII))
        .fireChannelReadComplete();
  }
}
