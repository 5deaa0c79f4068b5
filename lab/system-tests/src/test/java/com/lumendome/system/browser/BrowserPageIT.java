package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.cli.access.WatchLink;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.origin.OriginClient;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.web.Dashboard;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.interactions.Actions;

/** The browser viewer as a concert-goer meets it: on a phone's screen, and over TLS. */
@Timeout(120)
class BrowserPageIT {
  private static final String BLOCK_STORAGE =
      """
      for (const name of ['localStorage', 'sessionStorage']) {
        Object.defineProperty(window, name, {get() { throw new DOMException('', 'SecurityError'); }});
      }
      """;

  /**
   * Chromium's offline mode spares sockets that are open. These go silent for good, as on a change
   * of network.
   */
  private static final String DEAF_OFFLINE =
      """
      window.WebSocket = class extends WebSocket {
        constructor(url) {
          super(url);
          let cut = !navigator.onLine;
          addEventListener('offline', () => cut = true);
          for (const type of ['message', 'close']) {
            this.addEventListener(type, event => cut && event.stopImmediatePropagation());
          }
          this.send = bytes => cut || super.send(bytes);
        }
      };
      """;

  /** Trace chunks stay in the page, and so get no receipt. */
  private static final String HOLD_UPLOADS =
      """
      const { send } = WebSocket.prototype;
      WebSocket.prototype.send = function (bytes) { if (bytes[0] !== 2) send.call(this, bytes); };
      """;

  /** The share of the screen that anything but the picture is drawn on, by the elements' boxes. */
  private static final String COVERED =
      """
      [...document.querySelectorAll('body > :not(#scene, #tips), #tips > *')]
          .filter(e => e.checkVisibility({opacityProperty: true}))
          .map(e => e.getBoundingClientRect())
          .reduce((sum, box) => sum + box.width * box.height, 0) / innerWidth / innerHeight
      """;

  /** The seek bar rounds the position to this. */
  private static final double BAR_STEP_S = 0.1;

  @TempDir static Path folder;
  private static LiveCluster cluster;
  private static Dashboard dashboard;
  private static Browser browser;

  @BeforeAll
  static void start() throws Exception {
    cluster = LiveCluster.start(folder, 200);
    Launched.lumen(folder, "publish", "cluster.yaml", "matinee", "--seconds", 60).exitsWith(0);
    List<Path> identities =
        Stream.of("s1", "s2").map(id -> folder.resolve("keys/nodes/" + id + ".pem")).toList();
    dashboard =
        Dashboard.start(
            folder.resolve("cluster.yaml"),
            new Address("127.0.0.1", LocalCluster.freePorts(1)),
            Optional.of(identities.getFirst()));
    browser = new Browser("--enable-unsafe-swiftshader", Browser.trusting(identities));
  }

  @BeforeEach
  void holdThePhoneUpright() {
    browser.resize(390, 700);
  }

  @AfterEach
  void leave() {
    browser.open(URI.create("about:blank"));
    assertThat(browser.errors()).allMatch(error -> error.matches(Browser.FAILED_DIAL));
  }

  @AfterAll
  static void stop() {
    try (Browser _ = browser;
        Dashboard _ = dashboard;
        LiveCluster _ = cluster) {
      // Any may not have started.
    }
  }

  @Test
  void thePictureFillsEveryScreenAndTheFiguresAreOneTapAway() throws Exception {
    play(link("ann"));
    int[][] sizes = {{390, 844}, {844, 390}, {320, 568}, {1100, 700}};
    for (int[] size : sizes) {
      browser.resize(size[0], size[1]);
      browser.awaitTrue(COVERED + " < 0.02");
    }
    for (int[] size : sizes) {
      browser.resize(size[0], size[1]);
      browser.find("#show-figures").click();
      browser.awaitText("#site", "^s1$");
      Rectangle figures = browser.find("#figures").getRect();
      assertThat(figures.x).isNotNegative();
      assertThat(figures.y + figures.height).isLessThanOrEqualTo(browser.find("#seek").getRect().y);
      assertThat(browser.number("figures.scrollHeight - figures.clientHeight")).isZero();
      browser.screenshot("viewer-" + size[0]);
      browser.find("#show-figures").click();
    }
  }

