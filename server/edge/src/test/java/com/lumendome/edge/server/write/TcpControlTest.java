package com.lumendome.edge.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TcpControlTest {
  @Test
  void theStatusNamesTheCongestionControlThatWasChosen() {
    TcpControl.Status status = new TcpControl("reno", 1e9).status();

    assertThat(status.congestionControl()).isEqualTo("reno");
    assertThat(status.denied()).isEmpty();
  }

  @Test
  void oneThatTheKernelLacksIsReportedAndTheDefaultStays() {
    TcpControl.Status status = new TcpControl("absent", 1e9).status();

    assertThat(status.congestionControl()).isNotIn("absent", "unknown", "");
    assertThat(status.denied()).singleElement().asString().startsWith("TCP_CONGESTION: ");
  }
}
