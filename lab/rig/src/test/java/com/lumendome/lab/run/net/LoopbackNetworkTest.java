package com.lumendome.lab.run.net;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.Address;
import com.lumendome.config.SiteMachines;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoopbackNetworkTest {
  /** The kernel could give any other port to a second shaper, though a node is to listen there. */
  @Test
  void everyPortThatARunListensOnIsReserved() throws IOException {
    try (LoopbackNetwork network =
        new LoopbackNetwork(
            List.of("s1", "s2"), Map.of("s1", 1_000_000L, "s2", 1_000_000L), SiteMachines::alone)) {
      for (NodeLocation site : List.of(network.place("s1"), network.place("s2"))) {
        for (Address address : List.of(site.cluster(), site.viewers(), site.viewersListen())) {
          assertThatThrownBy(
                  () ->
                      new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress()).close())
              .isInstanceOf(BindException.class);
        }
      }
    }
  }
}
