package com.lumendome.edge.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import org.junit.jupiter.api.Test;

class TcpControlTest {
  private static final ChannelOption<Integer> SO_MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);

  @Test
  void theStatusNamesTheCongestionControlThatWasChosen() {
    TcpControl.Status status = new TcpControl("reno", 1e9).status();

    assertThat(status.congestionControl()).isEqualTo("reno");
    assertThat(status.denied()).isEmpty();
  }

  @Test
  void aSocketsPaceFollowsAnEditOfTheLink() {
    TcpControl tcp = new TcpControl("reno", 1e6);
    Channel socket = new EpollSocketChannel();
    try {
      int limit = tcp.keepToTheLink(socket, 0);
      assertThat(socket.config().getOption(SO_MAX_PACING_RATE)).isEqualTo(1_000_000);
      tcp.resize(0);
      limit = tcp.keepToTheLink(socket, limit);
      assertThat(socket.config().getOption(SO_MAX_PACING_RATE)).isEqualTo(1_000_000);

      tcp.resize(1e8);
      tcp.keepToTheLink(socket, limit);
      assertThat(socket.config().getOption(SO_MAX_PACING_RATE)).isEqualTo(100_000_000);
    } finally {
      socket.unsafe().closeForcibly();
    }
  }

  @Test
  void oneThatTheKernelLacksIsReportedAndTheDefaultStays() {
    TcpControl.Status status = new TcpControl("absent", 1e9).status();

    assertThat(status.congestionControl()).isNotIn("absent", "unknown", "");
    assertThat(status.denied()).singleElement().asString().startsWith("TCP_CONGESTION: ");
  }
}
