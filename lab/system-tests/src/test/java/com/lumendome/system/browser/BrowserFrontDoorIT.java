package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.access.WatchLink;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Privilege;
import com.lumendome.origin.sales.ShowingOffice;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Routing and showings, for the Java player and the browser, at sites in Oslo and Tokyo. */
@Timeout(180)
class BrowserFrontDoorIT {
  private static final Duration WAIT = Duration.ofSeconds(60);

  private static final String WRONG_CLOCK =
      "const { now } = Date; Date.now = () => now() + 7200000;";

  @TempDir static Path folder;
  private static LiveCluster cluster;
  private static Dashboard dashboard;
  private static Browser browser;
  private static OperatorClient storefront;

  @BeforeAll
  static void start() throws Exception {
    Files.writeString(folder.resolve("ranges.csv"), "127.0.0.0/8,s2\n198.51.100.0/24,60,11\n");
    cluster =
        LiveCluster.start(
            folder,
            200,
            text ->
                "address_ranges: ranges.csv\n"
                    + text.replace("- id: s1", "- location: [59.9, 10.7]\n    id: s1")
                        .replace("- id: s2", "- location: [35.7, 139.7]\n    id: s2"));
    List<Path> identities =
        Stream.of("s1", "s2").map(id -> folder.resolve("keys/nodes/" + id + ".pem")).toList();
    Path file = folder.resolve("cluster.yaml");
    storefront = new OperatorClient(ClusterFile.read(file), Privilege.TICKETS, WAIT);
    dashboard =
        Dashboard.start(
            file, Address.loopback(LocalCluster.freePorts(1)), Optional.of(identities.getFirst()));
    browser = new Browser("--enable-unsafe-swiftshader", Browser.trusting(identities));
    browser.resize(800, 500); // Pixels are drawn by the CPU here.
  }

  @AfterAll
  static void stop() {
    try (Browser _ = browser;
        Dashboard _ = dashboard;
        OperatorClient _ = storefront;
        LiveCluster _ = cluster) {
      // Any may not have started.
    }
  }

