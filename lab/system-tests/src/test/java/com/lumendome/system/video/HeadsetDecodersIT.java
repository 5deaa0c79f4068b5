package com.lumendome.system.video;

import static com.lumendome.system.video.CellFilm.RATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.Pose;
import com.lumendome.player.headset.DecoderStream;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.MediaSample;
import com.lumendome.player.headset.SegmentMedia;
import com.lumendome.player.headset.VideoClip;
import com.lumendome.player.headset.Viewing;
import com.lumendome.sample.DecodedPicture;
import com.lumendome.sample.PipedDecoder;
import com.lumendome.system.cluster.LiveCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The player library's streams, through the sample's decoders, on a running cluster. */
class HeadsetDecodersIT {
  @TempDir static Path folder;
  private static LiveCluster cluster;

  private final FfmpegDecoder ffmpeg = new FfmpegDecoder(folder);
  private final Queue<DecodedPicture> pictures = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    cluster = LiveCluster.start(folder, 1);
    CellFilm.publish(folder, "h264");
  }

  @AfterAll
  static void stop() {
    try (LiveCluster _ = cluster) {
      // It may not have started.
    }
  }

  @Test
  void threeDecodersGiveEachTilesOwnPixelsThroughTurnsSeeksAndACrash() throws Exception {
    Viewing viewing =
        new Viewing(cluster.ticket("film", "ann"), cluster.address("s2"), cluster.address("s1"));
    List<PipedDecoder> decoders = new ArrayList<>();
    List<VideoClip> bases = new ArrayList<>();
    try (HeadsetPlayer player = viewing.trust(cluster.authority()).decoders(3, 960).open()) {
      watchUntil(player, Pose.FRONT, () -> player.show().isPresent());
      watchUntil(
          player,
          Pose.FRONT,
          () -> {
            player.media(bases.size()).map(SegmentMedia::base).ifPresent(bases::add);
            return bases.size() == player.show().orElseThrow().length().toSeconds();
          });
      assertThat(player.streams()).map(DecoderStream::width).containsExactly(384, 32, 32);
      for (DecoderStream stream : player.streams()) {
        decoders.add(new PipedDecoder(stream, pictures::add));
      }
      // More than one decoder has slots for.
      watchUntil(player, new Pose(15, 10), () -> mostTilesOfAnInstant() > 16);
      cluster.kill("s2");
      VideoClip.Area behind = new VideoClip.Area(150, 30, 30, 30);
      watchUntil(
          player,
          new Pose(180, 0),
          () ->
              player.stats().site().equals("s1")
                  && pictures.stream().anyMatch(picture -> picture.clip().area().equals(behind)));
    } finally {
      decoders.forEach(PipedDecoder::close);
    }

    Map<VideoClip, List<DecodedPicture>> byClip =
        pictures.stream().collect(Collectors.groupingBy(DecodedPicture::clip));
    assertAreTheClipsOwn(byClip, bases);
    assertAreTheClipsOwn(byClip, byClip.keySet().stream().filter(it -> it.level() > 0).toList());
  }

  @Test
  void theSampleWritesTheViewAsAFilm() throws Exception {
    CellFilm.assertTheSampleRecordsIt(cluster, cluster.address("s1"), folder);
  }

  /** One run of ffmpeg decodes tiles one after another, or all base layers in the film's order. */
  private void assertAreTheClipsOwn(
      Map<VideoClip, List<DecodedPicture>> byClip, List<VideoClip> clips) throws Exception {
    boolean base = clips.getFirst().level() == 0;
    List<VideoClip> seen =
        byClip.keySet().stream().filter(it -> (it.level() == 0) == base).toList();
    List<MediaSample> frames = clips.stream().flatMap(clip -> clip.frames().stream()).toList();
    byte[] alone = ffmpeg.planes(frames.stream().map(MediaSample::bytes).toList());
    assertThat(seen).isNotEmpty();
    for (VideoClip clip : seen) {
      for (DecodedPicture picture : byClip.get(clip)) {
        long intoClip = picture.timeUs() % 1_000_000 * RATE / 1_000_000;
        int size = picture.planes().length;
        int place = base ? (int) (picture.timeUs() / 1_000_000) : clips.indexOf(clip);
        int from = (place * RATE + (int) intoClip) * size;
        assertThat(Arrays.equals(picture.planes(), 0, size, alone, from, from + size))
            .as("%s at %d", clip.area(), picture.timeUs())
            .isTrue();
      }
    }
  }

  private int mostTilesOfAnInstant() {
    return pictures.stream()
        .filter(picture -> picture.clip().level() > 0)
        .collect(
            Collectors.groupingBy(
                DecodedPicture::timeUs,
                Collectors.mapping(it -> it.clip().area(), Collectors.toSet())))
        .values()
        .stream()
        .mapToInt(areas -> areas.size())
        .max()
        .orElse(0);
  }

  /** The film is short, and a test takes as long as its machine needs. */
  private static void watchUntil(HeadsetPlayer player, Pose gaze, Callable<Boolean> enough) {
    Awaitility.await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              player.look(gaze);
              if (player.ended()) {
                player.seek(Duration.ZERO);
              }
              return enough.call();
            });
  }
}
