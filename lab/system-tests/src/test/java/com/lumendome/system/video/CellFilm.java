package com.lumendome.system.video;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.sample.RecordView;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A show called "film" that is quick to encode. Y says the column, U the frame and V the row, and
 * only sharp tiles can afford its noise.
 */
public final class CellFilm {
  static final int RATE = 10;

  private static final int FILM_FRAMES = 2 * RATE;
  private static final int SHOW_FRAMES = 8 * RATE;

  private CellFilm() {}

  /** To the cluster in this folder. Returns its id. */
  static String publish(Path folder, String codec) throws IOException, InterruptedException {
    new FfmpegDecoder(folder)
        .run(
            "-f lavfi -i nullsrc=384x192:r=10:d=2,geq=30+16*floor(X/32):40+8*N:60+24*floor(Y/16)"
                + ",noise=c0s=12:c0f=t -qp 0 -f mp4");
    return publishDecoded(folder, codec);
  }

  /** The same with the film that an {@link FfmpegDecoder} has last written. */
  public static String publishDecoded(Path folder, String codec)
      throws IOException, InterruptedException {
    Files.copy(folder.resolve("decoded"), folder.resolve("film.mp4"), REPLACE_EXISTING);
    return Launched.lumen(
            folder,
            "publish",
            "cluster.yaml",
            "film",
            "--video=film.mp4",
            "--seconds=8",
            "--codec",
            codec)
        .exitsWith(0)
        .replaceAll("(?s).*([0-9a-f]{64}).*", "$1");
  }

  /** Runs the sample, and checks the place and the time of what it has drawn. */
  static void assertTheSampleRecordsIt(LiveCluster cluster, String site, Path folder)
      throws IOException, InterruptedException {
    List<String> command =
        Launched.java(
            RecordView.class,
            cluster.ticket("film", "bob"),
            site,
            cluster.authority(),
            folder.resolve("view.mp4"));
    assertThat(Launched.start(new ProcessBuilder(command), folder).exitsWith(0))
        .contains("with 3 decoders")
        .containsPattern("[1-9][0-9]* frames have sharp tiles");

    // Of 11 x 9 blocks, the middle row straddles the horizon, and the middle column is ahead.
    byte[] blocks =
        new FfmpegDecoder(folder)
            .run("-i view.mp4 -vf scale=11:9:flags=area,format=yuv444p -f rawvideo");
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
}
