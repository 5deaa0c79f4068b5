package com.lumendome.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.Tls;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class DashboardTest {
  @TempDir Path folder;
  private Path file;
  private int firstPort;
  private ClusterFile cluster;
  private Keys keys;
  private Dashboard dashboard;
  private HttpClient client;

  @BeforeEach
  void start() throws IOException {
    file = folder.resolve("cluster.yaml");
    firstPort = LocalCluster.freePorts(LocalCluster.ports(3));
    save(2);
    keys = new Keys(cluster.settings().keys());
    client = HttpClient.newBuilder().sslContext(Tls.jdkClient(keys)).build();
    dashboard = Dashboard.start(file);
  }

  @AfterEach
  void stop() {
    dashboard.close();
    client.shutdownNow();
  }

  @Test
  void theFleetNeedsTheOperatorsTokenOrTheLinksKey() throws Exception {
    assertThat(get("/api/fleet", null).statusCode()).isEqualTo(401);
    assertThat(get("/api/fleet", "wrong").statusCode()).isEqualTo(401);
    assertThat(get("/api/fleet", keys.operatorToken()).statusCode()).isEqualTo(200);
    assertThat(get("/api/fleet", linkKey()).statusCode()).isEqualTo(200);
    assertThat(get("/api/fleet?site=mistyped", "wrong").statusCode()).isEqualTo(401);
    assertThat(get("/api/fleet?site=mistyped", linkKey()).statusCode()).isEqualTo(404);
  }

  @Test
  void aRushOfViewersAllGetThePage() throws Exception {
    List<Socket> rush = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      rush.add(new Socket(dashboard.link().getHost(), dashboard.link().getPort()));
    }
    for (Socket viewer : rush.reversed()) {
      try (viewer) {
        viewer.getOutputStream().write("GET /viewer/ HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(viewer.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      }
    }
  }

  @Test
  void theTokenThatTheFormNamesIsAdmittedAndTheStorefrontsIsNot() throws Exception {
    assertThat(get("/", null).body()).contains("keys/operator/metrics-token");
    assertThat(get("/api/fleet", keys.token(Privilege.METRICS).orElseThrow()).statusCode())
        .isEqualTo(200);
    assertThat(get("/api/fleet", keys.token(Privilege.TICKETS).orElseThrow()).statusCode())
        .isEqualTo(401);
  }

  @Test
  void aNodeThatRefusesTheCredentialIsNotCalledSilent() throws Exception {
    AtomicFiles.write(keys.tokenFile(Privilege.OPERATOR), "a".repeat(64).getBytes(UTF_8));
    await().until(() -> get("/api/fleet", "a".repeat(64)).statusCode() == 200);
    try (Node origin = new Node(file, "origin1", Role.ORIGIN)) {
      origin.start();
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> fleet().at("/backends/0/health").asString().equals("locked"));
    }
  }

  @Test
  void anOriginWithThousandsOfWarningsIsNotSilent() throws Exception {
    try (Node origin = new Node(file, "origin1", Role.ORIGIN)) {
      for (int show = 0; show < 2_000; show++) {
        origin.parts().isSilent("show " + "%064d".formatted(show), "its bucket does not answer");
      }
      origin.start();
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> fleet().at("/backends/0/warnings").size() == 2_000);
    }
  }

  @Test
  void viewersThatAreOnlyTryingASiteAreNotCounted() {
    ObjectNode status =
        Json.MAPPER.createObjectNode().put("viewers", 24).put("trying", 20).put("draining", false);
    List.of("capacity", "link_rate", "base_rate", "granted_rate", "price", "base_misses")
        .forEach(name -> status.put(name, 1));
    status.set("gaze", Json.MAPPER.valueToTree(new int[72]));
    status.set("levels", Json.MAPPER.valueToTree(new int[72]));
    assertThat(Figures.of(status, List.of()).viewers()).isEqualTo(4);
  }

  @Test
  void anEmptyTokenFileAdmitsNobody() throws Exception {
    Files.writeString(keys.tokenFile(Privilege.OPERATOR), "");
    awaitRounds();
    assertThat(get("/api/fleet", "").statusCode()).isEqualTo(401);
    assertThatThrownBy(() -> Dashboard.start(file)).hasMessageContaining("it is empty");
  }

  @Test
  void aFileThatIsCutOffBeforeItsSitesIsIgnored() throws Exception {
    String whole = Files.readString(file);
    Files.writeString(file, whole.substring(0, whole.indexOf("\nsites:") + 1));
    awaitRounds();
    assertThat(fleet().get("sites")).hasSize(2);
  }

  private void awaitRounds() throws Exception {
    long beforeMs = fleet().get("now_ms").asLong();
    await().until(() -> fleet().get("now_ms").asLong() > beforeMs + 1_500);
  }

  @Test
  void noNodeAcceptsTheLinksKey() throws Exception {
    String status = "https://" + cluster.member("s1").address() + "/v1/status";
    try (Node edge = new Node(file, "s1", Role.EDGE)) {
      edge.start();
      assertThat(get(status, keys.operatorToken()).statusCode()).isEqualTo(200);
      assertThat(get(status, linkKey()).statusCode()).isEqualTo(401);
    }
  }

  @Test
  void aNewTokenEndsTheOldLink() throws Exception {
    String old = linkKey();
    new KeyMaker(cluster, InstantSource.system()).replaceToken(Privilege.OPERATOR);
    await().until(() -> get("/api/fleet", old).statusCode() == 401);
    assertThat(get("/api/fleet", keys.operatorToken()).statusCode()).isEqualTo(200);
  }

  @Test
  void theMetricsCredentialAloneIsEnough() throws Exception {
    String metrics = Files.readString(keys.tokenFile(Privilege.METRICS)).strip();
    Files.delete(keys.tokenFile(Privilege.OPERATOR));
    try (Node origin = new Node(file, "origin1", Role.ORIGIN)) {
      origin.readyUnless(() -> Optional.of("warming up"));
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> get("/api/fleet", metrics).statusCode() == 200);
      origin.start();
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> String.valueOf(get("/api/fleet", metrics).body()).contains("warming up"));
    }
  }

  @Test
  void followsANodeFromUnreadyToSilent() throws Exception {
    try (Node origin = new Node(file, "origin1", Role.ORIGIN)) {
      origin.readyUnless(() -> Optional.of("warming up"));
      origin.start();
      await().until(() -> fleet().at("/backends/0/health").asString().equals("unready"));
      assertThat(fleet().at("/backends/0/note").asString()).isEqualTo("warming up");
    }
    await().until(() -> fleet().at("/backends/0/health").asString().equals("silent"));
  }

  @Test
  void saysWhyASitesStatusCannotBeUsed() throws Exception {
    try (Node edge = new Node(file, "s1", Role.EDGE)) {
      edge.describeWith(() -> Map.of("gaze", new int[3], "levels", new int[3]));
      edge.start();
      await().until(() -> fleet().at("/sites/0/note").asString().contains("72 tiles"));
    }
  }

  @Test
  void aSiteAddedToTheClusterFileAppears() throws Exception {
    assertThat(fleet().get("sites")).hasSize(2);
    save(3);
    await().until(() -> fleet().get("sites").size() == 3);
  }

  @Test
  void servesItsOwnFilesAndNothingElseInTheJar() throws Exception {
    for (String path : new String[] {"/", "/app.js", "/uplot/uPlot.esm.js", "/viewer/app.js"}) {
      HttpResponse<String> page = get(path, null);
      assertThat(page.statusCode()).as(path).isEqualTo(200);
      assertThat(page.headers().firstValue("content-security-policy").orElseThrow())
          .startsWith("default-src 'self'");
    }
    for (String path :
        new String[] {"/none.js", "/viewer/../dashboard/app.js", "/%2e%2e/viewer/app.js"}) {
      assertThat(get(path, null).statusCode()).as(path).isEqualTo(404);
    }
  }

  @Test
  void theViewersPageNamesOneScriptWhichComesCompressedAndMayBeKept() throws Exception {
    List<String> scripts =
        Pattern.compile("[\\w-]+\\.js[^\"]*")
            .matcher(get("/viewer/", null).body())
            .results()
            .map(it -> "/viewer/" + it.group())
            .toList();
    assertThat(scripts).hasSize(1);
    String module = scripts.getFirst();
    assertThat(get(module, null).body()).contains("DIALED_TO_ASK").doesNotContain("hedge.js");

    HttpRequest.Builder request =
        HttpRequest.newBuilder(dashboard.link().resolve(module)).header("accept-encoding", "gzip");
    HttpResponse<byte[]> packed =
        client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    assertThat(new GZIPInputStream(new ByteArrayInputStream(packed.body())))
        .hasContent(get(module, null).body());
    assertThat(packed.headers().firstValue("cache-control").orElseThrow()).contains("immutable");
    assertThat(get(module + "0", null).headers().firstValue("cache-control")).contains("no-cache");
    request.header("if-none-match", packed.headers().firstValue("etag").orElseThrow());
    assertThat(client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
        .isEqualTo(304);
  }

  @Test
  void comesBackAtTheSameAddressUnlessThatIsTaken() throws Exception {
    URI link = dashboard.link();
    dashboard.close();
    dashboard = Dashboard.start(file);
    assertThat(dashboard.link()).isEqualTo(link);
    try (Dashboard second = Dashboard.start(file)) {
      assertThat(second.link().getPort()).isNotEqualTo(link.getPort());
    }
  }

  @Test
  void refusesPlainHttpBeyondLoopback() {
    assertThatThrownBy(() -> Dashboard.start(file, Address.parse("0.0.0.0:7080"), Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--certificate");
  }

  @Test
  void speaksTlsWithACertificateAndNamesABadOne() throws Exception {
    Address address = Address.loopback(firstPort + LocalCluster.ports(3) - 1);
    assertThatThrownBy(() -> Dashboard.start(file, address, Optional.of(file)))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(file + ": not a readable PEM file");
    try (Dashboard secure = Dashboard.start(file, address, Optional.of(keys.identityFile("s1")))) {
      assertThat(secure.link()).hasScheme("https");
      assertThat(get(secure.link().toString(), null).body()).contains("Lumen Dome");
    }
  }

  private void save(int sites) throws IOException {
    cluster = LocalCluster.of(Settings.defaults(folder), sites, firstPort);
    KeyMaker.issueMissing(cluster);
    cluster.write(file);
  }

  private String linkKey() {
    return dashboard.link().getFragment().substring("key=".length());
  }

  private JsonNode fleet() throws Exception {
    return Json.MAPPER.readTree(get("/api/fleet", linkKey()).body());
  }

  private HttpResponse<String> get(String path, String credential) throws Exception {
    String base = path.startsWith("/") ? "http://" + dashboard.link().getAuthority() : "";
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path));
    if (credential != null) {
      request.header("authorization", "Bearer " + credential);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
