package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.system.video.DecoderProbe;
import com.lumendome.system.video.DrawnFrame;
import com.lumendome.system.video.PatternFilm;
import com.lumendome.system.video.VideoPage;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** A published film in Chromium, on a real cluster. What is drawn is compared with the source. */
@Timeout(240)
class BrowserVideoIT {
  private static final Path PROBE = Path.of("src/test/resources/drawn-frames.js");

  /** Pixels are drawn by the CPU here, so the window is small. This shape has the standard lens. */
  private static final int WIDTH = 286;

  private static final int HEIGHT = 240;

  // Mean errors, in levels of 255. A sharp tile has about 1.3, and the base layer 8.
  private static final double SHARP_ERROR = 3;
  private static final double BASE_ERROR = 12;

  /** A rim that is sampled rightly has up to 0.8 more than a sharp tile, and 2 more than base. */
  private static final double SEAM_PART = 0.5;

  private static final double SEAM_EXCESS = 1;

  @TempDir static Path folder;
  private static Browser browser;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    PatternFilm.write(folder.resolve("film.mkv"));
    LiveCluster.create(folder, 1, 2, file -> file.replace("security: tls", "security: plain"));
    Launched.lumen(folder, "publish", "cluster.yaml", "film", "--video", "film.mkv").exitsWith(0);
    browser = new Browser("--enable-unsafe-swiftshader");
    browser.resize(WIDTH, HEIGHT);
    browser.beforeEachPage(Files.readString(PROBE));
    browser.beforeEachPage(VideoPage.PLAY_IN_A_LOOP);
    cluster = LiveCluster.up(folder);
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
  void framesMatchTheSourceAndTheSoundKeepsStepThroughASiteCrash() throws Exception {
    try (AutoCloseable _ = DecoderProbe.inEachPage(browser)) {
      play("ann");
    }
    browser.find("#allow-sound").click();
    awaitSharpPlayInStep(Pose.FRONT);

    double moves = browser.number("moves.textContent");
    cluster.kill(browser.number("Number(site.textContent.startsWith('s2'))") == 1 ? "s2" : "s1");
    awaitRightFrames(
        Pose.FRONT, _ -> assertThat(browser.number("moves.textContent")).isGreaterThan(moves));

    // The first site sent nothing sharp of this view, which has the pole and the sphere's join.
    keys(Keys.ARROW_LEFT.toString().repeat(34), Keys.ARROW_UP.toString().repeat(10));
    browser.awaitTrue("history.state.gaze.pitch === 50");
    awaitSharpPlayInStep(new Pose(-170, 50));
    DecoderProbe.assertThreeGaveEachTilesOwnPixels(browser);
  }

  @Test
  void aPausedPictureIsTheExactFrameAndSharpensAfterATurnAndASeek() throws Exception {
    play("bob");
    keys(" ", Keys.ARROW_RIGHT.toString().repeat(36));
    browser.awaitTrue(
        "document.body.dataset.state === 'paused' && history.state.gaze.yaw === -180");
    for (double seconds : List.of(12.9, 3.5, 3.1)) {
      browser.driver.executeScript(
          "seek.value = arguments[0]; seek.dispatchEvent(new Event('change'))", seconds);
      browser.await(
          () -> {
            DrawnFrame frame = read(0, new Pose(180, 0), Lens.STANDARD);
            assertThat(frame.number()).isEqualTo(Math.round(seconds * PatternFilm.FRAME_RATE));
            assertThat(frame.worstTileError()).isLessThan(SHARP_ERROR);
          });
    }
    browser.awaitTrue("loudness() === 0");

    browser.driver.executeScript(
        """
        const gpu = scene.getContext('webgl2').getExtension('WEBGL_lose_context');
        scene.addEventListener('webglcontextlost', () => setTimeout(() => gpu.restoreContext()));
        gpu.loseContext();
        forgetDrawn();
        """);
    browser.await(
        () ->
            assertThat(read(0, new Pose(180, 0), Lens.STANDARD).worstTileError())
                .isLessThan(SHARP_ERROR));
  }

