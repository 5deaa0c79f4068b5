package com.lumendome.system.video;

import static com.lumendome.media.VideoCodec.AV1;
import static com.lumendome.media.VideoCodec.H264;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.VideoCodec;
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
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One title in both codecs, whose tickets each player uses for the best that it can decode. */
@Timeout(240)
class BothCodecsIT {
  @TempDir Path folder;

  @Test
  void eachDeviceGetsItsBestCodecAndKeepsItThroughACrash() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    try (LiveCluster cluster =
        LiveCluster.start(folder, 1, file -> file.replace("security: tls", "security: plain"))) {
      CellFilm.publish(folder, "h264");
      String av1 = CellFilm.publish(folder, "av1");
      String site = cluster.address("s1").replace("wss:", "ws:");
      String ticket = cluster.ticket("film", "ann");
      Supplier<Viewing> capable = () -> new Viewing(ticket, site).codecs(VideoCodec.values());

      assertThat(played(new Viewing(ticket, site))).isEqualTo(H264);
      assertThat(played(capable.get().decoders(3, 960))).isEqualTo(H264);
      assertThat(played(capable.get())).isEqualTo(AV1);
      inChromium(cluster);

      try (HeadsetPlayer watching = capable.get().open()) {
        watching.pause();
        await().atMost(Duration.ofSeconds(60)).until(() -> watching.media(0).isPresent());
        Launched.lumen(folder, "unpublish", "cluster.yaml", av1).exitsWith(0);
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> watching.state() == PlaybackState.STOPPED);
        assertThat(catchThrowableOfType(PlayerException.class, watching::frame).kind())
            .isEqualTo(PlayerException.Kind.UNKNOWN_SHOW);
      }
      assertThat(played(capable.get())).as("with the same ticket").isEqualTo(H264);
    }
  }

  private void inChromium(LiveCluster cluster) throws Exception {
    URI link = VideoPage.link(cluster, folder, "cy", "--site=s2");
    try (Browser browser = new Browser("--enable-unsafe-swiftshader");
        AutoCloseable _ = DecoderProbe.inEachPage(browser)) {
      browser.resize(286, 240);
      browser.beforeEachPage(VideoPage.PLAY_IN_A_LOOP);
      String noAv1 =
          "VideoDecoder.isConfigSupported = async it => ({supported: it.codec.startsWith('avc1')})";
      try (AutoCloseable _ = browser.beforeEachPage(noAv1)) {
        browser.open(link);
        browser.awaitTrue("tilePictureCount() > 0 && setup.format.codec === 'H.264'");
      }
      browser.open(URI.create("about:blank"));
      browser.open(link);
      browser.awaitTrue(
          "tilePictureCount() > 0 && setup.format.codec === 'AV1' && site.textContent.startsWith('s2')");
      cluster.kill("s2");
      browser.awaitTrue("site.textContent.startsWith('s1')");
      // More than the two seconds that it may have had in hand.
      browser.awaitTrue("tilePictureCount() > " + (browser.number("tilePictureCount()") + 1_000));
    }
  }

  private static VideoCodec played(Viewing viewing) {
    try (HeadsetPlayer player = viewing.open()) {
      await().atMost(Duration.ofSeconds(60)).until(() -> player.frame().isPresent());
      return player.show().orElseThrow().video().orElseThrow().codec();
    }
  }
}
