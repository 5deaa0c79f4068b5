package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.access.WatchLink;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.web.Dashboard;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Two sites with room for one viewer each, and three viewers. */
@Tag("alone")
@Timeout(180)
class BrowserWaitingIT {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final String PLAYS = "document.body.dataset.state === 'playing'";
  private static final String NOTE_FIRST_DIAL =
      """
      window.WebSocket = class extends WebSocket {
        constructor(url) {
          super(url);
          window.firstPort ??= Number(new URL(url).port);
        }
      };
      """;

  @TempDir Path folder;

  @Test
  void aPageKeepsItsPlaceThroughAReloadAndGivesItUpAtTheEnd() throws Exception {
    List<Path> identities =
        Stream.of("s1", "s2").map(id -> folder.resolve("keys/nodes/" + id + ".pem")).toList();
    Path file = folder.resolve("cluster.yaml");
    try (LiveCluster cluster = LiveCluster.start(folder, 200, BrowserWaitingIT::onePlaceEach);
        Dashboard dashboard =
            Dashboard.start(
                file,
                Address.loopback(LocalCluster.freePorts(1)),
                Optional.of(identities.getFirst()));
        Browser browser = new Browser("--enable-unsafe-swiftshader", Browser.trusting(identities));
        AutoCloseable _ = browser.beforeEachPage(NOTE_FIRST_DIAL);
        HeadsetPlayer ann = open(cluster, "ann", "s1")) {
      await().atMost(WAIT).until(ann::stats, it -> it.positionUs() > 0);
      WatchLink links = new WatchLink(ClusterFile.read(file), dashboard.link(), "s1");
      browser.resize(500, 400); // Pixels are drawn by the CPU here.
      browser.open(URI.create(links.with(cluster.ticket("bob"))));
      browser.awaitTrue(PLAYS);

      try (HeadsetPlayer cy = open(cluster, "cy", "s2")) {
        await().atMost(WAIT).until(cy::stats, it -> it.stalledUs() > 1_000_000);
        browser.driver.navigate().refresh();
        browser.awaitTrue(PLAYS);
        assertThat(cy.stats().site()).isEmpty();
        assertThat(browser.number("firstPort"))
            .isEqualTo(URI.create(cluster.address("s2")).getPort());

        browser.find("input[type=range]#seek").sendKeys(Keys.END);
        browser.awaitTrue("document.body.dataset.state === 'ended'");
        await().atMost(WAIT).until(cy::stats, it -> it.positionUs() > 2_000_000);
        browser.awaitTrue("document.body.dataset.state === 'ended'");

        String title = browser.texts("#title").getFirst();
        browser.open(URI.create("about:blank"));
        browser.open(URI.create(links.with(cluster.ticket("di"))));
        browser.awaitText("#error", "waiting for a place");
        browser.await(() -> assertThat(browser.texts("#title")).containsExactly(title));
        assertThat(title).isNotEmpty();
      }
    }
  }

  private static HeadsetPlayer open(LiveCluster cluster, String viewer, String site)
      throws Exception {
    return new Viewing(cluster.ticket(viewer), cluster.address(site))
        .trust(cluster.authority())
        .open();
  }

  private static String onePlaceEach(String clusterFile) {
    return clusterFile
        .replace("byte_scale: 0.05", "byte_scale: 0.2")
        .replaceAll("(?m)^( +)link_mbps: .*", "$1link_mbps: 2.2\n$1capacity: 1");
  }
}
