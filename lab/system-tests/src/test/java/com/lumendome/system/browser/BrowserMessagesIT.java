package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.system.video.CellFilm;
import com.lumendome.system.video.FfmpegDecoder;
import com.lumendome.system.video.VideoPage;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.interactions.Actions;

/** What the page tells the viewer of a film: at a showing, and when something is missing. */
@Timeout(180)
class BrowserMessagesIT {
  /**
   * Lets a test move the start that the site has told, so that no test races against a lobby. It
   * also keeps the abilities of the first dial.
   */
  private static final String START_MOVER =
      """
      window.WebSocket = class extends WebSocket {
        constructor(url) {
          super(url);
          window.firstCan ??= new URL(url).searchParams.get('can');
          const move = (bytes, byMs) => bytes.setBigInt64(1, bytes.getBigInt64(1) + BigInt(1000 * byMs));
          this.addEventListener('message', ({ data, isTrusted }) => {
            if (!isTrusted || new Uint8Array(data)[0] !== 21) return;
            this.start = data.slice();
            move(new DataView(data), window.movedMs ?? 0);
          });
          addEventListener('moved', () => {
            const data = this.start?.slice();
            if (!data) return;
            move(new DataView(data), movedMs);
            this.dispatchEvent(new MessageEvent('message', { data }));
          });
        }
      };
      window.moveStart = byMs => { window.movedMs = (window.movedMs ?? 0) + byMs; dispatchEvent(new Event('moved')); };
      """;

  /** Keeps the last two lines of the headset's sign, and the colour that was drawn near its top. */
  private static final String SIGN_PROBE =
      """
      const { fillText } = OffscreenCanvasRenderingContext2D.prototype;
      OffscreenCanvasRenderingContext2D.prototype.fillText = function (line, ...where) {
        window.lines = [window.lines?.[1], line];
        fillText.call(this, line, ...where);
      };
      const { drawArrays } = WebGL2RenderingContext.prototype;
      WebGL2RenderingContext.prototype.drawArrays = function (...what) {
        drawArrays.apply(this, what);
        const [x, y, width, height] = this.getParameter(this.VIEWPORT);
        this.readPixels(x + width / 2, y + 0.54 * height, 1, 1, this.RGBA, this.UNSIGNED_BYTE, window.colour = new Uint8Array(4));
      };
      """;

