package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.keys.LocalCluster;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code lumen dashboard}, from the jar, in Chromium, in front of a real cluster and crowd. */
@Timeout(180)
class DashboardIT {
  private static final String SCENARIO =
      """
      name: dashboard
      seed: 5
      duration_s: 40
      byte_scale: 0.02
      generate: {viewers: 90, sites: 2, history: 0}
      faults:
        - {at_s: 12, do: crash, target: s2}
      """;

  /** A banner lasts a few seconds, and may come while the test waits for something else. */
  private static final String NOTE_BANNERS =
      """
      const shown = new Set();
      new MutationObserver(() => {
        for (const banner of document.querySelectorAll('#banners p')) {
          if (banner.checkVisibility()) shown.add(banner.textContent);
        }
      }).observe(document, {subtree: true, childList: true, characterData: true});
      window.hadBanner = words => [...shown].some(text => text.includes(words));
      """;

  private static final String IDENTITY = "keys/nodes/s1.pem";

  @TempDir Path folder;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes) {
      process.destroy();
      process.waitFor();
    }
  }

  @Test
  @Tag("alone")
  void showsTheCrowdAFireworkAndAFailover() throws Exception {
    try (Browser browser = new Browser()) {
      browser.beforeEachPage(NOTE_BANNERS);
      Path scenario = Files.writeString(folder.resolve("scenario.yaml"), SCENARIO);
      Path out = folder.resolve("out");
      lumen("run", scenario, "--out", out, "--network", "loopback");
      Path cluster = out.resolve("cluster.yaml");
      await().atMost(Duration.ofSeconds(60)).until(() -> Files.exists(out.resolve("logs/s1.log")));
      String listen = "127.0.0.1:" + LocalCluster.freePorts(1);
      Launched dashboard = lumen("dashboard", cluster, "--listen", listen);
      browser.open(dashboard.dashboardLink());

      browser.awaitText("#totals [data-field=viewers]", "^90$");
      browser.awaitText("#backends", "Origins2 / 2Registrars3 / 3Trace stores3 / 3");
      browser.awaitText("#rows tr", "^s1 .* [1-9][0-9]+% .* [0-9.]+ ms [0-9]+$");
      browser.awaitText("#map small", "^[1-5]");
      browser.awaitTrue("hadBanner('The crowd turned')");
      browser.awaitText("#events li", "s2went silent, with [0-9]+ viewers");
      browser.awaitTrue("hadBanner('more viewers since s2 went silent')");
      browser.awaitText("#mosaic .cell", "^s190$");
      browser.await(() -> assertThat(browser.texts("#layers span")).containsExactly("s1", "s2"));
      browser.awaitText("#totals [data-field=quality]", "^[2-4][0-9].[0-9] dB$");
      browser.screenshot("failover");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void tellsARestartFromADrainAndFromItsOwnPauseOverTls() throws Exception {
    try (LiveCluster cluster = LiveCluster.start(folder, 120);
        Browser browser = new Browser(Browser.trusting(List.of(folder.resolve(IDENTITY))))) {
      String listen = "127.0.0.1:" + LocalCluster.freePorts(1);
      Launched dashboard =
          lumen("dashboard", "cluster.yaml", "--listen", listen, "--certificate", IDENTITY);
      browser.open(dashboard.dashboardLink());
      Viewing viewing = new Viewing(cluster.ticket("ann"), cluster.address("s1"));
      try (HeadsetPlayer _ = viewing.trust(cluster.authority()).open()) {
        browser.awaitText("#mosaic .cell", "^s11$");
        browser.awaitText("#backends", "Origins2 / 2Registrars3 / 3Trace stores3 / 3");
        List<String> before = browser.texts("#events b");
        LiveCluster.pause(dashboard.process().toHandle(), Duration.ofSeconds(3));
        cluster.kill("origin2");
        browser.awaitText("#events li", "origin2has restarted");
        List<String> after = browser.texts("#events b");
        assertThat(after.subList(0, after.size() - before.size())).containsOnly("origin2");

        cluster.terminate("s1");
        browser.awaitText("#events li", "s1is draining, with 1 viewer");
        browser.awaitText("#events li", "s1has (stopped after its drain|restarted)$");
        assertThat(browser.texts("#events li")).noneMatch(line -> line.contains("s1went silent"));
      }
    }
  }

  @Test
  void aSiteThatStopsAfterASlowDrainIsNotTakenForCrashed() throws Exception {
    try (LiveCluster cluster = LiveCluster.start(folder, 120);
        Browser browser = new Browser()) {
      browser.open(cluster.up().dashboardLink());
      Viewing viewing = new Viewing(cluster.ticket("ann"), cluster.address("s1"));
      try (HeadsetPlayer _ = viewing.trust(cluster.authority()).open()) {
        browser.awaitText("#mosaic .cell", "^s11$");
        cluster.freeze("s2");
        cluster.terminate("s1");
        browser.awaitText("#events li", "s1is draining, with 1 viewer");
        cluster.pause("s2", Duration.ofSeconds(2));
        browser.awaitText("#events li", "s1(has stopped|has restarted|went silent)");
        assertThat(browser.texts("#events li"))
            .anyMatch(line -> line.matches(".*s1has (stopped after its drain|restarted)"))
            .noneMatch(line -> line.contains("s1went silent"));
      }
    }
  }

  private Launched lumen(Object... arguments) throws IOException {
    Launched launched = Launched.lumen(folder, arguments);
    processes.add(launched.process());
    return launched;
  }
}
