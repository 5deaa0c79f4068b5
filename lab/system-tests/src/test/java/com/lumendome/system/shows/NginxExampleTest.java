package com.lumendome.system.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.keys.LocalCluster;
import com.lumendome.lab.run.os.LocalNginx;
import com.lumendome.media.Digest;
import com.lumendome.s3.Minio;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example in {@code deploy}, with the lines uncommented that its comments offer. */
class NginxExampleTest {
  @Test
  void itOffersIpv6SharesConnectionsAndAsksForNoCompression(@TempDir Path folder) throws Exception {
    assumeTrue(Minio.isInstalled("nginx"), "nginx is not on the PATH; .ci/run installs it");
    Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
    Set<String> encodings = ConcurrentHashMap.newKeySet();
    HttpServer store =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/shows/",
        exchange -> {
          connections.add(exchange.getRemoteAddress());
          encodings.addAll(exchange.getRequestHeaders().getOrDefault("Accept-Encoding", List.of()));
          exchange.sendResponseHeaders(200, 1);
          exchange.getResponseBody().write(1);
          exchange.close();
        });
    store.start();
    int port = LocalCluster.freePorts(1);
    int storePort = store.getAddress().getPort();
    String example = LocalNginx.cacheConfiguration(port, storePort, "/shows");
    // A test's machine may have no IPv6.
    assertThat(example).contains("listen [::]:7200");
    String edited =
        example
            .replace("# upstream ", "upstream ")
            .replace("store.example.net", "127.0.0.1")
            .replace(":9000;", ":" + storePort + ";");
    try (LocalNginx _ = new LocalNginx(folder, port, edited);
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int segment = 0; segment < 20; segment++) {
        URI pack =
            URI.create("http://127.0.0.1:%d/%s/%d/0.pack".formatted(port, Digest.ZERO, segment));
        HttpRequest request =
            HttpRequest.newBuilder(pack).header("Accept-Encoding", "gzip").build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(200);
      }
    } finally {
      store.stop(0);
    }

    assertThat(encodings).isEmpty();
    assertThat(connections).as("one for each worker").hasSizeLessThanOrEqualTo(2);
  }
}