  @Test
  void soundWaitsForATouchAndFollowsTheVolumeAndMuteWhichAreRemembered() throws Exception {
    browser.resize(640, 200);
    try {
      play("cy");
      browser.awaitTrue("seek.valueAsNumber > 0.5");
      assertThat(browser.number("loudness()")).isZero();
      browser.find("#mute[aria-label=Unmute]").click();
      awaitLoudness(0.5);
      browser.awaitGone("#allow-sound");
      browser.find("#volume").click(); // In its middle.
      awaitLoudness(0.125);
      keys("m");
      browser.find("#mute[aria-label=Unmute]");
      awaitLoudness(0);

      browser.driver.navigate().refresh();
      browser.find("#mute[aria-label=Unmute]").click();
      awaitLoudness(0.125);
      browser.find("#volume").sendKeys(Keys.END);
      awaitLoudness(0.5);

      String pauseAndSkip =
          """
          play.click();
          seek.value = (seek.valueAsNumber + 1.2) % 15;
          seek.dispatchEvent(new Event('change'));
          return new Promise(drawn => requestAnimationFrame(() => drawn(sounding.size)));
          """;
      assertThat(browser.driver.executeScript(pauseAndSkip)).isEqualTo(0L);
    } finally {
      browser.resize(WIDTH, HEIGHT);
    }
  }

  @Test
  void aPageThatDrawsSlowlyHasItsSound() throws Exception {
    play("dee");
    browser.find("#allow-sound").click();
    browser.driver.executeScript(
        """
        window.heard = [];
        (function drawSlowly() {
          requestAnimationFrame(drawSlowly);
          for (const untilMs = performance.now() + 60; performance.now() < untilMs;);
          if (document.body.dataset.state === 'playing') heard.push(loudness() > 0.1);
        })();
        """);
    // The first fifty frames may have sound that was decoded before.
    browser.awaitTrue("heard.length >= 100 && heard.slice(-50).filter(Boolean).length >= 45");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sound", "video"})
  void soundAndPictureComeThoughAScriptFailsToLoadOnce(String script) throws Exception {
    String failOnce =
        """
        window.Worker = class extends Worker {
          constructor(url, options) {
            const fails = options.name === 'SCRIPT' && !window.failed;
            super(fails ? 'no-such-worker.js' : url, options);
            window.failed ||= fails;
          }
        };
        """;
    try (AutoCloseable _ = browser.beforeEachPage(failOnce.replace("SCRIPT", script))) {
      play("fay-" + script);
    }
    browser.find("#allow-sound").click();
    browser.awaitTrue("failed && loudness() > 0.1");
    browser.open(URI.create("about:blank")); // Only then has the console said everything.
    assertThat(browser.errors())
        .allMatch(error -> error.contains("no-such-worker") || error.matches(Browser.FAILED_DIAL));
  }

  @Test
  void aHeadsetShowsEachEyeWhatTheHeadFacesAndItsTriggerPauses() throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(VideoPage.headset())) {
      play("di");
    }
    keys(Keys.ARROW_RIGHT.toString().repeat(4));
    browser.find("#headset").click();
    browser.awaitTrue("device.activeSession");
    // The head turns 90 degrees to the right, looks up by 30, and leans right by 40.
    browser.driver.executeScript("device.quaternion.set(0.40558, -0.57922, -0.06163, 0.70442)");
    Pose gaze = new Pose(20 + 90, 30);
    Lens eye = new Lens(2 * Math.toDegrees(Math.atan(WIDTH / 2.0 / HEIGHT)), 90, 40);
    for (int left : List.of(0, WIDTH / 2)) {
      browser.await(
          () -> assertThat(read(left, gaze, eye).worstTileError()).isLessThan(SHARP_ERROR));
    }

