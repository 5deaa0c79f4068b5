package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.Json;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.system.cluster.InProcess;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How {@code restart} tells that a node has ended, and that it may go on to the next. */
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

  /** Each is ready only once both have restarted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegistrarThatIsNotReadyIsPassedOnlyForOneThatLacksTheLog(boolean hadLog)
      throws IOException {
    Path file = plainCluster();
    Set<String> restarted = ConcurrentHashMap.newKeySet();
    List<HttpServer> servers = new ArrayList<>();
    for (String id : List.of("registrar1", "registrar2")) {
      HttpHandler registrar =
          exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (path.endsWith("restart")) {
              restarted.add(id);
            }
            boolean isNew = restarted.contains(id);
            String problem = isNew && restarted.size() < 2 ? "it finds no majority" : null;
            String served = hadLog || isNew ? "status|restart|standing" : "status|restart";
            int code = path.matches(".*/(" + served + ")") ? 200 : 404;
            send(exchange, code, status(id, isNew ? 2 : 1, 0, problem));
          };
      servers.add(serve(ClusterFile.read(file).member(id).address().resolve(), registrar));
    }
    try {
      InProcess.lumen(
          file,
          hadLog ? 3 : 0,
          "restart",
          "registrar1",
          "registrar2",
          "--timeout-s=" + (hadLog ? 3 : 30));
      assertThat(restarted.contains("registrar2")).isEqualTo(!hadLog);
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  private Path plainCluster() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, 1);
    return Files.writeString(
        file, Files.readString(file).replace("security: tls", "security: plain"));
  }

  /** The node's port is closed for 2 s. */
  private String restart(boolean ends, int timeoutS, int exitStatus) throws Exception {
    Path file = plainCluster();
    InetSocketAddress address = ClusterFile.read(file).member("s1").address().resolve();
    startedNs = System.nanoTime();
    HttpServer server = serve(address, this::answer);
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
      server = serve(address, this::answer);
      return said.get();
    } finally {
      server.stop(0);
    }
  }

  private static HttpServer serve(InetSocketAddress address, HttpHandler handler)
      throws IOException {
    HttpServer server = HttpServer.create(address, 0, "/", handler);
    server.start();
    return server;
  }

  private void answer(HttpExchange exchange) throws IOException {
    long uptimeS = Duration.ofNanos(System.nanoTime() - startedNs).toSeconds();
    send(exchange, 200, status("s1", 1, uptimeS, null));
    if (exchange.getRequestMethod().equals("POST")) {
      asked.complete(true);
    }
  }

  private static NodeStatus status(String id, long pid, long uptimeS, @Nullable String problem) {
    return new NodeStatus(
        id,
        "",
        pid,
        uptimeS,
        problem,
        null,
        null,
        List.of(),
        Node.VERSION,
        "",
        null,
        null,
        null,
        Map.of());
  }

  private static void send(HttpExchange exchange, int code, NodeStatus status) throws IOException {
    byte[] body = Json.write(status);
    try (exchange) {
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
