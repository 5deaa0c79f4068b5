package com.lumendome.lab.run.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.lab.scenario.Fault.Direction;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShaperTest {
  private static final long MEGABYTE_A_SECOND = 8_000_000;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
  private final ServerSocket edge = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
  private final Shaper shaper =
      new Shaper(
          (InetSocketAddress) edge.getLocalSocketAddress(),
          0,
          new Shaper.Link(MEGABYTE_A_SECOND),
          loops);

  ShaperTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    edge.close();
  }

  @Test
  void connectionsShareTheRateAndLoseNothing() throws IOException {
    byte[] bytes = new byte[100_000];
    new Random(1).nextBytes(bytes);
    try (Socket ann = dial();
        Socket bob = dial()) {
      long startNs = System.nanoTime();
      for (int i = 0; i < 2; i++) {
        try (Socket site = edge.accept()) {
          site.getOutputStream().write(bytes);
        }
      }

      assertThat(ann.getInputStream().readAllBytes()).isEqualTo(bytes);
      assertThat(bob.getInputStream().readAllBytes()).isEqualTo(bytes);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofMillis(205));
      assertThat(shaper.counters().payloadBytes()).isEqualTo(200_000);
    }
  }

  @Test
  void aCutHoldsOneDirectionBackUntilItEnds() throws IOException {
    try (Socket viewer = dial();
        Socket site = edge.accept()) {
      Runnable heal = shaper.cut(Direction.OUT);
      site.getOutputStream().write(1);
      viewer.getOutputStream().write(2);

      assertThat(site.getInputStream().read()).isEqualTo(2);
      viewer.setSoTimeout(200);
      assertThatThrownBy(viewer.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      heal.run();
      viewer.setSoTimeout(30_000);
      assertThat(viewer.getInputStream().read()).isEqualTo(1);
    }
  }

  private Socket dial() throws IOException {
    return new Socket(edge.getInetAddress(), shaper.port());
  }
}
