package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerException;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.browser.Browser;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A film that was published in AV1, in both players, on a running cluster. */
class Av1ShowIT {
  @TempDir static Path folder;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    cluster =
        LiveCluster.start(folder, 1, file -> file.replace("security: tls", "security: plain"));
    CellFilm.publish(folder, "av1");
  }

  @AfterAll
  static void stop() {
    try (LiveCluster _ = cluster) {
      // It may not have started.
    }
  }

  @Test
  void theSampleWritesTheViewAsAFilm() throws Exception {
    CellFilm.assertTheSampleRecordsIt(cluster, site(), folder);
  }

  @Test
  void anApplicationThatHasNotAskedForAv1IsToldWhyItCannotPlay() throws Exception {
    Viewing viewing = new Viewing(cluster.ticket("film", "ann"), site());
    try (HeadsetPlayer player = viewing.open()) {
      await().atMost(Duration.ofSeconds(60)).until(() -> player.state() == PlaybackState.STOPPED);

      PlayerException failure = catchThrowableOfType(PlayerException.class, player::frame);
      assertThat(failure.kind()).isEqualTo(PlayerException.Kind.UNSUPPORTED_CODEC);
      assertThat(failure).hasMessage("this show is in AV1, which this player cannot decode");
      assertThat(player.streams()).isEmpty();
      assertThat(player.media(0)).isEmpty();
    }
  }

  @Test
  void chromiumPlaysItThroughASiteCrashAndABrowserWithoutAv1SaysSo() throws Exception {
    URI link = VideoPage.link(cluster, folder, "cy", "--site=s2");
    try (Browser browser = new Browser("--enable-unsafe-swiftshader")) {
      browser.resize(286, 240);
      String noAv1 =
          "VideoDecoder.isConfigSupported = async it => ({supported: it.codec.startsWith('avc1')})";
      try (AutoCloseable _ = browser.beforeEachPage(noAv1)) {
        browser.open(link);
        browser.awaitText("#error", "^This browser cannot decode the video");
        browser.awaitTrue("document.body.textContent.includes('This show is in AV1')");
      }

      browser.open(URI.create("about:blank"));
      browser.beforeEachPage(VideoPage.PLAY_IN_A_LOOP);
      try (AutoCloseable _ = DecoderProbe.inEachPage(browser)) {
        browser.open(link);
        browser.awaitTrue("tilePictureCount() > 200 && site.textContent.startsWith('s2')");
      }
      cluster.kill("s2");
      browser.awaitTrue("site.textContent.startsWith('s1')");
      // More than the two seconds that it may have had in hand.
      browser.awaitTrue("tilePictureCount() > " + (browser.number("tilePictureCount()") + 1_000));
      DecoderProbe.assertThreeGaveEachTilesOwnPixels(browser);
    }
  }

  @Test
  void whatCannotBeAv1IsRefused() throws Exception {
    assertThat(Launched.lumen(folder, "publish", "cluster.yaml", "a", "--codec=av1").exitsWith(2))
        .contains("--codec goes only with --video");
    new FfmpegDecoder(folder).run("-f lavfi -i testsrc2=384x192:rate=1:duration=3 -f mp4");
    assertThat(
            Launched.lumen(folder, "publish", "cluster.yaml", "a", "--video=decoded", "--codec=av1")
                .exitsWith(2))
        .contains("it has one frame a second, and AV1 needs two");
  }

  private static String site() {
    return cluster.address("s1").replace("wss:", "ws:");
  }
}