  @Test
  void aReloadALaterVisitAndANewTabGoOnFromTheSamePlace() throws Exception {
    String link = link("bob");
    play(link);
    browser.driver.executeScript(HOLD_UPLOADS);
    Instant sought = Instant.now();
    seek(128);
    keys(Keys.ARROW_RIGHT.toString().repeat(9));
    awaitPositionS(129);
    URI addressBar = URI.create(String.valueOf(browser.driver.getCurrentUrl()));
    assertThat(addressBar).hasNoFragment();

    browser.driver.navigate().refresh();
    assertGoesOn(sought);
    // The first sitting's last samples had no receipt when it ended.
    browser.find("#play").click();
    browser.find("#show-figures").click();
    browser.awaitText("#saved", "^([2-9]|[1-9][0-9]+) of \\1$");
    for (URI again : List.of(URI.create(link), addressBar, URI.create(link("bob")))) {
      browser.open(URI.create("about:blank"));
      browser.open(again);
      assertGoesOn(sought);
    }
  }

  @Test
  void backAndForwardGoOnWithTheShowOfThatLink() throws Exception {
    play(link("una"));
    seek(100);
    awaitPositionS(101);
    browser.open(URI.create(link("matinee", "una", null, null)));
    browser.awaitText("body[data-state=playing] #title", "matinee");

    browser.driver.navigate().back();
    browser.awaitText("body[data-state=playing] #title", "encore");
    assertThat(positionS()).isGreaterThanOrEqualTo(100);
    browser.driver.navigate().forward();
    browser.awaitText("body[data-state=playing] #title", "matinee");
  }

  @Test
  void aStoppedTabStandsStillAndLeavesThePlaceAndTheTraceOfTheNextAlone() throws Exception {
    String link = link("ola");
    String first = browser.driver.getWindowHandle();
    play(link);
    browser.find("#show-figures").click();
    browser.awaitText("#level", "^[1-5]");
    browser.driver.switchTo().newWindow(WindowType.WINDOW);
    try {
      playUnsavedFrom(link, 100);
    } finally {
      browser.driver.close();
      browser.driver.switchTo().window(first);
    }
    awaitState("stopped");
    double stoppedS = positionS();
    double untilMs = browser.number("performance.now()") + 1_500;
    browser.awaitTrue("performance.now() > " + untilMs);
    assertThat(positionS()).isEqualTo(stoppedS);

    assertGoesOnWithTheTraceOf(100, () -> browser.find("#error-action").click());
  }

  @Test
  void aNewLinkSendsTheTraceThatTheOldOneLeft() throws Exception {
    playUnsavedFrom(link("encore", "pia", 500, null), 100);
    browser.open(URI.create("about:blank"));
    URI fresh = URI.create(link("encore", "pia", 900, null));

    assertGoesOnWithTheTraceOf(100, () -> browser.open(fresh));
  }

