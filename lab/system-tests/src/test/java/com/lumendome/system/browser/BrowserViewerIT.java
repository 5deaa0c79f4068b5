package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.lumendome.keys.LocalCluster;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** The browser viewer in Chromium, from the links that {@code lumen} prints, on a real cluster. */
@Timeout(120)
@Tag("alone")
class BrowserViewerIT {
  private static final String MARKUP = "<img src=x>ann";
  private static final int STAGE_TILE = 42;
  private static final int BEHIND_TILE = 36;
  private static final int ZENITH_TILE = 0;
  private static final int WELCOME = 1;
  private static final int SEGMENT_HEAD = 4;
  private static final int BASE_PIECE = 5;
  private static final int TILE_PIECE = 6;

  private static final String DRAW_LITTLE = "scene.style.width = scene.style.height = '50px'";

  /** Even an idle site sends no more than this where the head is unlikely to turn. */
  private static final String OUT_OF_VIEW = "^[0-3]$";

  /**
   * Counts the viewer's sockets, keeps its last report, and flips a bit in each message of the type
   * that is named.
   */
  private static final String TAMPERER =
      """
      window.WebSocket = class extends WebSocket {
        constructor(url) {
          super(window.reroute?.(String(url)) ?? url);
          window.dials = (window.dials ?? 0) + 1;
          this.addEventListener('message', ({data}) => {
            const bytes = new Uint8Array(data);
            if (bytes[0] === 6) window.granting = this;
            if (bytes[0] === 13) window.standby = Object.assign(this, {said: new TextDecoder().decode(bytes)});
            if (bytes[0] === 14) this.slow = bytes[1] > 0;
            if (this.blank?.includes(bytes[0])) bytes[0] = 8;
            if (bytes[0] === window.tamperWith) bytes[window.tamperAt ?? bytes.length - 1] ^= 1;
          });
        }

        send(bytes) {
          if (bytes[0] === 1 && this === window.spare) window.dialsAtMove ??= dials;
          if ([8, 10].includes(bytes[0])) window.report = bytes.toBase64();
          super.send(bytes);
        }
      };
      """;

