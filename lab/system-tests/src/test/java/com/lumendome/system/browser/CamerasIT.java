package com.lumendome.system.browser;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Pose;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerException;
import com.lumendome.player.headset.HeadsetListener;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.system.video.FfmpegDecoder;
import com.lumendome.system.video.VideoPage;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.interactions.Actions;

/** A concert of two cameras, with songs and captions. "film" is red, and "drums" is green. */
@Timeout(300)
class CamerasIT {
  private static final int FRAMES = 20;

  private static final String PLAYS = "document.body.dataset.state === 'playing'";

  /** A video element may have its first frame before the page hears that it has loaded. */
  private static final String LATE_METADATA =
      """
      HTMLVideoElement.prototype.addEventListener = function (type, listener) {
        const late = type === 'loadedmetadata' ? () => setTimeout(listener, 300) : listener;
        EventTarget.prototype.addEventListener.call(this, type, late);
      };
      """;

  @TempDir static Path folder;
  @AutoClose private static Browser browser;
  @AutoClose private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    browser = new Browser("--enable-unsafe-swiftshader");
    browser.beforeEachPage(Files.readString(Path.of("src/test/resources/drawn-cameras.js")));
    cluster =
        LiveCluster.start(folder, 1, 2, file -> file.replace("security: tls", "security: plain"));
    publish("film", 150, 10, "--seconds=60");
    publish("drums", 106, 10, "--seconds=60");
    new FfmpegDecoder(folder)
        .run("-f lavfi -i testsrc2=320x180 -frames:v 1 -c:v png -f image2pipe");
    Path poster = Files.move(folder.resolve("decoded"), folder.resolve("poster.png"));
    Path songs =
        Files.writeString(folder.resolve("songs"), "0:00 Intro\n0:20 <b>Oslo\n0:40 Encore");
    Path words =
        Files.writeString(
            folder.resolve("srt"), "1\n00:00:20,000 --> 00:00:39,000\nR & B\n1 < 2\n");
    lumen("about", "film", "--songs=" + songs, "--captions=de=" + words, "--poster=" + poster);
  }

  @AfterEach
  void leave() {
    browser.open(URI.create("about:blank"));
    assertThat(browser.errors()).allMatch(error -> error.matches(Browser.FAILED_DIAL));
  }

  @Test
  void thePageSwitchesOnTheFrameWithNoGapInTheSoundAndRemembersItsCamera() throws Exception {
    browser.resize(200, 160);
    play("ann", "--camera=drums");
    browser.driver.executeScript(VideoPage.PLAY_IN_A_LOOP);
    new Actions(browser.driver).sendKeys("x").perform(); // The sound waits for a touch.
    browser.awaitTrue("pictures.length > 3 && sounds.length > 1");
    for (int cuts = 1; cuts <= 3; cuts++) {
      choose("camera", cuts % 2);
      browser.awaitTrue("cuts().length === " + cuts);
    }

    assertThat(browser.strings("return pictures.map(it => it.camera)")).containsOnly("0", "1");
    // A busy machine skips frames, but none goes back.
    assertThat(browser.strings("return cuts().map(([a, b]) => (b.frame - a.frame + 20) % 20)"))
        .allMatch(frames -> Integer.parseInt(frames) < FRAMES * 3 / 4);
    assertThat(browser.strings("return handovers()")).isNotEmpty().containsOnly("true");

    browser.driver.executeScript(
        "play.click(); seek.value = 10.7; seek.dispatchEvent(new Event('change'))");
    browser.awaitTrue("pictures.at(-1).frame === 7 && history.state.positionMs === 10700");
    choose("camera", 0);
    browser.awaitTrue("cuts().length === 4");
    assertThat(browser.strings("return cuts()[3].map(it => it.frame)")).containsExactly("7", "7");

    choose("camera", 1);
    browser.awaitTrue("history.state.camera === 1 && /^(\\d+) of \\1$/.test(saved.textContent)");
    browser.driver.navigate().refresh();
    browser.awaitTrue("pictures.length > 0 && pictures.every(it => it.camera === '1')");
  }

  @Test
  void thePageShowsSongsCaptionsAndThumbnailsAsTextAlsoInAHeadset() throws Exception {
    browser.resize(640, 360);
    try (AutoCloseable _ = browser.beforeEachPage(VideoPage.headset())) {
      play("bob", "--camera=drums");
    }
    browser.driver.executeScript("play.click()");
    browser.awaitTrue("window.song && window.captions");
    assertThat(browser.strings("return [...choices.querySelectorAll('option')].map(it => it.text)"))
        .containsExactly(
            "film", "drums", "1. Intro", "2. <b>Oslo", "3. Encore", "No captions", "German");
    choose("song", 1);
    choose("captions", 1);
    browser.awaitTrue("seek.value === '20' && caption.textContent === 'R & B\\n1 < 2'");
    new Actions(browser.driver).moveToElement(browser.find("#seek")).perform();
    browser.awaitText("#preview-song", "^<b>Oslo$");
    browser.find("#thumbnail");
    browser.screenshot("concert");
    browser.resize(375, 600);
    browser.screenshot("concert-phone");

    browser.resize(900, 450);
    browser.find("#headset").click();
    browser.awaitTrue("device.activeSession");
    browser.driver.executeScript("device.controllers.right.updateButtonValue('squeeze', 1)");
    browser.awaitTrue("device.controllers.right.inputSource.gamepad.buttons[1].pressed");
    browser.driver.executeScript("device.controllers.right.updateButtonValue('squeeze', 0)");
    browser.awaitTrue("!device.controllers.right.inputSource.gamepad.buttons[1].pressed");
    VideoPage.pressPanel(browser, 940, 2);
    browser.awaitTrue("history.state.camera === 1");
    browser.screenshot("concert-headset");
    VideoPage.pressPanel(browser, 940, 3);
    browser.awaitTrue("seek.value === '40' && caption.textContent === ''");
  }

  @Test
  void aShowingHasItsPosterBeforehandAndKeepsItsTimeThroughASwitch() throws Exception {
    browser.resize(480, 320);
    lumen("showing schedule", "film", "--name=later", "--in-s=5000");
    browser.open(VideoPage.link(cluster, folder, "cy", "--showing=later"));
    browser.find("[data-state=early] #poster");
    browser.awaitText("#title", "^film$");
    browser.screenshot("concert-early");

    browser.resize(200, 160);
    lumen("showing schedule", "film", "--name=now", "--in-s=1");
    browser.open(URI.create("about:blank"));
    play("di", "--showing=now", "--camera=drums");
    browser.awaitTrue("pictures.length > 0 && window.song?.disabled");
    choose("camera", 1);
    browser.awaitTrue("cuts().length === 1 && seek.disabled && " + PLAYS);
    browser.awaitTrue("Math.abs(Date.now() - history.state.startsAtMs - 1000 * seek.value) < 300");
  }

  @Test
  void aBrowserWithoutDecodersPlaysThePlainRenditionWithinItsTicket() throws Exception {
    publishPlainRenditions();
    browser.resize(200, 160);
    playWithoutDecoders("gus", "--from-s=3", "--until-s=10");
    browser.awaitTrue("pictures.length > 0 && seek.min === '4'");
    assertThat(browser.number("pictures[0].frame")).isGreaterThanOrEqualTo(8);

    playWithoutDecoders("fay", "--camera=green");
    browser.awaitTrue("new Set(pictures.map(it => it.frame)).size > 3");
    browser.find("#mute[aria-label=Unmute]");
    new Actions(browser.driver).sendKeys("x").perform(); // The sound waits for a touch.
    browser.find("#mute[aria-label=Mute]");
    browser.driver.executeScript(
        VideoPage.REWIND
            + "play.click(); seek.value = 7.7; seek.dispatchEvent(new Event('change'))");
    browser.awaitTrue("pictures.at(-1).frame === 15 && time.textContent === '0:07 / 0:10'");
    choose("camera", 1);
    browser.awaitTrue("cuts().length === 1 && history.state.pass !== history.state.ticket");
    // Chromium places a stream that it joins in mid-show by its decoding times, two frames off.
    assertThat(browser.number("cuts()[0][1].frame")).isBetween(13., 15.);
    assertThat(browser.number("seek.value")).isEqualTo(7.7);

    lumen("revoke", "--viewer=fay");
    choose("camera", 0);
    browser.awaitText("#error", "^This ticket has been cancelled");
  }

  @Test
  void aPlainRenditionBeginsAtTheCameraThatWasLeft() throws Exception {
    publishPlainRenditions();
    browser.resize(200, 160);
    playWithoutDecoders("hal", "--camera=green");
    browser.awaitTrue("pictures.length > 0");
    choose("camera", 1);
    browser.awaitTrue("history.state.camera === 1");
    try (AutoCloseable _ = browser.beforeEachPage("delete window.VideoDecoder")) {
      browser.driver.navigate().refresh();
    }
    browser.awaitTrue("medium.textContent.includes('plain rendition') && !seek.disabled");
    assertThat(browser.number("camera.selectedIndex")).isOne();
    assertThat(browser.texts("#notice")).noneMatch(it -> it.contains("not available"));
  }

  @Test
  void aSeekToTheEndOfAPlainRenditionsPartEndsIt() throws Exception {
    publishPlainRenditions();
    browser.resize(200, 160);
    String ticket = lumen("ticket", "red", "ida", "--from-s=4", "--until-s=8").strip();
    String link = VideoPage.link(cluster, folder, "ida").toString();
    browser.open(URI.create("about:blank"));
    try (AutoCloseable _ = browser.beforeEachPage("delete window.VideoDecoder")) {
      browser.open(URI.create(link.replaceFirst("ticket=[^&]+", "ticket=" + ticket)));
    }
    browser.awaitTrue("seek.value > 4");
    browser.driver.executeScript("seek.value = seek.max; seek.dispatchEvent(new Event('change'))");
    browser.awaitTrue("document.body.dataset.state === 'ended'");
    browser.driver.executeScript("play.click()");
    browser.awaitTrue("document.body.dataset.state === 'playing'");

    // After a reload, the element goes there with nothing in hand.
    browser.driver.executeScript(
        """
        localStorage.setItem('lumen-viewing copy', JSON.stringify({ ...history.state, ticket: 'copy', positionMs: 7999, placedAtMs: 9e12 }));
        """);
    try (AutoCloseable _ = browser.beforeEachPage("delete window.VideoDecoder")) {
      browser.driver.navigate().refresh();
    }
    browser.awaitTrue("!seek.disabled");
    assertThat(browser.number("seek.value")).isGreaterThan(7.5);
    browser.awaitTrue("document.body.dataset.state === 'ended'");
  }

  @Test
  void theJavaPlayerHasOneViewingThroughSwitchesACrashAndTheLossOfACamera() throws Exception {
    lumen("publish", "pit", "--from=drums");
    String ticket = lumen("ticket", "film", "eve", "--camera=drums", "--camera=pit").strip();
    List<String> heard = new CopyOnWriteArrayList<>();
    HeadsetListener listener =
        new HeadsetListener() {
          @Override
          public void cameraChanged(int camera) {
            heard.add("changed " + camera);
          }

          @Override
          public void cameraRefused(int camera, PlayerException why) {
            heard.add("refused " + camera);
          }
        };
    Viewing viewing = new Viewing(ticket, plain("s1"), plain("s2")).listener(listener);
    assertThat(viewing.cameras()).isEqualTo(3);
    try (HeadsetPlayer player = viewing.prepare()) {
      soon(() -> assertThat(player.isPrepared()).isTrue());
      player.play();
      watch(player, "film", 0);
      player.switchCamera(1);
      watch(player, "drums", 60);
      cluster.kill(player.stats().site());
      player.seek(Duration.ofSeconds(30));
      watch(player, "drums", 60);

      lumen("unpublish", "pit");
      player.switchCamera(2);
      soon(() -> assertThat(heard).containsExactly("changed 1", "refused 2"));
      player.switchCamera(0);
      watch(player, "film", 0);
      soon(() -> assertThat(heard).endsWith("changed 0"));
    }

    soon(
        () ->
            assertThat(records("eve"))
                .singleElement()
                .satisfies(record -> assertThat(record.end()).isEqualTo("left")));
    // The head looked right only from the drums.
    lumen("traces export", "--out=" + folder.resolve("export"));
    try (Stream<Path> files = Files.walk(folder.resolve("export"))) {
      List<Path> traces = files.filter(it -> it.getFileName().toString().contains("eve")).toList();
      assertThat(traces).hasSize(2);
      assertThat(traces).filteredOn(it -> contentOf(it.toFile()).contains(",60")).hasSize(1);
    }
  }

  /** Plays a second of this camera, looking this way only while it is on screen. */
  private static void watch(HeadsetPlayer player, String title, int yaw) {
    soon(
        () -> {
          assertThat(player.show().orElseThrow().title()).isEqualTo(title);
          assertThat(player.state()).isEqualTo(PlaybackState.PLAYING);
        });
    long fromUs = player.stats().positionUs();
    soon(
        () -> {
          player.look(new Pose(yaw, 0));
          assertThat(player.stats().positionUs()).isGreaterThan(fromUs + 1_000_000);
        });
  }

  private static void choose(String list, int option) {
    browser.driver.executeScript(
        "Object.assign(window[arguments[0]], {selectedIndex: arguments[1]}).dispatchEvent(new Event('change'))",
        list,
        option);
  }

  private static void play(String viewer, String... options) throws Exception {
    browser.open(VideoPage.link(cluster, folder, viewer, options));
    browser.awaitTrue(PLAYS);
  }

  private static void publishPlainRenditions() throws Exception {
    if (!Files.exists(folder.resolve("red.mp4"))) {
      publish("red", 150, 2, "--plain");
      publish("green", 106, 2, "--plain");
    }
  }

  private static void playWithoutDecoders(String viewer, String... options) throws Exception {
    String link = VideoPage.link(cluster, folder, viewer).toString();
    String ticket =
        lumen(
            "ticket",
            Stream.concat(Stream.of("red", viewer), Stream.of(options)).toArray(String[]::new));
    browser.open(URI.create("about:blank"));
    try (AutoCloseable _ =
        browser.beforeEachPage(
            "delete window.VideoDecoder;" + LATE_METADATA + VideoPage.PLAY_IN_A_LOOP)) {
      browser.open(URI.create(link.replaceFirst("ticket=[^&]+", "ticket=" + ticket)));
    }
  }

  private static List<ViewingRecord> records(String viewer) {
    return lumen("viewings", "--json", "--viewer", viewer)
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(line -> Json.MAPPER.readValue(line, ViewingRecord.class))
        .toList();
  }

  /** The film has {@link #FRAMES} frames. */
  private static void publish(String title, int v, int rate, String option) throws Exception {
    new FfmpegDecoder(folder)
        .run(
            "-f lavfi -i nullsrc=384x192:r=%d,geq=70+6*N:128:%d,noise=c0s=8:c0f=t"
                    .formatted(rate, v)
                + " -f lavfi -i sine -qp 0 -f mp4 -t "
                + FRAMES / rate);
    Path film = Files.move(folder.resolve("decoded"), folder.resolve(title + ".mp4"));
    lumen("publish", title, "--video=" + film, option);
  }

  private static String plain(String site) {
    return cluster.address(site).replace("wss:", "ws:");
  }

  private static String lumen(String command, String... arguments) {
    return InProcess.lumen(folder.resolve("cluster.yaml"), 0, command, arguments);
  }
}
