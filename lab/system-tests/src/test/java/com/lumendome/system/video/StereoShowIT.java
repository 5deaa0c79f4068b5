package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.VideoCodec;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.sample.RecordView;
import com.lumendome.system.browser.Browser;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A concert with two eyes and ambisonic sound, encoded in parts, in both players on a running
 * cluster.
 */
@Timeout(240)
class StereoShowIT {
  /** V says the eye and the row, and a tone comes from the stage. The film has no tags. */
  private static final String FILM =
      "-f lavfi -i nullsrc=384x384:r=10:d=2,geq=128:128:76+8*mod(floor(Y/16)\\,6)+64*floor(Y/96),noise=c0s=12"
          + " -f lavfi -i aevalsrc=sin(2*PI*440*t)/2|0|0|sin(2*PI*440*t)/2:c=4.0:s=48000:d=2"
          + " -qp 0 -c:a pcm_s16le -f matroska";

  @TempDir Path folder;

  @Test
  void eachEyeSeesItsOwnPictureAndTheSoundTurnsThroughASiteCrash() throws Exception {
    play("h264");
  }

  @Test
  void soInAv1() throws Exception {
    play("av1");
  }

  private void play(String codec) throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    try (LiveCluster cluster =
        LiveCluster.start(folder, 1, file -> file.replace("security: tls", "security: plain"))) {
      publishInParts(codec);
      String site = cluster.address("s1").replace("wss:", "ws:");
      assertAnApplicationForOneEyeIsTold(new Viewing(cluster.ticket("film", "ann"), site));
      assertTheSampleSeesTheLeftEyeAndHearsTheStagePass(cluster, site);
      try (Browser browser = new Browser("--enable-unsafe-swiftshader")) {
        watch(browser, cluster);
      }
    }
  }

  private void publishInParts(String codec) throws Exception {
    new FfmpegDecoder(folder).run(FILM);
    Files.move(folder.resolve("decoded"), folder.resolve("film.mkv"));
    assertThat(publish("--codec=" + codec).exitsWith(2)).contains("give --eyes");
    String options = "--codec=" + codec + " --eyes=top-bottom ";
    publish(options + "--part=2/2").exitsWith(0);
    assertThat(publish(options + "--join=2").exitsWith(2)).contains("missing or damaged: [1/2]");
    for (Launched twin :
        List.of(publish(options + "--part=1/2"), publish(options + "--part=1/2"))) {
      twin.exitsWith(0);
    }
    publish(options + "--join=2").exitsWith(0);
    assertThat(folder.resolve("parts")).isEmptyDirectory();
  }

  private Launched publish(String options) throws Exception {
    String command = "publish cluster.yaml film --video=film.mkv --seconds=6 " + options;
    return Launched.lumen(folder, (Object[]) command.split(" ", -1));
  }

  private static void assertAnApplicationForOneEyeIsTold(Viewing viewing) {
    try (HeadsetPlayer player = viewing.codecs(VideoCodec.values()).open()) {
      await().atMost(Duration.ofSeconds(60)).until(() -> player.state() == PlaybackState.STOPPED);
      assertThatThrownBy(player::frame)
          .hasMessage("this show has a picture for each eye, which this player cannot draw");
    }
  }

  private void assertTheSampleSeesTheLeftEyeAndHearsTheStagePass(LiveCluster cluster, String site)
      throws Exception {
    List<String> command =
        Launched.java(
            RecordView.class,
            cluster.ticket("film", "bob"),
            site,
            cluster.authority(),
            folder.resolve("view.mp4"));
    assertThat(Launched.start(new ProcessBuilder(command), folder).exitsWith(0))
        .containsPattern("[1-9][0-9]* frames have sharp tiles");

    // Of 11 x 9 blocks, these two lie above and below the middle. Frames before the first are
    // blank, but for the noise of the recording.
    byte[] v =
        new FfmpegDecoder(folder)
            .run(
                "-i view.mp4 -vf scale=11:9:flags=area,format=yuv444p,extractplanes=v -f rawvideo");
    assertThat(
            IntStream.range(0, v.length / 99)
                .map(frame -> 99 * frame)
                .filter(at -> (v[at] & 0xff) > 16))
        .isNotEmpty()
        .allSatisfy(
            at -> {
              assertThat(v[at + 3 * 11 + 5] & 0xff).isCloseTo(76 + 8 * 2, within(3));
              assertThat(v[at + 5 * 11 + 5] & 0xff).isCloseTo(76 + 8 * 3, within(3));
            });

    FloatBuffer heard =
        ByteBuffer.wrap(new FfmpegDecoder(folder).run("-i view.mp4.wav -f f32be")).asFloatBuffer();
    assertThat(heard.limit()).isEqualTo(6 * 2 * 48_000);
    for (double seconds : List.of(0.5, 2.5, 4.5)) {
      double leftward = Math.sin(Math.toRadians(RecordView.TURN_DEG_PER_S * seconds));
      for (int ear : List.of(0, 1)) {
        int from = (int) (seconds * 48_000);
        double peak =
            IntStream.range(from, from + 480)
                .mapToDouble(i -> heard.get(2 * i + ear))
                .max()
                .orElseThrow();
        assertThat(peak)
            .as("ear %d at %s s", ear, seconds)
            .isCloseTo((1 + (1 - 2 * ear) * leftward) / 4, within(0.03));
      }
    }
  }

  private void watch(Browser browser, LiveCluster cluster) throws Exception {
    browser.resize(286, 240);
    for (String probe : List.of("drawn-frames.js", "drawn-eyes.js")) {
      browser.beforeEachPage(Files.readString(Path.of("src/test/resources", probe)));
    }
    browser.beforeEachPage(VideoPage.PLAY_IN_A_LOOP);
    browser.beforeEachPage(VideoPage.headset());
    try (AutoCloseable _ = DecoderProbe.inEachPage(browser)) {
      browser.open(VideoPage.link(cluster, folder, "cy", "--site=s2"));
      browser.awaitTrue("eyesDrawn['first tiles left'] > 5 && site.textContent.startsWith('s2')");
    }
    assertThat(drawn(browser)).isSubsetOf("first base left", "first tiles left");
    browser.find("#allow-sound").click();
    browser.awaitTrue("Math.abs(loudness() - 0.25) < 0.03");

    browser.find("#headset").click();
    browser.awaitTrue("eyesDrawn['second tiles right'] > 5");
    cluster.kill("s2");
    browser.awaitTrue("site.textContent.startsWith('s1')");
    // The first site sent nothing sharp of these views, to the right and to the left.
    turnAndAwait(browser, -1, "loudness() > 0.45");
    turnAndAwait(browser, 1, "loudness() < 0.03");
    browser.driver.executeScript("baseOnly = true; eyesDrawn['second base right'] = 0");
    browser.awaitTrue("eyesDrawn['second base right'] > 5");

    assertThat(drawn(browser))
        .containsOnly(
            "first base left", "first tiles left", "second base right", "second tiles right");
    // The last check decodes on the page's thread, which must be free of drawing.
    browser.driver.executeScript(
        "device.activeSession.end(); WebGL2RenderingContext.prototype.drawArrays = () => {}");
    DecoderProbe.assertThreeGaveEachTilesOwnPixels(browser);
  }

  private static void turnAndAwait(Browser browser, int leftward, String inLeftEar) {
    browser.driver.executeScript(
        "device.quaternion.set(0, arguments[0] * Math.SQRT1_2, 0, Math.SQRT1_2); eyesDrawn['second tiles right'] = 0",
        leftward);
    browser.awaitTrue("eyesDrawn['second tiles right'] > 20 && sounding.size > 0 && " + inLeftEar);
  }

  private static List<String> drawn(Browser browser) {
    return List.of(
        String.valueOf(browser.driver.executeScript("return Object.keys(eyesDrawn).join()"))
            .split(",", -1));
  }
}