  @TempDir static Path folder;
  private static Browser browser;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser("--enable-unsafe-swiftshader");
    browser.resize(800, 500); // Pixels are drawn by the CPU here.
    browser.driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument", Map.of("source", TAMPERER));
    cluster =
        LiveCluster.start(
            folder,
            90,
            3,
            file ->
                file.replace("security: tls", "security: plain")
                    .replace("ticket_life_s: 3600", "ticket_life_s: 20")
                    .replaceFirst("(?s)(.*)link_mbps: 10000", "$1link_mbps: 10"));
  }

  @AfterEach
  void leave() {
    browser.open(URI.create("about:blank"));
    assertThat(browser.errors()).allMatch(error -> error.matches(Browser.FAILED_DIAL));
  }

  @AfterAll
  static void stop() {
    try (Browser _ = browser;
        LiveCluster _ = cluster) {
      // Either may not have started.
    }
  }

  @Test
  void sharpTilesFollowADragAndTheTraceIsExported() throws Exception {
    watch(link(MARKUP));
    browser.awaitText("#time", "^0:(0[1-9]|[1-5])"); // Tiles are shown before play starts too.
    browser.awaitText(tile(STAGE_TILE), "5");
    assertThat(browser.texts(tile(BEHIND_TILE)).getFirst()).matches(OUT_OF_VIEW);
    assertThat(browser.texts(tile(ZENITH_TILE))).containsExactly("0");
    assertThat(browser.texts("#title, #viewer")).containsExactly("encore", MARKUP);

    for (int i = 0; i < 2; i++) {
      new Actions(browser.driver)
          .moveToLocation(550, 420)
          .clickAndHold()
          .moveByOffset(-540, 0)
          .release()
          .perform();
    }
    browser.awaitText(tile(BEHIND_TILE) + ".centre", "5");
    browser.awaitText(tile(STAGE_TILE), OUT_OF_VIEW);
    browser.awaitText(tile(ZENITH_TILE), "0");
    browser.screenshot("viewer");

    browser.find("#play").click();
    browser.awaitText("#state", "paused");
    browser.awaitText("#saved", "^([1-9][0-9]*) of \\1$");
    List<String> samples = export("ann");
    assertThat(samples.getFirst()).matches("[0-9]{1,3},0(\\.0+)?,0(\\.0+)?");
    assertThat(samples.getLast()).matches("[0-9]+,-175\\.6[0-9]?,0(\\.0+)?");
    assertThat(samples.stream().map(line -> Integer.parseInt(line.split(",", -1)[0])).toList())
        .isSorted();
    assertThat(browser.texts("#refused, #stalls")).containsExactly("0", "0");
  }

  @Test
  void seeksEndsAndReplays() throws Exception {
    watch(link("bob"));
    browser.awaitText("#state", "playing");
    browser.driver.executeScript(
        "arguments[0].value = 88; arguments[0].dispatchEvent(new Event('change'))",
        browser.find("#seek"));
    browser.awaitText("#state", "ended");
    assertThat(browser.texts("#time")).containsExactly("1:30 / 1:30");

    browser.find("#play").sendKeys(Keys.ARROW_UP.toString().repeat(14), Keys.ENTER);
    browser.awaitTrue("seek.valueAsNumber >= 1 && seek.valueAsNumber < 45");
    browser.awaitText(tile(6) + ".centre", "5");
    assertThat(browser.texts("#stalls")).containsExactly("0");
  }

  @Test
  void reportsWhatTheViewerGotAndThatItIsLeaving() throws Exception {
    watch(link("nan"));
    browser.awaitText(tile(STAGE_TILE), "5");
    browser.awaitTrue("seek.valueAsNumber >= 2");
    browser.find("#play").click();
    browser.awaitText("#state", "paused");
    double playedMs = 1_000 * browser.number("seek.valueAsNumber");

    browser.await(
        () -> {
          Report report = lastReport();
          assertThat(report.leaving()).isTrue();
          Experience taken = report.confirmed();
          assertThat((double) taken.playedMs()).isCloseTo(playedMs, within(51.));
          assertThat(taken.startupMs()).isBetween(1, report.ageMs() - taken.playedMs());
          // The base layer gives about 30 dB, and the top level 45.
          assertThat(taken.quality() / 100.0 / taken.scoredMs()).isBetween(31., 47.);
        });
  }

  @Test
  void theSearchForAHomeCountsInTheStart() throws Exception {
    String noDirections =
        """
        const { addEventListener: listen } = WebSocket.prototype;
        WebSocket.prototype.addEventListener = function (...what) {
          if (!this.url.includes('%2Croute')) listen.apply(this, what);
        };
        """;
    try (AutoCloseable _ = browser.beforeEachPage(noDirections)) {
      watch(URI.create(link("oda") + "&route=1"));
    }

    browser.await(
        () -> {
          Experience total = lastReport().total();
          assertThat(total.startupMs()).isGreaterThan(2_500);
          assertThat(total.stalledMs()).isGreaterThan(1_500);
        });
  }

  @Test
  void aPassThatComesBeforeAWelcomeIsKeptForAReload() throws Exception {
    try (AutoCloseable _ =
        browser.beforeEachPage("WebSocket.prototype.blank = [" + WELCOME + "]")) {
      watch(link("pat"));
    }

    browser.awaitTrue("history.state.pass !== history.state.ticket");
    assertThat(browser.texts("#state")).containsExactly("loading");
  }

  /** That of a page that is told that it is being left. */
  private static Report lastReport() {
    Object sent =
        browser.driver.executeScript(
            "dispatchEvent(new Event('pagehide')); return window.report ?? ''");
    byte[] bytes = Base64.getDecoder().decode(String.valueOf(sent));
    assertThat(bytes).isNotEmpty();
    return (Report) ViewerCodec.decode(ByteBuffer.wrap(bytes));
  }

  @Test
  void aPausedStillSharpensAfterATurnAndAfterASeek() throws Exception {
    watch(link("jo"));
    browser.awaitTrue("seek.valueAsNumber >= 1");
    browser.find("#play").click();
    browser.awaitText(tile(BEHIND_TILE), OUT_OF_VIEW);
    new Actions(browser.driver).sendKeys(Keys.ARROW_LEFT.toString().repeat(33)).perform();
    browser.awaitText(tile(BEHIND_TILE) + ".centre", "5");

    browser.driver.executeScript("seek.value = 60.5; seek.dispatchEvent(new Event('change'))");
    browser.awaitText("#time", "^1:00");
    browser.awaitText(tile(STAGE_TILE), OUT_OF_VIEW);
    browser.awaitText(tile(BEHIND_TILE), "5");
    assertThat(browser.texts(tile(ZENITH_TILE))).containsExactly("0");
    assertThat(browser.texts("#state, #time")).containsExactly("1:00 / 1:30", "paused");
  }

  @Test
  void tamperedMediaIsNeverShown() throws Exception {
    watch(link("cy"));
    browser.awaitText(tile(STAGE_TILE), "5");

    browser.driver.executeScript("tamperWith = " + TILE_PIECE);
    await()
        .atMost(Duration.ofSeconds(20))
        .during(Duration.ofSeconds(2))
        .pollInSameThread()
        .untilAsserted(() -> assertThat(browser.texts("#map b")).containsOnly("0"));
    browser.awaitText("#refused", "^[1-9][0-9]+$");

    browser.driver.executeScript("tamperWith = " + BASE_PIECE);
    browser.awaitText("#trouble", "the base layer of segment [0-9]+ is not the show's");
    browser.awaitText("#buffer", "^[1-6]\\.");

    browser.driver.executeScript("tamperWith = undefined");
    browser.awaitText("#buffer", "^(9|1[0-9])\\.");
    browser.awaitText(tile(STAGE_TILE), "5");
  }

  @Test
  void aForgedSealIsRefused() throws Exception {
    watch(link("flo"));
    browser.awaitText("#state", "playing");
    int topLevelSeal = 1 + 4 + 5 * 32; // The base layer still matches its own seal.
    browser.driver.executeScript("tamperAt = " + topLevelSeal + "; tamperWith = " + SEGMENT_HEAD);
    browser.awaitText("#trouble", "the head of segment [0-9]+ is not the show's");
    browser.awaitText("#error", "^The show is arriving damaged");
  }

  @Test
  void survivesAKilledSiteOnARenewedTicketAndReturnsHome() throws Exception {
    URI link =
        browser.openInTime(
            seconds -> link("di", "--life-s", String.valueOf(seconds + 3), "--site", "s2"),
            "document.body.dataset.state === 'playing'");
    browser.find("#show-figures").click();
    browser.awaitText("#site", "^s2$");
    browser.awaitText("#renewals", "^[1-9]");
    browser.awaitExpiry();
    browser.awaitText("#time", "^0:(09|[1-9])");

    cluster.kill("s2");
    browser.awaitText("#site", "^s[13] \\(away\\)$");
    browser.awaitText("#site", "^s2$");
    browser.awaitText(tile(STAGE_TILE), "5");
    browser.find("#play").click();
    browser.awaitText("#saved", "^([1-9][0-9]*) of \\1$");
    assertThat(browser.texts("#stalls")).containsExactly("0");

    browser.driver.executeScript("window.old = true");
    browser.open(link);
    browser.awaitTrue("!window.old");
    browser.awaitText("#time", "^0:(09|[1-9])");
    browser.awaitText("body[data-state=playing] #title", "encore");
  }

  @Test
  void aFrozenSiteIsLeftByWayOfTheStandby() throws Exception {
    watch(link("gus", "--site", "s1"));
    browser.awaitText("#buffer", "^(9|1[0-9])\\.");
    awaitSharpPlayAtS1();
    // A standby's word counts only against a site that it has heard, and that is not short of CPU.
    browser.awaitTrue(
        "site.textContent === 's1' && !granting.slow"
            + " && window.standby?.readyState === WebSocket.OPEN && standby.said.includes('s1')");
    Object dials = browser.driver.executeScript("window.spare = standby; return dials");

    // Any longer, and blame alone would move the page, without the standby's word.
    cluster.pause("s1", Duration.ofMillis(1_500));
    browser.awaitText("#site", "^s[23] \\(away\\)$");
    assertThat(browser.driver.executeScript("return window.dialsAtMove")).isEqualTo(dials);
    browser.awaitText(tile(STAGE_TILE), "5");
    assertThat(browser.texts("#stalls, #state")).containsExactlyInAnyOrder("0", "playing");
  }

  @Test
  void aSiteThatSpeaksAndSendsNoBaseLayerCostsNoStall() throws Exception {
    watch(link("mo"));
    awaitSharpPlayAtS1();
    // The page takes these for messages of a type that it does not use.
    browser.driver.executeScript(
        "granting.blank = [arguments[0], arguments[1]]", SEGMENT_HEAD, BASE_PIECE);
    browser.awaitText("#site", "^s[23] \\(away\\)$");
    browser.awaitText("#buffer", "^([4-9]|1[0-9])\\.");
    assertThat(browser.texts("#state, #stalls")).containsExactly("playing", "0");
  }

  @Test
  void aDrainedSiteIsLeftWithNoStall() throws Exception {
    watch(link("lu"));
    browser.awaitText("#site", "^s1$");
    try {
      Launched.lumen(folder, "drain", "cluster.yaml", "s1").exitsWith(0);
      browser.awaitText("#site", "^s[23] \\(away\\)$");
      browser.awaitText(tile(STAGE_TILE), "5");
      assertThat(browser.texts("#state, #stalls")).containsExactly("playing", "0");
    } finally {
      Launched.lumen(folder, "drain", "cluster.yaml", "s1", "--undo").exitsWith(0);
    }
  }

  @Test
  void aSiteIsKnownByItsIdBehindABalancer() throws Exception {
    warmTheNeighbors();
    // Home is the worst of balancers: it leads to the site that the viewer is at already.
    String balancer =
        """
        window.balanced = 0;
        window.armed = false;
        window.reroute = url => url.replace('ws://localhost:1', () => {
          balanced++;
          return {s2: '%s', s3: '%s'}[armed && site.textContent.slice(0, 2)] ?? '%s';
        });
        """
            .formatted(plain("s2"), plain("s3"), plain("s1"));
    try (AutoCloseable _ = browser.beforeEachPage(balancer)) {
      watch(URI.create(link("kay").toString().replaceFirst("&site.*", "&site=ws://localhost:1")));
    }
    browser.driver.executeScript(DRAW_LITTLE);
    browser.awaitTrue("dials > 1");
    awaitSharpPlayAtS1();
    int moves = Integer.parseInt(browser.texts("#moves").getFirst());
    browser.driver.executeScript("armed = true; granting.close()");
    browser.awaitText("#site", "^s[23]");
    double before = browser.number("balanced");
    browser.awaitTrue("balanced > " + before);
    await()
        .during(Duration.ofSeconds(2))
        .pollInSameThread()
        .untilAsserted(
            () ->
                assertThat(browser.texts("#state, #stalls, #moves"))
                    .containsExactly("playing", "0", String.valueOf(moves + 1)));
  }

  @Test
  void aLongOutageFailsTooFewSocketsForChromiumToDelayTheNext() throws Exception {
    assertThat(socketsUntilOneOpens("ws://127.0.0.1:" + LocalCluster.freePorts(1)))
        .isEqualTo(List.of(8L, true));
  }

  @Test
  void aProxyThatAnswersForADeadSiteFailsTooFewSocketsForChromiumToDelayTheNext() throws Exception {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(502, -1);
          exchange.close();
        });
    proxy.start();
    try {
      String address = "127.0.0.1:" + proxy.getAddress().getPort();
      assertThat(socketsUntilOneOpens("ws://" + address)).isEqualTo(List.of(8L, true));
      // Only the proxy's answer is unreadable. A site's must never be.
      String unreadable = "Access to fetch at 'http://" + address + "/v1/play'";
      assertThat(browser.errors())
          .allMatch(error -> error.contains(unreadable) || error.matches(Browser.FAILED_DIAL));
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aViewerIsSteeredFromASmallSiteToALargeOne() throws Exception {
    // A site keeps its last viewer. This one cannot be sent away, since its home is no site.
    HttpServer noSite =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    noSite.start();
    String home = "ws://localhost:" + noSite.getAddress().getPort();
    String small = plain("s3");
    try (HeadsetPlayer resident = new Viewing(cluster.ticket("ida"), home, small).open()) {
      await().atMost(Duration.ofSeconds(20)).until(() -> resident.frame().isPresent());
      watch(link("hal", "--site", "s3"));
      browser.awaitText("#site", "^s[12] \\(away\\)$");
    } finally {
      noSite.stop(0);
    }
    browser.awaitText(tile(STAGE_TILE), "5");
    assertThat(browser.texts("#stalls")).containsExactly("0");
  }

  @Test
  void theNewerOfTwoWindowsPlays() throws Exception {
    URI link = link("eve");
    watch(link);
    browser.awaitText(tile(STAGE_TILE), "5");
    try (Browser second = new Browser("--enable-unsafe-swiftshader")) {
      second.resize(400, 300);
      second.open(link);
      second.find("#show-figures").click();
      browser.awaitText("#error", "^You are watching somewhere else");
      second.awaitText(tile(STAGE_TILE), "5");
      browser.awaitTrue("/^(\\d+) of \\1$/.test(document.getElementById('saved').textContent)");

      browser.find("#error-action").click();
      second.awaitText("#error", "^You are watching somewhere else");
      browser.awaitText("body[data-state=playing] #title", "encore");
    }
  }

  /** How many sockets 40 dials of a dead site make, and whether a living one's then opens. */
  private static @Nullable Object socketsUntilOneOpens(String dead) {
    browser.open(URI.create(printed("Dashboard")).resolve("/viewer/#none"));
    String script =
        """
        const dialer = new (await import('./dialer.js')).Dialer();
        const opens = address => dialer.open(new URL('/v1/play', address), new AbortController().signal).then(
          socket => new Promise(settle => { socket.onopen = () => settle(true); socket.onclose = () => settle(false); }),
          () => false);
        for (let i = 0; i < 40 && (window.dials ?? 0) < 16; i++) await opens(arguments[0]);
        return [dials, await opens(arguments[1])];
        """;
    return browser.driver.executeScript(
        "return (async () => {" + script + "})()", dead, plain("s1"));
  }

  /** Opens the link, and the figures. */
  private static void watch(URI link) {
    browser.open(link);
    browser.find("#show-figures").click();
  }

  /** A cold site, or one that the drawing starves, answers late, and the page rightly dials on. */
  private static void warmTheNeighbors() throws Exception {
    for (String site : List.of("s2", "s3")) {
      try (HeadsetPlayer earlier = new Viewing(cluster.ticket("at-" + site), plain(site)).open()) {
        await().atMost(Duration.ofSeconds(40)).until(() -> earlier.frame().isPresent());
      }
    }
  }

  /**
   * The page's first dial may have been overtaken, so only a sharp tile shows which socket plays.
   */
  private static void awaitSharpPlayAtS1() {
    browser.awaitText("body[data-state=playing] #site", "^s1$");
    browser.awaitTrue("window.granting?.url.startsWith('" + plain("s1") + "/')");
  }

  private static String plain(String site) {
    return cluster.address(site).replace("wss:", "ws:");
  }

  private static String tile(int tile) {
    return "#map b:nth-of-type(" + (tile + 1) + ")";
  }

  private static String printed(String label) {
    return cluster.up().output().replaceAll("(?s).*" + label + ": (\\S+).*", "$1");
  }

  /** For s1, unless the options name another site. */
  private static URI link(String viewer, String... options) throws Exception {
    Object[] arguments =
        Stream.concat(
                Stream.of(
                    "ticket", "cluster.yaml", "encore", viewer, "--link", printed("Dashboard")),
                options.length == 0 ? Stream.of("--site", "s1") : Stream.of(options))
            .toArray();
    return URI.create(Launched.lumen(folder, arguments).exitsWith(0).strip());
  }

  /** The samples of the one exported trace whose file's name holds the text. */
  private static List<String> export(String name) throws IOException, InterruptedException {
    Launched.lumen(folder, "traces", "export", "cluster.yaml", "--out", "export").exitsWith(0);
    try (Stream<Path> files = Files.walk(folder.resolve("export"))) {
      List<Path> traces =
          files.filter(file -> file.getFileName().toString().contains(name)).toList();
      assertThat(traces).hasSize(1);
      return Files.readAllLines(traces.getFirst()).stream().skip(1).toList();
    }
  }
}
