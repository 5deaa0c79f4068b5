package com.lumendome.system.shows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tickets;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Commands that have done only a part of their work say so. */
class FullAnswersTest {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final String FATE = "may still take effect|Nothing was changed";

  @TempDir Path folder;

  private final Map<String, Node> nodes = new HashMap<>();
  private Path file;
  private ClusterFile cluster;

  @BeforeEach
  void create() throws IOException {
    file = folder.resolve("cluster.yaml");
    int port = LocalCluster.freePorts(LocalCluster.ports(2));
    InProcess.lumen(folder, 0, "init", "--port=" + port, "--sites=2", "--byte-scale=0.01");
    cluster = ClusterFile.read(file);
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void aChangeTakesMostRegistrarsThoughEverySiteRuns() throws IOException {
    new Publisher(cluster.settings().shows()).publish("encore", 1, 2, 0.01, _ -> {});
    start("origin1", "registrar1", "s1", "s2");
    assertThat(lumen(3, "revoke", "--viewer", "ann")).containsPattern(FATE);
    assertThat(lumen(3, "unpublish", "encore")).containsPattern(FATE);

    start("registrar2");

    await().atMost(WAIT).untilAsserted(() -> lumen(0, "ticket", "encore", "ann"));
    lumen(0, "revoke", "--viewer", "ann");
    lumen(0, "unpublish", "encore");
  }

  @Test
  void aRevocationByTitleCoversEveryVersionThatWasSoldWithNoOriginUp() throws IOException {
    Publisher publisher = new Publisher(cluster.settings().shows());
    List<String> versions = new ArrayList<>();
    for (int seed = 1; seed <= 2; seed++) {
      versions.add(publisher.publish("encore", seed, 2, 0.01, _ -> {}).id().toString());
    }
    start("origin1", "registrar1", "registrar2", "s1");
    for (String version : versions) {
      await().atMost(WAIT).untilAsserted(() -> lumen(0, "ticket", version, "ann"));
    }
    nodes.remove("origin1").close();

    lumen(2, "revoke", "--viewer", "ann", "--show", "opener");
    lumen(0, "revoke", "--viewer", "ann", "--show", "encore");

    assertThat(nodes.get("s1").metrics().get("lumen.access.entries").gauge().value()).isEqualTo(2);
  }

  @Test
  void aStorefrontMayStillNameAReceiptWhichChangesNothing() throws IOException {
    new Publisher(cluster.settings().shows()).publish("encore", 1, 2, 0.01, _ -> {});
    start("origin2", "registrar1", "registrar2");
    await().atMost(WAIT).untilAsserted(() -> lumen(0, "ticket", "encore", "ann"));
    Tickets reader = nodes.get("origin2").tickets();

    long serial = reader.verify(sell("ann", "999999999999999999-5f3a9c1e")).viewerSerial();

    assertThat(reader.verify(lumen(0, "ticket", "encore", "ann").strip()).viewerSerial())
        .isGreaterThanOrEqualTo(serial);
  }

  /** As a storefront does. */
  private String sell(String viewer, String receipt) throws IOException {
    Map<String, Object> order =
        Map.of("show", "encore", "viewers", List.of(viewer), "after", Map.of(viewer, receipt));
    try (OperatorClient client = new OperatorClient(cluster, WAIT)) {
      return client
          .post("origin2", TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class)
          .tickets()
          .getFirst();
    }
  }

  @Test
  void aRemovedSitesRecordsAreMissedUntilTheOperatorHasErasedThem() throws IOException {
    start("origin1", "registrar1", "registrar2", "traces1", "traces2", "traces3", "s1", "s2");
    String withSite = Files.readString(file);
    await().atMost(WAIT).untilAsserted(() -> lumen(0, "viewings"));
    lumen(2, "viewings", "--forget-site", "s2");
    removeSite();

    assertThat(lumen(3, "viewings")).contains("the site s2 has left");
    assertThat(lumen(3, "traces delete", "--viewer", "ann")).contains("the site s2 has left");
    lumen(0, "viewings", "--forget-site", "s2");
    await().atMost(WAIT).untilAsserted(() -> lumen(0, "viewings"));
    lumen(0, "traces delete", "--viewer", "ann");

    AtomicFiles.write(file, withSite.getBytes(UTF_8));
    lumen(0, "map apply");
    start("s2");
    removeSite();
    assertThat(lumen(3, "viewings")).contains("the site s2 has left");
  }

  @Test
  void nothingIsMissedOfASiteThatGoesOnInItsFolderUnderANewId() throws IOException {
    start("origin1", "registrar1", "registrar2", "traces1", "traces2", "traces3", "s1", "s2");
    stopSite();
    String renamed =
        Files.readString(file)
            .replace("- id: s2\n", "- id: s9\n    data: data/s2\n")
            .replace("[s2]", "[s9]");
    AtomicFiles.write(file, renamed.getBytes(UTF_8));
    lumen(0, "keys issue");
    lumen(0, "map apply");
    cluster = ClusterFile.read(file);

    start("s9");

    await().atMost(WAIT).untilAsserted(() -> lumen(0, "viewings"));
  }

  /** Waits until the log knows that the site is in use. */
  private void stopSite() {
    try (OperatorClient client = new OperatorClient(cluster, WAIT)) {
      await()
          .atMost(WAIT)
          .until(
              () ->
                  client
                      .get("origin1", "/v1/access/summary", JsonNode.class)
                      .get("used_sites")
                      .toString()
                      .contains("s2"));
    }
    nodes.remove("s2").close();
  }

  private void removeSite() throws IOException {
    stopSite();
    String without =
        Files.readString(file).replaceFirst("  - id: s2\n(    .*\n?)+", "").replace("[s2]", "[]");
    AtomicFiles.write(file, without.getBytes(UTF_8));
    lumen(0, "map apply");
  }

  private void start(String... ids) throws IOException {
    for (String id : ids) {
      nodes.put(id, InProcess.start(file, id, cluster.member(id).role()));
    }
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
