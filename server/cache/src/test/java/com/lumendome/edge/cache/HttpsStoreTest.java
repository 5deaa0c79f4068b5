package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store with a certificate for {@code cache.invalid}. Every name leads to it, on loopback. */
class HttpsStoreTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final String PASSWORD = "for-a-test";
  private static final byte[] BODY = {1, 2, 3};

  private static Path keys;
  private static HttpsServer server;

  private final Properties before = (Properties) System.getProperties().clone();
  private final StoreSources stores =
      new StoreSources(_ -> new InetAddress[] {InetAddress.getLoopbackAddress()});

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    keys = folder.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                List.of(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                    "-genkeypair",
                    "-keyalg",
                    "EC",
                    "-dname",
                    "CN=store",
                    "-ext",
                    "san=dns:cache.invalid",
                    "-keystore",
                    keys.toString(),
                    "-storepass",
                    PASSWORD))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
    managers.init(
        KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, BODY.length);
            exchange.getResponseBody().write(BODY);
          }
        });
    server.start();
  }

  @AfterEach
  void close() {
    stores.close();
    System.setProperties(before);
  }

  @AfterAll
  static void stop() {
    server.stop(0);
  }

  @Test
  void aCertificateThatTheJdkTrustsServesItsOwnNameAndNoOther() {
    System.setProperty("javax.net.ssl.trustStore", keys.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);

    assertThat(get("cache.invalid")).succeedsWithin(WAIT).isEqualTo(BODY);
    assertThat(get("other.invalid"))
        .failsWithin(WAIT)
        .withThrowableThat()
        .withMessageContaining("other.invalid");
  }

  @Test
  void anyOtherCertificateIsRefused() {
    assertThat(get("cache.invalid"))
        .failsWithin(WAIT)
        .withThrowableThat()
        .withMessageContaining("certification path");
  }

  private CompletableFuture<byte[]> get(String host) {
    return stores
        .source(URI.create("https://" + host + ":" + server.getAddress().getPort()))
        .get(Part.whole(Digest.ZERO, "manifest"));
  }
}