  @TempDir static Path folder;
  @AutoClose private static Browser browser;
  @AutoClose private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    browser = new Browser("--enable-unsafe-swiftshader");
    browser.resize(375, 553);
    browser.beforeEachPage(START_MOVER);
    cluster =
        LiveCluster.start(folder, 1, 1, file -> file.replace("security: tls", "security: plain"));
    new FfmpegDecoder(folder)
        .run("-f lavfi -i testsrc2=384x192:r=10:d=1 -f lavfi -i sine=d=1 -f mp4");
    CellFilm.publishDecoded(folder, "h264");
  }

  @AfterEach
  void leave() {
    browser.open(URI.create("about:blank"));
  }

  @Test
  void aLobbyOffersTheSoundOnAPhoneAndSaysWhenItIsOffline() throws Exception {
    browser.setOffline(false); // With only loopback, Chromium would be offline from the first.
    openShowing("phone", "--in-s=500");
    awaitState("lobby");
    for (int[] size : new int[][] {{844, 340}, {640, 360}, {375, 553}}) {
      browser.resize(size[0], size[1]);
      for (String id : List.of("allow-sound", "countdown")) {
        browser.awaitTrue(
            """
            (box => [box.top + 2, box.bottom - 2].every(y => document.elementFromPoint(innerWidth / 2, y)?.id === '%1$s'))(
                document.getElementById('%1$s').getBoundingClientRect())
            """
                .formatted(id));
      }
      browser.screenshot("lobby-" + size[0]);
    }

    browser.setOffline(true);
    try {
      browser.awaitText("#error", "^You are offline .* [0-8]:[0-9]{2}");
    } finally {
      browser.setOffline(false);
    }
    browser.awaitText("#error-heading", "is about to begin");
    cancel("phone");
  }

  @Test
  void aHeadsetShowsTheLobbyAndNoPauseThereKeepsTheShowFromStarting() throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(VideoPage.headset() + SIGN_PROBE)) {
      openShowing("headset", "--in-s=500");
    }
    awaitState("lobby");
    browser.find("#headset").click();
    browser.awaitTrue("/is about to begin,[0-8]:[0-9]{2}$/.test(window.lines)");
    browser.awaitTrue("colour.join() === '11,16,32,255'");
    browser.screenshot("lobby-headset");
    VideoPage.pullTrigger(browser);

    browser.driver.executeScript(
        "const [m, s] = countdown.textContent.split(':'); moveStart(2000 - 60_000 * m - 1000 * s)");
    awaitState("ended");
    browser.awaitTrue("lines[1].startsWith('This showing is over')");
    cancel("headset");
  }

  @Test
  void aLinkNamesItsShowingsStartBeforeTheLobbyAndOffersAReplayAfterTheEnd() throws Exception {
    browser.driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "UTC"));
    openShowing("coming", "--at=" + LocalDate.now(ZoneOffset.UTC).plusDays(2) + "T19:30:00Z");
    browser.awaitText("#error", "^The show starts on .*7:30.PM.* Its lobby opens on .*7:20.PM");

    leave();
    LocalDate nextYear = LocalDate.now(ZoneOffset.UTC).plusYears(1);
    browser.open(VideoPage.link(cluster, folder, "far", "--opens", nextYear + "T00:00:00Z"));
    browser.awaitText("#error-heading", "^The show opens on .*" + nextYear.getYear());

    leave();
    openShowing("past", "--in-s=1");
    browser.awaitText("#notice", "^This showing is over. You can replay it");
    // Until the page has noted the end, a reload goes on from the last second.
    browser.awaitTrue("document.body.dataset.state === 'ended' && history.state.positionMs === 0");
    browser.driver.navigate().refresh();
    browser.awaitText("body[data-state=playing] #notice", "^You are watching a replay");
    browser.awaitTrue("!seek.disabled");
  }

  @Test
  void aReloadKeepsAPauseAndACapitalMMutes() throws Exception {
    play("ann", "");
    browser.find("#allow-sound").click();
    browser.find("#mute[aria-label=Mute]");
    new Actions(browser.driver).sendKeys("M").perform();
    browser.find("#mute[aria-label=Unmute]");

    browser.driver.executeScript(
        "seek.value = 3; seek.dispatchEvent(new Event('change')); play.click()");
    awaitState("paused");
    browser.driver.navigate().refresh();
    browser.awaitTrue("parseFloat(buffer.textContent) > 0");
    awaitState("paused");
    assertThat(browser.texts("#time")).containsExactly("0:03 / 0:08");
  }

  @Test
  void aWorkerThatCannotLoadIsNamedAsTheCause() throws Exception {
    String block =
        """
        window.Worker = class extends Worker {
          constructor(url, options) { super(options.name === '%s' && !window.mended ? 'no-such-worker.js' : url, options); }
        };
        """;
    play("bob", block.formatted("sound"));
    browser.find("#allow-sound").click();
    browser.awaitGone("#allow-sound");
    browser.awaitText("#sound-trouble", "^The sound has not loaded");
    browser.find("#mute[aria-label=Unmute]");
    browser.driver.executeScript("window.mended = true");
    browser.awaitGone("#sound-trouble");
    browser.find("#mute[aria-label=Mute]");

    try (AutoCloseable _ = browser.beforeEachPage(block.formatted("video"))) {
      browser.driver.navigate().refresh();
      browser.awaitText("#error", "^Part of the page has not loaded .* Reload");
    }
  }

  @Test
  void aViewerIsRoutedForAv1AndGoesOnInH264WhenThatIsWithdrawn() throws Exception {
    String av1 = CellFilm.publishDecoded(folder, "av1");
    play("cy", "navigator.mediaCapabilities.decodingInfo = async () => ({ smooth: true });");
    browser.awaitTrue("firstCan.includes('route') && firstCan.includes('av1')");
    Launched.lumen(folder, "unpublish", "cluster.yaml", av1).exitsWith(0);

    browser.awaitText("#error-heading", "^This version of the show has been withdrawn");
    browser.find("#error-action").click();
    awaitState("ended");
  }

  private static void play(String viewer, String script) throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(script + VideoPage.PLAY_IN_A_LOOP)) {
      browser.open(VideoPage.link(cluster, folder, viewer));
    }
    awaitState("playing");
  }

  private static void openShowing(String name, String when) throws Exception {
    Launched.lumen(folder, "showing", "schedule", "cluster.yaml", "film", "--name", name, when)
        .exitsWith(0);
    browser.open(VideoPage.link(cluster, folder, name, "--showing", name));
  }

  /** An open lobby would keep another test from unpublishing the film's twin. */
  private static void cancel(String showing) throws Exception {
    Launched.lumen(folder, "showing", "cancel", "cluster.yaml", showing).exitsWith(0);
  }

  private static void awaitState(String state) {
    browser.awaitTrue("document.body.dataset.state === '" + state + "'");
  }
}
