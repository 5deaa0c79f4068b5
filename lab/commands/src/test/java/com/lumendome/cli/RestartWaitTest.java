package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.http.Json;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How {@code restart} tells that a node has ended, where every process has the same id. */
class RestartWaitTest {
  @TempDir Path folder;

  private final CompletableFuture<Boolean> asked = new CompletableFuture<>();
  private volatile long startedNs;

  @Test
  void aNodeThatOnlyRefusedConnectionsHasNotRestarted() throws Exception {
    assertThat(restart(false, 5, 3)).contains("it has not ended").doesNotContain("is ready");
  }

  @Test
  void aNodeThatHadJustStartedIsSeenToRestart() throws Exception {
    assertThat(restart(true, 60, 0)).contains("s1 is ready");
  }

  /** The node's port is closed for 2 s. */
  private String restart(boolean ends, int timeoutS, int exitStatus) throws Exception {
    Path file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, 1);
    Files.writeString(file, Files.readString(file).replace("security: tls", "security: plain"));
    InetSocketAddress address = ClusterFile.read(file).member("s1").address().resolve();
    startedNs = System.nanoTime();
    HttpServer server = serve(address);
    try {
      CompletableFuture<String> said =
          CompletableFuture.supplyAsync(
              () ->
                  InProcess.lumen(file, exitStatus, "restart", "s1", "--timeout-s", "" + timeoutS),
              Thread::startVirtualThread);
      asked.get(60, TimeUnit.SECONDS);
      server.stop(0);
      Thread.sleep(Duration.ofSeconds(2));
      if (ends) {
        startedNs = System.nanoTime();
      }
      server = serve(address);
      return said.get();
    } finally {
      server.stop(0);
    }
  }

  private HttpServer serve(InetSocketAddress address) throws IOException {
    HttpServer server = HttpServer.create(address, 0, "/", this::answer);
    server.start();
    return server;
  }

  private void answer(HttpExchange exchange) throws IOException {
    long uptimeS = Duration.ofNanos(System.nanoTime() - startedNs).toSeconds();
    byte[] status =
        Json.write(
            new NodeStatus(
                "s1",
                "edge",
                1,
                uptimeS,
                null,
                null,
                null,
                List.of(),
                Node.VERSION,
                "",
                null,
                null,
                Map.of()));
    try (exchange) {
      exchange.sendResponseHeaders(200, status.length);
      exchange.getResponseBody().write(status);
    }
    if (exchange.getRequestMethod().equals("POST")) {
      asked.complete(true);
    }
  }
}
