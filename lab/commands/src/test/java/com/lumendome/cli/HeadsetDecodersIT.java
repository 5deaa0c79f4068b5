package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.Pose;
import com.lumendome.player.headset.DecoderStream;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.MediaSample;
import com.lumendome.player.headset.VideoClip;
import com.lumendome.player.headset.Viewing;
import com.lumendome.sample.DecodedPicture;
import com.lumendome.sample.PipedDecoder;
import com.lumendome.sample.RecordView;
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
  private static final int RATE = 10;
  private static final int FILM_FRAMES = 2 * RATE;
  private static final int SHOW_FRAMES = 8 * RATE;

  /** Y says the column, U the frame and V the row. Only sharp tiles can afford the noise. */
  private static final String FILM =
      "-f lavfi -i nullsrc=384x192:r=10:d=2,geq=30+16*floor(X/32):40+8*N:60+24*floor(Y/16)"
          + ",noise=c0s=12:c0f=t -qp 0 -f mp4";

  @TempDir static Path folder;
  private static LiveCluster cluster;

  private final FfmpegDecoder ffmpeg = new FfmpegDecoder(folder);
  private final Queue<DecodedPicture> pictures = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    new FfmpegDecoder(folder).run(FILM);
    Files.move(folder.resolve("decoded"), folder.resolve("film.mp4"));
    cluster = LiveCluster.start(folder, 1);
    Launched.lumen(folder, "publish", "cluster.yaml", "film", "--video", "film.mp4", "--seconds=8")
        .exitsWith(0);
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
    try (HeadsetPlayer player = viewing.trust(cluster.authority()).decoders(3, 960).open()) {
      watchUntil(player, Pose.FRONT, () -> player.show().isPresent());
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
    assertAreTheClipsOwn(byClip, true);
    assertAreTheClipsOwn(byClip, false);
  }

  @Test
  void theSampleWritesTheViewAsAFilm() throws Exception {
    List<String> command =
        Launched.java(
            RecordView.class,
            cluster.ticket("film", "bob"),
            cluster.address("s1"),
            cluster.authority(),
            folder.resolve("view.mp4"));
    assertThat(Launched.start(new ProcessBuilder(command), folder).exitsWith(0))
        .contains("with 3 decoders")
        .containsPattern("[1-9][0-9]* frames have sharp tiles");

    // Of 11 x 9 blocks, the middle row straddles the horizon, and the middle column is ahead.
    byte[] blocks = ffmpeg.run("-i view.mp4 -vf scale=11:9:flags=area,format=yuv444p -f rawvideo");
    assertThat(blocks.length).isEqualTo(SHOW_FRAMES * 3 * 99);
    int checked = 0;
    int lastU = 0;
    for (int frame = 0; frame < SHOW_FRAMES; frame++) {
      int above = frame * 3 * 99 + 3 * 11 + 5;
      int u = blocks[above + 99] & 0xff;
      double column = (RecordView.TURN_DEG_PER_S * frame / RATE + 180) / 30;
      // A busy machine repeats frames.
      if (Math.abs(u - lastU) > 4 && Math.abs(column % 1 - 0.5) < 0.25) {
        assertThat(u).as("frame %d", frame).isCloseTo(40 + 8 * (frame % FILM_FRAMES), within(3));
        assertThat(blocks[above] & 0xff).isCloseTo(30 + 16 * ((int) column % 12), within(6));
        assertThat(blocks[above + 2 * 99] & 0xff).isCloseTo(60 + 24 * 2, within(6));
        assertThat(blocks[above + 2 * 99 + 2 * 11] & 0xff).isCloseTo(60 + 24 * 3, within(6));
        checked++;
      }
      lastU = u;
    }
    assertThat(checked).isPositive();
  }

  /** The clips are of one size, so one run of ffmpeg decodes them one after another. */
  private void assertAreTheClipsOwn(Map<VideoClip, List<DecodedPicture>> byClip, boolean base)
      throws Exception {
    List<VideoClip> clips =
        byClip.keySet().stream().filter(it -> (it.level() == 0) == base).toList();
    List<MediaSample> frames = clips.stream().flatMap(clip -> clip.frames().stream()).toList();
    byte[] alone = ffmpeg.planes(frames.stream().map(MediaSample::bytes).toList());
    assertThat(clips).isNotEmpty();
    for (VideoClip clip : clips) {
      for (DecodedPicture picture : byClip.get(clip)) {
        long intoClip = picture.timeUs() % 1_000_000 * RATE / 1_000_000;
        int size = picture.planes().length;
        int from = (clips.indexOf(clip) * RATE + (int) intoClip) * size;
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
