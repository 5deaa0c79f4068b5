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
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two regions of two sites, of which one stops answering for good. */
@Tag("alone")
@Timeout(180)
class BrowserLostRegionIT {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final Pattern NEIGHBORS = Pattern.compile("neighbors: \\[.*]");

  @TempDir Path folder;

  @Test
  void bothPlayersGoOnAtARefugeThatHomeHasNamedAndANewcomerIsRoutedToOne() throws Exception {
    List<Path> identities =
        Stream.of("s1", "s2", "s3", "s4")
            .map(id -> folder.resolve("keys/nodes/" + id + ".pem"))
            .toList();
    Path file = folder.resolve("cluster.yaml");
    try (LiveCluster cluster = LiveCluster.start(folder, 200, 4, BrowserLostRegionIT::inPairs);
        Dashboard dashboard =
            Dashboard.start(
                file,
                Address.loopback(LocalCluster.freePorts(1)),
                Optional.of(identities.getFirst()));
        Browser browser = new Browser("--enable-unsafe-swiftshader", Browser.trusting(identities));
        HeadsetPlayer player =
            new Viewing(cluster.ticket("ann"), cluster.address("s1"))
                .trust(cluster.authority())
                .open()) {
      WatchLink links = new WatchLink(ClusterFile.read(file), dashboard.link(), "s1");
      String bare = links.routed(cluster.ticket("bob")).replaceAll("&(refuge|route)=[^&]*", "");
      browser.resize(800, 500); // Pixels are drawn by the CPU here.
      browser.open(URI.create(bare));
      browser.awaitTrue("document.body.dataset.state === 'playing'");
      browser.find("#show-figures").click();
      browser.awaitText("#site", "^s1$");
      browser.awaitText("#buffer", "^(9|1[0-9])\\.");
      await()
          .atMost(WAIT)
          .until(player::stats, it -> it.site().equals("s1") && it.bufferedUs() >= 9_000_000);
      long stalledUs = player.stats().stalledUs();
      long pastTheBufferUs = player.stats().positionUs() + 14_000_000;
      List<String> stalls = browser.texts("#stalls");

      cluster.freeze("s1");
      cluster.freeze("s2");
      await().atMost(WAIT).until(() -> player.stats().positionUs() > pastTheBufferUs);

      assertThat(player.stats().site()).isIn("s3", "s4");
      assertThat(player.stats().stalledUs()).isEqualTo(stalledUs);
      browser.awaitText("body[data-state=playing] #site", "^s[34] \\(away\\)$");
      assertThat(browser.texts("#stalls")).isEqualTo(stalls);

      browser.open(URI.create("about:blank"));
      browser.open(URI.create(links.routed(cluster.ticket("cy"))));
      browser.awaitTrue("document.body.dataset.state === 'playing'");
      browser.find("#show-figures").click();
      browser.awaitText("#site", "^s[34]$");
    }
  }

  private static String inPairs(String clusterFile) {
    Iterator<String> partners = List.of("s2", "s1", "s4", "s3").iterator();
    return NEIGHBORS.matcher(clusterFile).replaceAll(_ -> "neighbors: [" + partners.next() + "]");
  }
}
