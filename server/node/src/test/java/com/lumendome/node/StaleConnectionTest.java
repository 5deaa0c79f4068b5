package com.lumendome.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleConnectionTest {
  /** After a power cut, a machine resets each old connection, but only when it is next used. */
  @Test
  void connectionsFromBeforeASilentRestartCostNoRequest(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder);
        ServerSocket origin = new ServerSocket()) {
      origin.setSoTimeout(20_000);
      cluster.turnTlsOff();
      Node site = cluster.start("s1");
      // Only now, since a site asks the origins for the map as it starts.
      origin.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.firstPort));
      CompletableFuture<byte[]> first = site.client().get("origin1", "/a", 20_000);
      try (Socket old = origin.accept()) {
        answer(old);
        assertThat(first.join()).asString().isEqualTo("ok");
        CompletableFuture<byte[]> second = site.client().post("origin1", "/b", new byte[0], 20_000);
        readRequest(old);
        old.shutdownOutput();
        try (Socket fresh = origin.accept()) {
          answer(fresh);
          assertThat(second.join()).asString().isEqualTo("ok");
        }
      }
    }
  }

  private static void answer(Socket socket) throws IOException {
    readRequest(socket);
    socket
        .getOutputStream()
        .write("HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok".getBytes(US_ASCII));
  }

  private static void readRequest(Socket socket) throws IOException {
    BufferedReader in =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    assertThat(in.lines().takeWhile(line -> !line.isEmpty()))
        .anyMatch(line -> line.startsWith("host:"));
  }
}
