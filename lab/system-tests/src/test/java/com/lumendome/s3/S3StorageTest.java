package com.lumendome.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.keys.Keys;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store on loopback, each of whose files has as many megabytes as its name says. */
class S3StorageTest {
  private static final int MEGABYTE = 1 << 20;

  @TempDir Path folder;

  private final CompletableFuture<Boolean> sentAll = new CompletableFuture<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    Minio.giveKeyTo(folder);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aReadThatIsGivenUpDoesNotMakeTheStoreSendTheRest() throws IOException {
    try (S3Storage storage = storage()) {
      try (ReadableByteChannel bytes = storage.open("512", "").bytes()) {
        assertThat(bytes.read(ByteBuffer.allocate(100))).isPositive();
      }

      assertThat(sentAll).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"aws.useDualstackEndpoint", "aws.useFipsEndpoint"})
  void aSettingThatIsMeantForAmazonsOwnEndpointsIsIgnored(String setting) throws IOException {
    System.setProperty(setting, "true");
    try (S3Storage storage = storage()) {
      assertThat(storage.read("1")).hasSize(MEGABYTE);
    } finally {
      System.clearProperty(setting);
    }
  }

  private S3Storage storage() {
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return S3Storage.quick(new Bucket(endpoint, "us-east-1", "lumen", "", false), new Keys(folder));
  }

  private void answer(HttpExchange exchange) {
    int megabytes = Integer.parseInt(exchange.getRequestURI().getPath().replace("/lumen/", ""));
    try (exchange) {
      exchange.sendResponseHeaders(200, (long) megabytes * MEGABYTE);
      for (int sent = 0; sent < megabytes; sent++) {
        exchange.getResponseBody().write(new byte[MEGABYTE]);
      }
      sentAll.complete(true);
    } catch (IOException hungUp) {
      sentAll.complete(false);
    }
  }
}