    browser.driver.executeScript(VideoPage.REWIND); // At the film's end, the trigger would replay.
    VideoPage.pullTrigger(browser);
    browser.awaitTrue("document.body.dataset.state === 'paused'");
    browser.driver.executeScript("device.activeSession.end()");
    browser.await(
        () -> assertThat(read(0, gaze, Lens.STANDARD).worstTileError()).isLessThan(BASE_ERROR));
  }

  @Test
  void aHeadsetsPanelSeeksAndSetsTheVolumeAndOutlivesALossOfTheGpu() throws Exception {
    try (AutoCloseable _ = browser.beforeEachPage(VideoPage.headset())) {
      play("kim");
    }
    browser.find("#headset").click();
    browser.awaitTrue("device.activeSession");
    browser.driver.executeScript(VideoPage.REWIND);
    VideoPage.pullTrigger(browser);
    browser.awaitTrue("document.body.dataset.state === 'paused'");

    VideoPage.pressPanel(browser, 32 + 960 * 3 / 4, 0);
    browser.awaitTrue("Math.abs(seek.valueAsNumber / seek.max - 0.75) < 0.01");
    VideoPage.pressPanel(browser, 620 + 200 / 4, 1);
    browser.awaitTrue("volume.valueAsNumber === 0.25 && document.body.dataset.state === 'paused'");
    VideoPage.pressPanel(browser, 818, 1);
    browser.awaitTrue("history.state.loudness.volume === 1");

    // The emulator's layer is the canvas itself, so only a new layer shows the recovery.
    browser.driver.executeScript(
        """
        window.oldLayer = device.activeSession.renderState.baseLayer;
        window.gpu = scene.getContext('webgl2').getExtension('WEBGL_lose_context');
        scene.addEventListener('webglcontextlost', () => setTimeout(() => gpu.restoreContext()), { once: true });
        gpu.loseContext();
        forgetDrawn();
        """);
    browser.awaitTrue("device.activeSession.renderState.baseLayer !== oldLayer && drawnAt(0)");
    browser.driver.executeScript("gpu.loseContext()");
    browser.awaitTrue("!device.activeSession");
    browser.awaitText("#error", "^The picture was interrupted");
    assertThat(browser.errors())
        .as("only the emulator stumbles over a lost context")
        .allMatch(error -> error.startsWith("javascript 0:") || error.matches(Browser.FAILED_DIAL));
  }

  @Test
  void aBrowserThatCannotDecodeSaysWhatToDo() throws Exception {
    URI link = link("eve");
    for (String lack :
        List.of(
            "delete window.VideoDecoder",
            "VideoDecoder.isConfigSupported = async () => ({supported: false})",
            "AudioDecoder.isConfigSupported = async () => ({supported: false})",
            "VideoDecoder.isConfigSupported = async it => ({supported: it.codec = 'vp8'})")) {
      browser.open(URI.create("about:blank"));
      try (AutoCloseable _ = browser.beforeEachPage(lack)) {
        browser.open(link);
        browser.awaitText("#error", "^This browser cannot decode the video Open .* Chrome or Edge");
      }
    }
  }

  @Test
  void aSlowPageThatCannotDecodeLeavesNoRecordOfAStall() throws Exception {
    String slow =
        """
        window.WebSocket = class extends WebSocket {
          constructor(url) {
            super(url);
            for (const untilMs = performance.now() + (window.dialed ? 0 : 900); performance.now() < untilMs;);
            window.dialed = true;
          }
        };
        """;
    try (AutoCloseable _ = browser.beforeEachPage(slow + "delete window.VideoDecoder")) {
      browser.open(link("gil"));
      browser.awaitText("#error", "^This browser cannot decode the video");
    }
    browser.open(URI.create("about:blank"));
    try (AutoCloseable _ = browser.beforeEachPage(slow)) {
      play("hal");
    }

    assertThat(recordOnLeaving("hal").msd()).isGreaterThan(900);
    assertThat(records("gil")).isEmpty();
  }

  @Test
  void tilesThatArriveAndAreNeverDecodedCountInNeitherTheLevelNorTheRecord() throws Exception {
    String baseOnly =
        """
        const { postMessage: post } = Worker.prototype;
        Worker.prototype.postMessage = function (order, moved) {
          post.call(this, { ...order, news: order.news?.filter(({ part }) => part < 0) }, moved);
        };
        """;
    String noSharpTiles =
        """
        const { send } = WebSocket.prototype;
        WebSocket.prototype.send = function (bytes) {
          if (bytes[0] === 1) bytes[36] = 0; // A bid's sharpest level.
          send.call(this, bytes);
        };
        """;
    try (AutoCloseable _ = browser.beforeEachPage(baseOnly)) {
      play("ida");
    }
    browser.awaitTrue("checked.textContent > 50 && seek.valueAsNumber > 5");
    assertThat(browser.number("level.textContent")).isZero();
    double undecodedDb = recordOnLeaving("ida").qualityDb();
    try (AutoCloseable _ = browser.beforeEachPage(noSharpTiles)) {
      play("jo");
    }
    browser.awaitTrue("seek.valueAsNumber > 5");
    assertThat(browser.number("checked.textContent")).isZero();

    // A sharp picture of this film has over 10 dB more. A late first frame takes a little off
    // either.
    assertThat(undecodedDb).isCloseTo(recordOnLeaving("jo").qualityDb(), within(3.));
  }

  private static ViewingRecord recordOnLeaving(String viewer) {
    browser.driver.executeScript("dispatchEvent(new Event('pagehide'))");
    browser.await(
        () ->
            assertThat(records(viewer)).map(ViewingRecord::end).containsAnyOf("left", "finished"));
    ViewingRecord record = records(viewer).getFirst();
    browser.open(URI.create("about:blank"));
    return record;
  }

  private static List<ViewingRecord> records(String viewer) {
    return InProcess.lumen(
            folder.resolve("cluster.yaml"), 0, "viewings", "--json", "--viewer", viewer)
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(line -> Json.MAPPER.readValue(line, ViewingRecord.class))
        .toList();
  }

  /**
   * Waits for sharp frames of three segments, and for the sound to be in step with five of the last
   * seven frames. A busy machine may draw few frames, and some late.
   */
  private static void awaitSharpPlayInStep(Pose gaze) {
    awaitRightFrames(
        gaze,
        frames -> {
          assertThat(
                  frames.stream()
                      .filter(frame -> frame.worstTileError() < SHARP_ERROR)
                      .map(frame -> frame.number() / PatternFilm.FRAME_RATE)
                      .distinct())
              .as("segments with a sharp frame")
              .hasSizeGreaterThanOrEqualTo(3);
          assertThat(frames.stream().limit(7).map(DrawnFrame::soundLeadS))
              .filteredOn(leadS -> Math.abs(leadS) <= 0.08)
              .as("frames in step with the sound, of %s", frames)
              .hasSizeGreaterThanOrEqualTo(5);
        });
  }

  /** Reads frames until they are enough, newest first. Not one may be wrong, or early. */
  private static void awaitRightFrames(Pose gaze, Consumer<List<DrawnFrame>> enough) {
    List<DrawnFrame> frames = new ArrayList<>();
    browser.driver.executeScript("forgetDrawn()");
    browser.await(
        () -> {
          DrawnFrame frame = read(0, gaze, Lens.STANDARD);
          if (!frames.contains(frame)) {
            frames.addFirst(frame);
          }
          enough.accept(frames);
        });
    assertThat(frames)
        .allMatch(frame -> frame.worstTileError() < BASE_ERROR, "is the source's")
        .allMatch(
            frame -> frame.worstEdgeExcess() < SEAM_EXCESS + SEAM_PART * frame.worstTileError(),
            "has no seam")
        .allMatch(
            frame -> frame.number() <= frame.playheadS() * PatternFilm.FRAME_RATE + 1e-6, "is due");
  }

  private static DrawnFrame read(int left, Pose gaze, Lens lens) {
    Object drawn = browser.driver.executeScript("return drawnAt(arguments[0])", left);
    assertThat(drawn).as("something has been drawn").isInstanceOf(String.class);
    return DrawnFrame.of(Json.MAPPER.readTree(String.valueOf(drawn)), gaze, lens);
  }

  private static void awaitLoudness(double peak) {
    browser.await(
        () -> assertThat(browser.number("loudness()")).isCloseTo(peak, within(peak / 10)));
  }

  private static void keys(CharSequence... keys) {
    new Actions(browser.driver).sendKeys(keys).perform();
  }

  private static void play(String viewer) throws Exception {
    browser.open(link(viewer));
    browser.awaitTrue("document.body.dataset.state === 'playing'");
  }

  private static URI link(String viewer) throws Exception {
    return VideoPage.link(cluster, folder, viewer);
  }
}