  @Test
  void aSaleRoutesEachViewerByItsLocationOrAddressAndRefusesNonsense() throws Exception {
    Map<String, Object> order =
        Map.of(
            "show",
            "encore",
            "viewers",
            List.of("ann", "bob"),
            "location",
            Arrays.asList(List.of(35, 135.5), null),
            "address",
            "198.51.100.9");
    await()
        .atMost(WAIT)
        .untilAsserted(
            () ->
                assertThat(buy(order).sites())
                    .containsExactly(
                        List.of(cluster.address("s2"), cluster.address("s1")),
                        List.of(cluster.address("s1"), cluster.address("s2"))));
    await()
        .atMost(WAIT)
        .until(
            () ->
                lumen(
                        0,
                        "route",
                        "cluster.yaml",
                        "encore",
                        "--location",
                        "-33.9,151.2",
                        "--ask",
                        "s1")
                    .contains("near -33.9,151.2 to s2"));

    for (Object location :
        List.of("Oslo", List.of(91, 0), List.of(1), List.of(List.of(1, 2), List.of(1, 2)))) {
      assertThatThrownBy(
              () -> buy(Map.of("show", "encore", "viewers", List.of("ann"), "location", location)))
          .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(400));
    }
  }

  @Test
  void aLinkThatNamesOsloPlaysInTokyoForAnAddressThere() throws Exception {
    try (HeadsetPlayer player = viewing(cluster.ticket("cy")).routed().open()) {
      await().atMost(WAIT).until(() -> player.frame().isPresent());
      // A neighbor may win the first dial, and the player then goes home.
      await().atMost(WAIT).until(() -> player.stats().site(), "s2"::equals);
    }
    WatchLink oslo =
        new WatchLink(ClusterFile.read(folder.resolve("cluster.yaml")), dashboard.link(), "s1");
    browser.open(URI.create(oslo.routed(cluster.ticket("di"))));
    browser.awaitTrue("document.body.dataset.state === 'playing'");
    browser.find("#show-figures").click();
    browser.awaitText("#site", "s2");
  }

  @Test
  void earlyViewersWaitInTheLobbyWithFullBuffersUntilTheShowingIsCancelled() throws Exception {
    lumen(0, "showing", "schedule", "cluster.yaml", "encore", "--name", "gala", "--in-s", 500);
    assertThat(
            lumen(
                2, "showing", "schedule", "cluster.yaml", "encore", "--name", "gala", "--in-s", 9))
        .contains("already");
    assertThat(lumen(0, "showing", "list", "cluster.yaml")).contains("gala");
    openInBrowser("gala", "ed");
    try (HeadsetPlayer player = viewing(ticket("gala", "flo")).open()) {
      browser.awaitText("body[data-state=lobby] #error-heading", "encore. is about to begin");
      browser.screenshot("lobby");
      await().atMost(WAIT).until(() -> player.stats().bufferedUs() >= 8_000_000);
      assertThat(player.state()).isEqualTo(PlaybackState.WAITING);
      assertThat(player.show().orElseThrow().title()).isEqualTo("encore");
      assertThat(player.untilStart()).isBetween(Duration.ofSeconds(300), Duration.ofSeconds(500));

      lumen(0, "showing", "cancel", "cluster.yaml", "gala");
      await()
          .atMost(WAIT)
          .untilAsserted(() -> assertThatThrownBy(player::frame).hasMessageContaining("cancelled"));
      browser.awaitText("#error-heading", "^This showing has been cancelled$");
      browser.driver.navigate().refresh();
      browser.awaitText("#error-heading", "^This showing has been cancelled$");
    }
  }

  @Test
  void latecomersToAPrivateShowingComeIntoStepWhateverTheirClocksSay() throws Exception {
    Showing party =
        storefront.post(
            "origin2",
            ShowingOffice.PRIVATE_PATH,
            Map.of("show", "encore", "in_s", -20),
            Showing.class);
    assertThat(storefront.get("origin1", ShowingOffice.PATH, Showing[].class))
        .doesNotContain(party);
    try (HeadsetPlayer player = viewing(ticket(party.name(), "gus")).open()) {
      await()
          .atMost(WAIT)
          .until(
              () ->
                  player
                      .frame()
                      .filter(
                          it ->
                              Math.abs(
                                      System.currentTimeMillis()
                                          - party.startMs()
                                          - it.positionUs() / 1_000)
                                  < 50)
                      .isPresent());
    }
    try (AutoCloseable _ = browser.beforeEachPage(WRONG_CLOCK)) {
      openInBrowser(party.name(), "hal");
      browser.awaitTrue("document.body.dataset.state === 'playing'");
      browser.driver.executeScript(
          """
          return import(document.querySelector('script').src).then(({ Playhead }) => {
            const { advance } = Playhead.prototype;
            Playhead.prototype.advance = function (nowMs) {
              advance.call(this, nowMs);
              window.beganAtMs = Date.now() - 7200000 - this.positionMs;
            };
          });
          """);
      browser.awaitTrue(
          "seek.disabled && Math.abs(window.beganAtMs - " + party.startMs() + ") < 50");
    }
  }

  @Test
  void aRequestForAShowingMayBeRepeatedAtAnotherOrigin() throws IOException {
    Map<String, Object> plan =
        Map.of("show", "encore", "name", "twice", "starts", Instant.now().plusSeconds(900));
    Showing first = storefront.post("origin1", ShowingOffice.PRIVATE_PATH, plan, Showing.class);

    assertThat(storefront.post("origin2", ShowingOffice.PRIVATE_PATH, plan, Showing.class))
        .isEqualTo(first);
  }

  @AfterEach
  void leave() {
    browser.open(URI.create("about:blank"));
  }

  private static void openInBrowser(String showing, String viewer) throws Exception {
    String printed =
        lumen(
            0,
            "ticket",
            "cluster.yaml",
            "encore",
            viewer,
            "--showing",
            showing,
            "--link",
            dashboard.link());
    browser.open(
        URI.create(
            printed.lines().filter(line -> line.startsWith("https:")).findFirst().orElseThrow()));
  }

  private static String ticket(String showing, String viewer) throws IOException {
    return buy(Map.of("showing", showing, "viewers", List.of(viewer))).tickets().getFirst();
  }

  private static TicketOffice.Issued buy(Map<String, Object> order) throws IOException {
    return storefront.post("origin1", TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);
  }

  private static Viewing viewing(String ticket) {
    return new Viewing(ticket, cluster.address("s1")).trust(cluster.authority());
  }

  private static String lumen(int status, Object... arguments) throws Exception {
    return Launched.lumen(folder, arguments).exitsWith(status);
  }
}
