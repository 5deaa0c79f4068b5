package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.Tls;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpTest {
  private static final int PATIENT_MS = 20_000;
  private static final byte[] FILE = new byte[3_000_000];

  private static TestCluster cluster;
  private static Node server;
  private static Node site;
  private static OperatorClient operator;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    new Random(1).nextBytes(FILE);
    Path file = Files.write(folder.resolve("file"), FILE);
    cluster = new TestCluster(folder);
    server = cluster.start("origin1");
    site = cluster.start("s1");
    operator = new OperatorClient(cluster.file, Duration.ofMillis(PATIENT_MS));
    server
        .routes()
        .get("/file", Access.NODE, request -> serve(request, file))
        .get("/public-file", Access.PUBLIC, request -> serve(request, file))
        .get("/echo/{text}", Access.OPERATOR, request -> Response.text(request.path("text")))
        .post("/json", Access.OPERATOR, request -> Response.json(request.json(Map.class)))
        .get(
            "/cut",
            Access.NODE,
            _ ->
                new Response(
                    200,
                    Map.of(),
                    1_000,
                    out -> {
                      out.write(new byte[500]);
                      throw new IOException("disk error");
                    }))
        .get("/stream", Access.OPERATOR, _ -> Response.stream("text/plain", out -> out.write(FILE)))
        .get(
            "/bad",
            Access.PUBLIC,
            _ -> {
              throw new BadInputException("that will not do");
            });
  }

  @AfterAll
  static void stop() {
    operator.close();
    cluster.close();
  }

  @Test
  void aNodeFetchesFilesAndManyRangesAtOnce() {
    assertThat(site.client().get("origin1", "/file", PATIENT_MS).join()).isEqualTo(FILE);
    for (int round = 0; round < 3; round++) {
      List<CompletableFuture<byte[]>> parts =
          IntStream.range(0, 40)
              .mapToObj(
                  i -> site.client().get("origin1", "/file", i * 999L, 300_000 + i, PATIENT_MS))
              .toList();
      for (int i = 0; i < parts.size(); i++) {
        assertThat(parts.get(i).join())
            .isEqualTo(Arrays.copyOfRange(FILE, i * 999, i * 1_000 + 300_000));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=0-0, 206, bytes 0-0/3000000",
    "bytes=2999999-, 206, bytes 2999999-2999999/3000000",
    "bytes=2999990-9999999, 206, bytes 2999990-2999999/3000000",
    "bytes=-10, 206, bytes 2999990-2999999/3000000",
    "bytes=3000000-, 416, outside",
    "lines=1-2, 200, content-length: 3000000"
  })
  void rangesAtTheEdges(String range, int status, String expected) throws IOException {
    assertThat(raw("GET /public-file", "range: " + range))
        .startsWith("HTTP/1.1 " + status)
        .contains(expected);
  }

  @Test
  void aBodyCutShortIsAFailureAndTheRetryIsRight() {
    assertThatThrownBy(() -> site.client().get("origin1", "/cut", PATIENT_MS).join())
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("origin1 closed the connection");
    assertThat(site.client().get("origin1", "/file", PATIENT_MS).join()).isEqualTo(FILE);
  }

  @Test
  void aSilentOrAbsentNodeIsAFailure() {
    CountDownLatch release = new CountDownLatch(1);
    server
        .routes()
        .get(
            "/hang",
            Access.NODE,
            _ -> {
              release.await();
              return Response.text("late");
            });
    assertThatThrownBy(() -> site.client().get("origin1", "/hang", 200).join())
        .hasMessageContaining("origin1 sent nothing for 200 ms");
    release.countDown();
    assertThat(site.client().get("origin1", "/health", PATIENT_MS).join())
        .asString()
        .isEqualTo("alive\n");
    assertThatThrownBy(() -> site.client().get("origin2", "/file", PATIENT_MS).join())
        .hasMessageContaining("origin2 cannot be reached");
  }

  /** A timer may still be at work. Netty would log stack traces, and might never answer. */
  @Test
  void aNodeThatHasClosedDialsNobody() throws IOException {
    Node closed = cluster.start("s2");
    closed.close();

    assertThat(closed.client().get("origin1", "/health", PATIENT_MS))
        .failsWithin(Duration.ofMillis(PATIENT_MS))
        .withThrowableThat()
        .withMessageContaining("this node is stopping");
  }

  @Test
  void eachAccessLevelAdmitsOnlyItsOwn() throws IOException {
    String token = server.keys().operatorToken();
    String basic = Base64.getEncoder().encodeToString(("anyone:" + token).getBytes(UTF_8));
    assertThat(raw("GET /health")).startsWith("HTTP/1.1 200");
    assertThat(raw("GET /file")).startsWith("HTTP/1.1 403");
    assertThat(raw("GET /file", "authorization: Bearer " + token)).startsWith("HTTP/1.1 403");
    assertThat(raw("GET /metrics")).startsWith("HTTP/1.1 401");
    assertThat(raw("GET /v1/status")).startsWith("HTTP/1.1 401");
    assertThat(raw("GET /metrics", "authorization: Bearer x" + token)).startsWith("HTTP/1.1 401");
    assertThat(raw("GET /metrics", "authorization: Basic " + basic))
        .contains("lumen_loop_cycle_seconds_max");
    assertThat(raw("POST /json", "authorization: Basic " + basic, "origin: https://other.example"))
        .startsWith("HTTP/1.1 403");
    assertThatThrownBy(() -> site.client().get("origin1", "/metrics", PATIENT_MS).join())
        .cause()
        .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(401));
  }

  @Test
  void namesInPathsStayText() throws IOException {
    String name = "../a/b c+d%e?<ü>";
    assertThat(operator.call("origin1", "GET", "/echo/" + OperatorClient.escape(name), new byte[0]))
        .asString(UTF_8)
        .isEqualTo(name + "\n");
  }

  @Test
  void aStreamOfUnknownLengthArrivesWhole() throws IOException {
    assertThat(operator.call("origin1", "GET", "/stream", new byte[0])).isEqualTo(FILE);
  }

  @Test
  void badRequestsAreToldTheCause() throws IOException {
    assertThat(raw("GET /bad")).startsWith("HTTP/1.1 400").endsWith("that will not do\n");
    assertThat(raw("GET /nothing")).startsWith("HTTP/1.1 404");
    assertThat(raw("GET /json")).startsWith("HTTP/1.1 405");
    assertThat(raw("GET /echo/%zz")).startsWith("HTTP/1.1 400");
    assertThat(raw("GET /" + "a".repeat(8_193))).startsWith("HTTP/1.1 400");
    assertThat(raw("POST /json", "content-length: 8193")).startsWith("HTTP/1.1 413");
    assertThat(raw("POST /json", "transfer-encoding: chunked")).startsWith("HTTP/1.1 413");
    assertThat(
            raw(
                "POST /json",
                "content-length: 1048577",
                "authorization: Bearer " + server.keys().operatorToken()))
        .startsWith("HTTP/1.1 413");
    Map<String, String> large = Map.of("text", "x".repeat(1_000_000));
    assertThat(operator.post("origin1", "/json", large, Object.class)).isEqualTo(large);
    assertThatThrownBy(() -> operator.call("origin1", "POST", "/json", "{".getBytes(UTF_8)))
        .hasMessageContaining("the JSON cannot be used");
  }

  @Test
  void requestsSentAheadAreAnsweredInOrder() throws IOException {
    String answers =
        raw(
            "GET /health HTTP/1.1\r\n\r\nGET /bad HTTP/1.1\r\n\r\nGET /nothing HTTP/1.1\r\n\r\nGET /ready");
    assertThat(answers).containsSubsequence("alive", "that will not do", "no such path", "ready");
  }

  @Test
  void headIsAnsweredLikeGetWithoutTheBody() throws IOException {
    assertThat(raw("HEAD /public-file HTTP/1.1\r\n\r\nGET /ready"))
        .containsSubsequence("200 OK", "content-length: " + FILE.length, "200 OK", "ready")
        .hasSizeLessThan(1_000);
    assertThat(raw("HEAD /health")).startsWith("HTTP/1.1 200").doesNotContain("alive");
    assertThat(raw("HEAD /metrics")).startsWith("HTTP/1.1 401");
    assertThat(raw("HEAD /json")).startsWith("HTTP/1.1 405");
  }

  @Test
  void theOperatorCredentialIsNotSentToANodeThatHasLeftTheFile() throws IOException {
    AtomicBoolean heard = new AtomicBoolean();
    site.routes().get("/heard", Access.PUBLIC, _ -> Response.json(heard.getAndSet(true)));
    Path renamed = cluster.path.resolveSibling("renamed.yaml");
    Files.writeString(renamed, Files.readString(cluster.path).replaceAll("\\bs1\\b", "s9"));
    try (OperatorClient client =
        new OperatorClient(ClusterFile.read(renamed), Duration.ofMillis(PATIENT_MS))) {
      assertThatThrownBy(() -> client.get("s9", "/heard", Boolean.class))
          .hasMessageContaining("another node, CN=s1");
      assertThat(client.isReady("origin1")).isTrue();
    }
    assertThat(heard).isFalse();
  }

  @Test
  void aCallThatLosesTheRaceWithCloseFailsLikeAnyOther() {
    OperatorClient closed = new OperatorClient(cluster.file, Duration.ofMillis(PATIENT_MS));
    closed.close();
    assertThatThrownBy(() -> closed.get("s1", NodeStatus.PATH, NodeStatus.class))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("shut down");
  }

  @Test
  void readinessGivesItsReason() throws IOException {
    site.readyUnless(() -> Optional.of("catching up"));
    assertThat(operator.isReady("s1")).isFalse();
    assertThat(operator.get("s1", NodeStatus.PATH, NodeStatus.class).problem())
        .isEqualTo("catching up");
    site.readyUnless(Optional::empty);
    assertThat(operator.isReady("s1")).isTrue();
  }

  @Test
  void aFailingPartIsNamedInReadinessStatusAndMetrics() throws IOException {
    site.parts().fails("origin2", "no answer");
    assertThat(operator.isReady("s1")).isTrue();
    site.parts().failsAndStopsNode("the disk", "it is read-only");
    assertThat(operator.isReady("s1")).isFalse();
    NodeStatus status = operator.get("s1", NodeStatus.PATH, NodeStatus.class);
    assertThat(status.problem()).isEqualTo("the disk fails: it is read-only");
    assertThat(status.warnings()).containsExactly("origin2 fails: no answer");
    site.parts().works("the disk");
    assertThat(operator.isReady("s1")).isTrue();
    assertThat(new String(operator.call("s1", "GET", "/metrics", new byte[0]), UTF_8))
        .contains("lumen_part_failing{part=\"origin2\"} 1", "{part=\"the disk\"} 0");
  }

  /** A request from a caller that has no certificate. */
  private static String raw(String line, String... headers) throws IOException {
    int port = cluster.file.member("origin1").address().port();
    try (Socket socket =
        Tls.jdkClient(server.keys())
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(PATIENT_MS);
      StringBuilder request = new StringBuilder(line + " HTTP/1.1\r\nconnection: close\r\n");
      Arrays.stream(headers).forEach(header -> request.append(header).append("\r\n"));
      socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Response serve(Request request, Path file) throws IOException {
    ByteRange range = ByteRange.of(request, Files.size(file));
    byte[] bytes = Files.readAllBytes(file);
    int length = (int) range.length();
    return Response.ranged(
        range, out -> out.send(length, buffer -> buffer.put(bytes, (int) range.start(), length)));
  }
}
