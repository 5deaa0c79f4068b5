package com.lumendome.system.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.NodeStatus;
import com.lumendome.system.browser.Browser;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The site s1 gets a second machine, s3, while a browser watches there. Its neighbor is s2. */
@Timeout(300)
@Tag("alone")
class MachinesIT {
  private static final String STAGE_TILE = "#map b:nth-of-type(43)";

  @TempDir Path folder;
  private final Map<String, String> edges = new HashMap<>();

  @Test
  void aViewerStaysInASiteThatGrowsIsResizedAndLosesAMachine() throws Exception {
    try (Browser browser = new Browser("--enable-unsafe-swiftshader");
        LiveCluster cluster = LiveCluster.start(folder, 240, 3, this::withoutTheThird)) {
      String dashboard = cluster.up().output().replaceAll("(?s).*Dashboard: (\\S+).*", "$1");
      String link =
          lumen("ticket", "cluster.yaml", "encore", "ann", "--link", dashboard, "--site", "s1");
      browser.resize(800, 500);
      browser.open(URI.create(link.strip()));
      browser.find("#show-figures").click();
      browser.awaitText("#site", "^s1$");

      shareALinkOf(8_000);
      assertThat(lumen("validate", "cluster.yaml")).contains("s1", "s2").doesNotContain("s3");
      shareALinkOf(16_000);

      // With the neighbor frozen, only the site's own machines can take the viewer.
      cluster.freeze("s2");
      lumen("drain", "cluster.yaml", "s1");
      browser.awaitText("#site", "^s3");
      lumen("drain", "cluster.yaml", "s1", "--undo");
      cluster.freeze("s3");
      browser.awaitText("#site", "^s1$");
      browser.driver.executeScript("seek.value = 0; seek.dispatchEvent(new Event('change'))");
      browser.awaitTrue("seek.valueAsNumber >= 1");
      browser.awaitText(STAGE_TILE, "[1-5]");
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(InProcess.lumen(file(), 3, "status"))
                      .contains("50% of the link of s1", "it does not hear s3"));

      browser.open(URI.create(dashboard.replace("#", "?site=s1#")));
      browser.awaitText("#machines", "^s1.* viewers, .*s3silent$");
      browser.awaitText("#totals", "Sites up1 / 2 ?Edges up1 / 3");
    }
  }

  private String withoutTheThird(String text) {
    for (SiteSpec site : ClusterFile.read(file()).sites()) {
      edges.put(
          site.id(),
          "id: %s, address: '%s', viewer_address: '%s', cache_memory_mb: %d"
              .formatted(
                  site.id(),
                  site.member().address(),
                  site.viewerAddress(),
                  NodeLauncher.SMALL_CACHE_MB));
    }
    return withFirstSite(
        text.replace("security: tls", "security: plain"), edges.get("s1") + ", link_mbps: 10000");
  }

  private String withFirstSite(String text, String keys) {
    return text.substring(0, text.indexOf("\nsites:"))
        + "\nsites: [{%s, neighbors: [s2]}, {%s, link_mbps: 10000, neighbors: [s1]}]\n"
            .formatted(keys, edges.get("s2"));
  }

  /** Edits the file, and waits until the two machines' shares add up to that link. */
  private void shareALinkOf(int mbps) throws IOException {
    String site =
        "id: s1, link_mbps: %d, edges: [{%s}, {%s}]"
            .formatted(mbps, edges.get("s1"), edges.get("s3"));
    AtomicFiles.write(file(), withFirstSite(Files.readString(file()), site).getBytes(UTF_8));
    ClusterFile cluster = ClusterFile.read(file());
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      await()
          .atMost(Duration.ofSeconds(90))
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(shareRate(client, "s1") + shareRate(client, "s3"))
                      .isCloseTo(
                          cluster.linkMbpsAt("s1") * 1e6 / 8 * LinkBudget.PAYLOAD_SHARE,
                          withinPercentage(1)));
    }
  }

  private static double shareRate(OperatorClient client, String edge) throws IOException {
    NodeStatus status = client.get(edge, NodeStatus.PATH, NodeStatus.class);
    JsonNode detail = Json.MAPPER.valueToTree(status.detail());
    assertThat(status.problem()).isNull();
    return detail.path("link_rate").asDouble();
  }

  private String lumen(Object... arguments) throws IOException, InterruptedException {
    return Launched.lumen(folder, arguments).exitsWith(0);
  }

  private Path file() {
    return folder.resolve("cluster.yaml");
  }
}
