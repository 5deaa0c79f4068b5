package com.lumendome.system.storefront;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.ClusterFile;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.keys.Privilege;
import com.lumendome.media.Pose;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.sample.Watch;
import com.lumendome.system.browser.Browser;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** A shop's side of a running cluster. The show lasts 12 s, and its second song begins at 6. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StorefrontIT {
  /** Tile 33 is just above the horizon, from 90 to 120 degrees. */
  private static final Pose RIGHT = new Pose(105, 15);

  @TempDir static Path folder;
  private static LiveCluster cluster;
  private static ClusterFile file;
  private static StorefrontApi api;

  @BeforeAll
  static void start() throws Exception {
    cluster = LiveCluster.start(folder, 12);
    file = ClusterFile.read(folder.resolve("cluster.yaml"));
    api = new StorefrontApi(file);
    Path songs = Files.writeString(folder.resolve("songs.txt"), "0:00 Opener\n0:06 <b>Finale\n");
    lumen("about", "encore", "--songs=" + songs);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  @Order(1)
  void reportsSayWhoPlayedWhichSongAndWhereTheyLooked() throws Exception {
    List<HeadsetPlayer> players = new ArrayList<>();
    for (String viewer : List.of("a", "b", "c", "d", "e")) {
      players.add(watch(sell(viewer, "\"order\": \"№ 7\"")));
    }
    players.add(watch(sell("f", "\"song\": \"<b>Finale\"")));
    play(players, () -> players.stream().allMatch(HeadsetPlayer::ended));
    players.forEach(HeadsetPlayer::close);

    await().until(() -> plays().equals(List.of(5, 6)));
    assertThat(api.get("/v1/shows/{show}/plays", "").at("/songs/1").toString())
        .contains("\"title\":\"<b>Finale\"", "\"countries\":{\"ZZ\":6}");
    assertThat(api.get("/v1/shows/{show}/plays", "?until=1000").at("/whole/plays").asInt(-1))
        .isZero();
    JsonNode page = api.get("/v1/viewings", "?viewer=a");
    assertThat(page.at("/viewings/0/order").asString()).isEqualTo("№ 7");
    assertThat(page.at("/missing")).isEmpty();
    assertThat(viewers("?page=0-2147483648"))
        .doesNotContainAnyElementsOf(viewers("?page=2147483648-4294967296"));
    assertThat(viewers("?show=encore")).containsOnly("a", "b", "c", "d", "e", "f");

    JsonNode heat = await().until(() -> heat("?from_s=3&until_s=9"), it -> it.size() == 6);
    assertThat(heat.at("/0/at_s").asInt()).isEqualTo(3);
    assertThat(heat.at("/0/shares/33").asDouble()).isGreaterThan(0.05);
    assertThat(heat.at("/0/shares/27").asDouble()).isZero();
  }

  @Test
  @Order(2)
  void theDashboardDrawsTheHeatMap() throws Exception {
    try (Browser browser = new Browser()) {
      browser.open(cluster.up().dashboardLink());
      browser.find("#open-heat").click();
      String id = api.get("/v1/viewings", "?viewer=a").at("/viewings/0/cid").asString();
      for (String name : List.of(id.substring(0, 8), "encore")) {
        browser.find("#heat-show").clear();
        browser.find("#heat-show").sendKeys("other\n");
        browser.awaitText("#heat-note", "no show has this id or title");
        browser.find("#heat-show").clear();
        browser.find("#heat-show").sendKeys(name + "\n");
        browser.awaitText("#heat-note", "^encore at 0:00");
      }
      browser.find("#heat-time").sendKeys(Keys.RIGHT, Keys.RIGHT, Keys.RIGHT);

      browser.awaitText("#heat-note", "^encore at 0:03$");
      browser.awaitText("#heat-map .tile:nth-child(34)", "%");
      assertThat(
              browser.number("document.querySelector('#heat-map').children[27].textContent.length"))
          .as("a tile behind them")
          .isZero();
      browser.screenshot("heat");
    }
  }

  @Test
  @Order(2)
  void aScriptSellsPlaysReportsAndRefundsWithoutTheOperatorsToken() throws Exception {
    Path keys = folder.resolve("shop");
    for (String name :
        List.of("public/ca.pem", "operator/tickets-token", "operator/reports-token")) {
      Files.createDirectories(keys.resolve(name).getParent());
      Files.copy(folder.resolve("keys").resolve(name), keys.resolve(name));
    }
    String player =
        "'%s/bin/java' -cp '%s' %s"
            .formatted(
                System.getProperty("java.home"),
                System.getProperty("java.class.path"),
                Watch.class.getName());
    Path script = Path.of(System.getProperty("lumen.root"), "client/browser/example/backoffice.py");
    String origin = "https://" + file.member("origin1").address();

    assertThat(
            Launched.start(
                    new ProcessBuilder(
                        "python3",
                        script.toString(),
                        origin,
                        "encore",
                        "zoë",
                        "--keys=" + keys,
                        "--player=" + player),
                    folder)
                .exitsWith(0))
        .containsSubsequence(
            "The ticket played.",
            "The order has played the seconds [[0, ",
            "Plays of Opener: 6",
            "people looked most at row",
            "Refunded.\n",
            "The ticket no longer plays.");
  }

  @Test
  @Order(3)
  void aRefundEndsItsOrderAndNoOtherTicket() throws Exception {
    String kept = sell("g", "\"order\": \"kept\"");
    try (HeadsetPlayer refunded = watch(sell("g", "\"order\": \"g\""))) {
      play(List.of(refunded), () -> refunded.stats().positionUs() > 0);
      refunded.pause();

      JsonNode done = api.post("/v1/refunds", "{\"order\": \"g\"}");
      assertThat(done.get("connections_ended").asInt()).isPositive();
      assertThat(done.get("in_doubt")).isEmpty();
      await().until(() -> refunded.state() == PlaybackState.STOPPED);
    }
    for (String ticket : List.of(kept, sell("h", "\"order\": \"g\""))) {
      try (HeadsetPlayer other = watch(ticket)) {
        play(List.of(other), () -> other.stats().positionUs() > 0);
      }
    }
    api.post("/v1/refunds", "{\"viewer\": \"g\", \"show\": \"encore\"}");
    try (HeadsetPlayer late = watch(kept)) {
      await().until(() -> late.state() == PlaybackState.STOPPED);
    }
  }

  @Test
  @Order(4)
  void eachCredentialDoesOnlyItsOwnAndBadInputIsNamed() {
    refused(Privilege.REPORTS, "POST", "/v1/refunds", "{\"viewer\": \"a\"}", 403, "tickets");
    refused(Privilege.REPORTS, "POST", "/v1/tickets", "{}", 403, "tickets");
    refused(Privilege.TICKETS, "GET", "/v1/viewings", "", 403, "reports");
    refused(Privilege.METRICS, "GET", "/v1/shows/encore/plays", "", 403, "reports");
    refused(Privilege.TICKETS, "POST", "/v1/refunds", "{}", 400, "either an order");
    refused(
        Privilege.TICKETS,
        "POST",
        "/v1/refunds",
        "{\"viewer\": \"a\", \"show\": \"no\"}",
        404,
        "no show");
    refused(
        Privilege.TICKETS,
        "POST",
        "/v1/refunds",
        "{\"order\": \"1\", \"viewer\": \"a\"}",
        400,
        "either");
    refused(Privilege.REPORTS, "GET", "/v1/viewings?order=1", "", 400, "no 'order'");
    refused(Privilege.REPORTS, "GET", "/v1/shows/encore/plays?sinc=1", "", 400, "since, until");
    refused(Privilege.REPORTS, "GET", "/v1/viewings?page=9-1", "", 400, "no page");
    refused(Privilege.REPORTS, "GET", "/v1/shows/encore/heat?until_s=901", "", 400, "900");
    refused(Privilege.REPORTS, "GET", "/v1/shows/other/heat", "", 404, "no show");
    String id = "1".repeat(64);
    for (String path :
        List.of(
            "viewings?show=no",
            "viewings?show=" + id,
            "shows/" + id + "/plays",
            "shows/" + id + "/heat")) {
      refused(Privilege.REPORTS, "GET", "/v1/" + path, "", 404, "no show");
    }
    String refund = "{\"viewer\": \"a\", \"show\": \"" + id + "\"}";
    refused(Privilege.TICKETS, "POST", "/v1/refunds", refund, 404, "no show");
  }

  @Test
  @Order(5)
  void aDeletedViewerLeavesEveryReportAtOnce() throws Exception {
    lumen("traces delete", "--viewer=a");
    lumen("traces delete", "--viewer=b");
    lumen("traces delete", "--viewer=c");

    assertThat(viewers("")).contains("d").doesNotContain("a", "b", "c");
    assertThat(api.get("/v1/shows/{show}/plays", "").at("/songs/1/plays").asInt()).isEqualTo(4);
    assertThat(heat("?from_s=3&until_s=4")).isEmpty();
  }

  @Test
  @Order(6)
  void theFileHasEveryFieldAndEachOfItsRoutesAnswers() throws Exception {
    api.get("/v1/shows", "");
    api.get("/v1/shows/{show}/about", "");
    api.post("/v1/private-showings", "{\"show\": \"encore\", \"in_s\": 60}");
    api.get("/v1/showings", "");

    assertThat(api.uncalledPaths()).isEmpty();
    assertThat(documented("Order")).hasSameElementsAs(fields(TicketOffice.Order.class));
    assertThat(documented("Sale")).hasSameElementsAs(fields(TicketOffice.Issued.class));
    assertThat(documented("Viewing")).hasSameElementsAs(fields(ViewingRecord.class));
  }

  @Test
  @Order(7)
  void aSilentSiteIsNamedAndNeverPassedOver() throws Exception {
    cluster.freeze("s2");
    try {
      assertThat(api.post("/v1/refunds", "{\"order\": \"1\"}").get("in_doubt").toString())
          .contains("s2");
      assertThat(api.get("/v1/shows/{show}/plays", "").get("missing").toString()).contains("s2");
    } finally {
      cluster.kill("s2");
    }
  }

  private static List<String> documented(String schema) {
    return List.copyOf(
        StorefrontApi.FILE.at("/components/schemas/" + schema + "/properties").propertyNames());
  }

  private static List<String> fields(Class<?> record) {
    return Stream.of(record.getRecordComponents())
        .map(RecordComponent::getName)
        .map(name -> name.replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT))
        .toList();
  }

  private static void refused(
      Privilege credential, String method, String target, String body, int status, String cause) {
    assertThatThrownBy(() -> api.callAs(credential, method, target, body))
        .isInstanceOfSatisfying(HttpError.class, it -> assertThat(it.status()).isEqualTo(status))
        .hasMessageContaining(cause);
  }

  private static List<Integer> plays() throws IOException {
    return api.get("/v1/shows/{show}/plays", "")
        .get("songs")
        .valueStream()
        .map(it -> it.get("plays").asInt())
        .toList();
  }

  private static List<String> viewers(String query) throws IOException {
    return api.get("/v1/viewings", query).findValuesAsString("viewer");
  }

  private static JsonNode heat(String query) throws IOException {
    return api.get("/v1/shows/{show}/heat", query).get("maps");
  }

  private static String sell(String viewer, String more) throws IOException {
    return api.post(
            "/v1/tickets",
            "{\"show\": \"encore\", \"viewers\": [\"%s\"], %s}".formatted(viewer, more))
        .at("/tickets/0")
        .asString();
  }

  private static HeadsetPlayer watch(String ticket) {
    HeadsetPlayer player =
        new Viewing(ticket, cluster.address("s1")).trust(cluster.authority()).open();
    player.look(RIGHT);
    return player;
  }

  private static void play(List<HeadsetPlayer> players, Callable<Boolean> until) {
    await()
        .until(
            () -> {
              players.forEach(player -> player.look(RIGHT));
              return until.call();
            });
  }

  private static ConditionFactory await() {
    return Awaitility.await().pollInSameThread().atMost(Duration.ofMinutes(2));
  }

  private static void lumen(String command, String... arguments) {
    InProcess.lumen(folder.resolve("cluster.yaml"), 0, command, arguments);
  }
}