  /** Plays three seconds whose trace gets no receipt, and pauses. */
  private static void playUnsavedFrom(String link, int seconds) throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(HOLD_UPLOADS)) {
      play(link);
    }
    seek(seconds);
    awaitPositionS(seconds + 3 + BAR_STEP_S);
    browser.driver.executeScript("play.click()");
    browser.awaitTrue("history.state.positionMs >= " + (seconds + 3) * 1_000);
  }

  private static void assertGoesOnWithTheTraceOf(int seconds, Runnable visit) throws Exception {
    String noteUploads =
        """
        window.uploadedMs = [];
        const { send } = WebSocket.prototype;
        WebSocket.prototype.send = function (bytes) {
          if (bytes[0] === 2) uploadedMs.push(new DataView(bytes.slice().buffer).getUint32(14));
          send.call(this, bytes);
        };
        """;
    try (AutoCloseable _ = browser.beforeEachPage(noteUploads)) {
      visit.run();
      awaitState("playing");
    }
    assertThat(positionS()).isGreaterThanOrEqualTo(seconds + 3);
    browser.awaitTrue(
        "uploadedMs.some(ms => ms >= %d && ms < %d)"
            .formatted(seconds * 1_000, (seconds + 2) * 1_000));
  }

  @Test
  void aLinkThatNamesOnlyHomeReloadsWhileHomeIsDown() throws Exception {
    play(link("cy").replaceFirst("(&site=[^&]+).*", "$1"));
    String homeIsDown =
        """
        window.WebSocket = class extends WebSocket {
          constructor(url) { super(String(url).replace('%s', 'wss://127.0.0.1:%d')); }
        };
        """
            .formatted(cluster.address("s1"), LocalCluster.freePorts(1));
    browser.awaitTrue("history.state.heardOf.length > 1");
    try (AutoCloseable _ = browser.beforeEachPage(homeIsDown)) {
      browser.driver.navigate().refresh();
      browser.find("#show-figures").click();
      browser.awaitText("#site", "^s2 \\(away\\)$");
    }
  }

  @Test
  void aPassOutlivesItsLinkEvenWhereStorageIsBlocked() throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(BLOCK_STORAGE)) {
      String link =
          browser
              .openInTime(
                  seconds -> URI.create(link("encore", "di", seconds, null)),
                  "document.body.dataset.state === 'playing'")
              .toString();
      browser.awaitExpiry();
      awaitPositionS(5);
      double beforeS = positionS();
      browser.driver.executeScript("window.old = true");
      browser.open(URI.create(link));
      browser.awaitTrue("!window.old");
      awaitState("playing");
      browser.driver.navigate().refresh();
      awaitState("playing");
      assertThat(positionS()).isGreaterThanOrEqualTo(beforeS);
      awaitPositionS(beforeS + 0.5);

      explains(link, "This ticket has expired To watch, ask the seller for a new link");
      explains(link.replaceFirst("#.*", ""), "Open your ticket link to watch");
    }
  }

  @Test
  void aDamagedLinkPlaysIfItCanAndSaysWhatToDoIfNot() throws Exception {
    String link = link("eve");
    String home = link.replaceFirst("(&site=[^&]+).*", "$1");
    for (String usable :
        List.of(home + ".", home + ").%22", home + "&site=ws", link.replace("#", "%23"))) {
      browser.open(URI.create("about:blank"));
      play(usable);
    }
    String copyIt = " Open it straight from the message .* ask the seller";
    explains(link.substring(0, 200), "This link is incomplete" + copyIt);
    explains(link.replaceFirst("\\.ey[^&]+", ""), "This ticket is not valid" + copyIt);
    explains(home.replace("wss%3A%2F%2F127.0.0.1", "ws://a.invalid"), "This link is incomplete");
    explains(link.replaceFirst(".{8}&site", "AAAAAAAA&site"), "This ticket is not valid" + copyIt);
    assertThat(browser.find("#error").getText()).doesNotContain("bad-ticket", "signature");
    browser.find("#error summary").click();
    assertThat(browser.find("#error").getText()).contains("bad-ticket", "signature");
  }

  @Test
  void aRevokedViewerAndAnUnpublishedShowAreExplained() throws Exception {
    play(link("flo"));
    Launched.lumen(folder, "revoke", "cluster.yaml", "--viewer", "flo").exitsWith(0);
    browser.awaitText("#error", "^This ticket has been cancelled .* contact the seller");
    play(link("matinee", "flo", null, null));
    Launched.lumen(folder, "unpublish", "cluster.yaml", "matinee").exitsWith(0);
    browser.awaitText("#error", "^This show is no longer available Ask the seller");
  }

  @Test
  void aTicketSoldInAdvanceCountsDownAndPlaysOnADeviceWhoseClockIsWrong() throws Exception {
    String anHourSlow = "{ const now = Date.now; Date.now = () => now() - 3_600_000; }";
    browser.driver.executeCdpCommand(
        "Emulation.setTimezoneOverride", Map.of("timezoneId", "Asia/Tokyo"));
    try (AutoCloseable _ = browser.beforeEachPage(anHourSlow)) {
      openEarly("gus", "^The show opens on .* GMT\\+9 Keep this page open.* 0:0[1-8]");
      awaitState("playing");
      assertThat(browser.texts("#error")).isEmpty();
    }
  }

  @Test
  void anAdvanceTicketThatWillNotPlayIsNotCountedDown() throws Exception {
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    Launched.lumen(folder, "publish", "cluster.yaml", "gala", "--seconds", 5).exitsWith(0);
    String revoked = link("encore", "ugo", null, tomorrow);
    String unpublished = link("gala", "val", null, tomorrow);
    explains(revoked, "The show opens on .* will play by itself");
    Launched.lumen(folder, "revoke", "cluster.yaml", "--viewer", "ugo").exitsWith(0);
    Launched.lumen(folder, "unpublish", "cluster.yaml", "gala").exitsWith(0);

    explains(revoked, "This ticket has been cancelled");
    explains(unpublished, "This show is no longer available");
  }

  @Test
  void aDamagedEntryInStorageIsIgnored() throws Exception {
    play(link("wes"));
    browser.driver.executeScript(
        """
        ['{', 'null', '{"unsaved": 7}'].forEach((text, n) => localStorage.setItem(`lumen-viewing ${n}`, text));
        """);
    browser.open(URI.create("about:blank"));
    play(link("xia"));
  }

  @Test
  void aScriptThatDoesNotLoadIsExplained() throws Exception {
    browser.driver.executeCdpCommand("Network.enable", Map.of());
    browser.driver.executeCdpCommand(
        "Network.setBlockedURLs", Map.of("urls", List.of("*/bundle.js*")));
    try {
      browser.open(URI.create(link("yul")));
      browser.awaitTrue(
          "document.querySelector('#not-loaded').checkVisibility({opacityProperty: true})");
    } finally {
      browser.driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
    }
    assertThat(browser.errors()).allMatch(error -> error.contains("bundle.js"));
  }

  @Test
  void onAPhoneTheSeekBarSpansTheScreenAndAClickOnItLeavesTheArrowKeysToTheView() throws Exception {
    play(link("zoe"));
    assertThat(browser.find("#seek").getRect().width).isGreaterThan(350);
    browser.find("#seek").click();
    awaitPositionS(90);
    keys(Keys.ARROW_RIGHT);
    browser.await(() -> assertThat(yaw()).isCloseTo(5, within(0.01)));
  }

  @Test
  void aTicketThatTheSitesHaveYetToOpenIsWaitedFor() throws Exception {
    String deviceToo = "{ const now = Date.now; Date.now = () => now() + 60_000; }";
    try (AutoCloseable _ = browser.beforeEachPage(serverClockAheadBy(60) + deviceToo)) {
      openEarly("hal", "^The show is about to open");
      awaitState("playing");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-900, 900})
  void theCountdownGoesByTheSitesClockAndNotByThatOfThePagesServer(int leadS) throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(serverClockAheadBy(leadS))) {
      explains(
          link("encore", "ivy", null, Instant.now().plusSeconds(500)),
          "The show opens on .* Keep this page open.* [6-8]:[0-9]{2}");
      play(link("encore", "ivy" + leadS, null, Instant.now().plusSeconds(3)));
    }
  }

  private static String serverClockAheadBy(int seconds) {
    return "{ const parse = Date.parse; Date.parse = text => parse(text) + %d000; }"
        .formatted(seconds);
  }

  @Test
  void offlineItPlaysItsBufferInSilenceThenHoldsThePictureAndSaysWhy() throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(DEAF_OFFLINE)) {
      play(link("ida"));
    }
    browser.find("#show-figures").click();
    browser.awaitText("#buffer", "^(9|1[0-9])\\.");
    browser.find("#show-figures").click();
    browser.setOffline(true);
    try {
      browser.awaitTrue("document.body.dataset.state === 'stalled' || !error.hidden");
      assertThat(state()).isEqualTo("stalled");
      browser.awaitText("#error", "^You are offline Check your Wi-Fi");
      browser.screenshot("viewer-offline");
      assertThat(brightness()).isGreaterThan(30);
    } finally {
      browser.setOffline(false);
    }
    awaitState("playing");
    assertThat(browser.texts("#error")).isEmpty();
  }

  @Test
  void aBackgroundTabWaitsToBeSeen() throws Exception {
    String first = browser.driver.getWindowHandle();
    play(link("jo"));
    Object tab =
        browser
            .driver
            .executeCdpCommand(
                "Target.createTarget", Map.of("url", link("kit"), "background", true))
            .get("targetId");
    awaitPositionS(6);
    Instant seen = Instant.now();
    browser.driver.switchTo().window(String.valueOf(tab));
    try {
      awaitState("playing");
      assertThat(positionS()).isLessThan(secondsSince(seen) + BAR_STEP_S);
    } finally {
      browser.driver.close();
      browser.driver.switchTo().window(first);
    }
  }

  @Test
  void theBarShowsWhereItWillLandAndACancelledTouchLeavesItAlone() throws Exception {
    play(link("lu"));
    browser.find("#play").click();
    awaitState("paused");
    String pausedAt = "^" + browser.texts("#time").getFirst();
    Rectangle bar = browser.find("#seek").getRect();
    int y = bar.y + bar.height / 2;
    for (String release : List.of("touchCancel", "touchEnd")) {
      browser.touch("touchStart", bar.x + 10, y);
      browser.touch("touchMove", bar.x + bar.width / 4, y);
      browser.touch("touchMove", bar.x + bar.width / 2, y);
      browser.awaitText("#time", "^1:[34]");
      browser.touch(release);
      browser.awaitText("#time", release.equals("touchEnd") ? "^1:[34]" : pausedAt);
    }

    browser.driver.executeScript("seek.focus()");
    double beforeS = positionS();
    keys(Keys.ARROW_RIGHT, Keys.ARROW_RIGHT, Keys.ARROW_LEFT, Keys.ARROW_UP);
    browser.await(() -> assertThat(positionS()).isCloseTo(beforeS + 5, within(0.11)));

    for (boolean repeat : List.of(false, true, true, true)) {
      browser.driver.executeCdpCommand(
          "Input.dispatchKeyEvent", Map.of("type", "keyDown", "key", " ", "autoRepeat", repeat));
    }
    awaitState("playing");
  }

  @Test
  void twoFingersTurnTheViewAsOneDoes() throws Exception {
    play(link("mo"));
    browser.touch("touchStart", 100, 300);
    browser.touch("touchStart", 100, 300, 300, 300);
    browser.touch("touchMove", 20, 300, 220, 300);
    browser.touch("touchEnd");
    // 80 of 700 pixels, of a view that is 2 radii tall.
    browser.await(() -> assertThat(yaw()).isCloseTo(Math.toDegrees(160 / 700.), within(0.5)));
  }

  @Test
  void aPhoneTurnsTheViewAsItTurnsAndAPinchZooms() throws Exception {
    play(link("m".repeat(63)));
    assertThat(browser.overflows("#heading h1")).isFalse();
    holdPhone(30, 70);
    browser.awaitTrue("motion.ariaPressed === 'true'");
    holdPhone(300, 90);
    browser.await(() -> assertThat(yaw()).isCloseTo(90, within(0.5)));
    browser.awaitTrue("Math.abs(history.state.gaze.pitch - 20) < 0.5");
    browser.driver.executeScript("motion.click()");
    holdPhone(200, 90);

    // Twice as close, so 80 pixels turn the view half as far as they would.
    browser.touch("touchStart", 150, 300, 250, 300);
    browser.touch("touchMove", 100, 300, 300, 300);
    browser.touch("touchEnd");
    browser.touch("touchStart", 200, 300);
    browser.touch("touchMove", 120, 300);
    browser.touch("touchEnd");
    browser.await(() -> assertThat(yaw()).isCloseTo(90 + Math.toDegrees(80 / 700.), within(0.5)));
  }

  private static void holdPhone(int alpha, int beta) {
    browser.driver.executeScript(
        "dispatchEvent(new DeviceOrientationEvent('deviceorientation', arguments[0]))",
        Map.of("alpha", alpha, "beta", beta, "gamma", 0));
  }

  @Test
  void theScreenStaysOnOnlyWhileTheShowPlays() throws Exception {
    String countLocks =
        """
        window.locks = 0;
        WakeLock.prototype.request = async () => (locks++, { release: () => locks-- });
        """;
    try (AutoCloseable _ = browser.beforeEachPage(countLocks)) {
      play(link("max"));
    }
    browser.awaitTrue("locks === 1");
    keys(" ");
    browser.awaitTrue("locks === 0");
    keys(" ");
    browser.awaitTrue("locks === 1");
  }

  @Test
  void thePictureReturnsWithTheGpuAndPlayWaitsForIt() throws Exception {
    play(link("ned"));
    browser.driver.executeScript(
        "window.gpu = scene.getContext('webgl2').getExtension('WEBGL_lose_context');"
            + " gpu.loseContext()");
    browser.awaitText("#error", "^The picture was interrupted .* Reload");
    assertThat(state()).isEqualTo("paused");
    browser.driver.executeScript("gpu.restoreContext()");
    awaitState("playing");
    assertThat(browser.texts("#error")).isEmpty();
    browser.await(() -> assertThat(brightness()).isGreaterThan(50));
  }

  private static void assertGoesOn(Instant sought) {
    awaitState("playing");
    assertThat(positionS()).isBetween(129., 128 + secondsSince(sought) + BAR_STEP_S);
    assertThat(yaw()).isCloseTo(45, within(0.01));
  }

  private static double secondsSince(Instant then) {
    return Duration.between(then, Instant.now()).toMillis() / 1e3;
  }

  /** Opens a ticket that was sold in advance, and waits for these words. */
  private static void openEarly(String viewer, String words) throws Exception {
    browser.openInTime(
        seconds -> URI.create(link("encore", viewer, null, Instant.now().plusSeconds(seconds + 1))),
        "!error.hidden && /" + words + "/.test(error.innerText.replace(/\\s+/g, ' '))");
  }

  private static void awaitPositionS(double seconds) {
    browser.awaitTrue("seek.valueAsNumber >= " + seconds);
  }

  private static void explains(String link, String words) {
    browser.open(URI.create("about:blank"));
    browser.open(URI.create(link));
    browser.awaitText("#error", "^" + words);
  }

  private static void play(String link) {
    browser.open(URI.create(link));
    awaitState("playing");
  }

  private static void seek(int seconds) {
    browser.driver.executeScript(
        "seek.value = arguments[0]; seek.dispatchEvent(new Event('change'))", seconds);
  }

  private static void keys(CharSequence... keys) {
    new Actions(browser.driver).sendKeys(keys).perform();
  }

  private static void awaitState(String state) {
    browser.awaitText("body[data-state=" + state + "] #title", "");
  }

  private static String state() {
    return String.valueOf(browser.find("body").getDomAttribute("data-state"));
  }

  private static double positionS() {
    return browser.number("seek.valueAsNumber");
  }

  private static double yaw() {
    return browser.number("parseFloat(eye.style.left) * 3.6 - 180");
  }

  /** The blue of the sky over the stage, clear of every panel. The empty page's is 20. */
  private static int brightness() throws IOException {
    BufferedImage screen =
        ImageIO.read(new ByteArrayInputStream(browser.driver.getScreenshotAs(OutputType.BYTES)));
    return screen.getRGB(screen.getWidth() / 2, screen.getHeight() / 4) & 0xff;
  }

  private static String link(String viewer) throws IOException {
    return link("encore", viewer, null, null);
  }

  private static String link(
      String show, String viewer, @Nullable Integer lifeS, @Nullable Instant opens)
      throws IOException {
    ClusterFile file = ClusterFile.read(folder.resolve("cluster.yaml"));
    try (OperatorClient client = new OperatorClient(file, Duration.ofSeconds(15))) {
      return new WatchLink(file, dashboard.link())
          .with(
              new OriginClient(file, client)
                  .tickets(show, List.of(viewer), lifeS, opens)
                  .getFirst());
    }
  }
}
