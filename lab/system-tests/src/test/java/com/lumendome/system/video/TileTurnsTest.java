package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.VideoShow;
import com.lumendome.player.decode.H264Turns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The packager's tiles, of every level, through the player's joined stream and ffmpeg. */
class TileTurnsTest {
  private static final int SIDE = 32;
  private static final int PICTURE_BYTES = SIDE * SIDE * 3 / 2;

  /** Enough for the stream's frame numbers to wrap around. */
  private static final int PICTURES = 70_000;

  @TempDir Path folder;
  private FfmpegDecoder ffmpeg;

  @BeforeEach
  void needsFfmpeg() {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    ffmpeg = new FfmpegDecoder(folder);
  }

  /** At one frame a second, a tile has no reference picture. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void everyPixelIsThatOfTheTileDecodedAlone(int rate) throws Exception {
    List<ByteBuffer> frames = publishedFrames(rate);
    byte[] alone = ffmpeg.planes(frames);
    assertThat(alone).hasSize(frames.size() * PICTURE_BYTES);

    SplittableRandom random = new SplittableRandom(rate);
    H264Turns turns = new H264Turns(SIDE, 1);
    int[] next = new int[H264Turns.SLOTS];
    int[] order = new int[PICTURES];
    List<ByteBuffer> stream = new ArrayList<>();
    for (int picture = 0; picture < PICTURES; picture++) {
      // Some slots wait long for a turn, and some tiles are given up half-way.
      int slot = random.nextInt(1 + random.nextInt(1 + random.nextInt(H264Turns.SLOTS)));
      if (next[slot] % rate == 0 || random.nextInt(100) == 0) {
        next[slot] = rate * random.nextInt(frames.size() / rate);
      }
      order[picture] = next[slot]++;
      stream.add(turns.join(frames.get(order[picture]), slot));
    }

    byte[] joined = ffmpeg.planes(stream);
    assertThat(joined.length).isEqualTo(PICTURES * PICTURE_BYTES);
    for (int picture = 0; picture < PICTURES; picture++) {
      assertThat(Arrays.equals(picture(joined, picture), picture(alone, order[picture])))
          .as("picture %d", picture)
          .isTrue();
    }
  }

  @Test
  void aMalformedFrameIsRefusedAndAStreamWithAnIdleSlotEndsInTime() throws Exception {
    List<ByteBuffer> frames = publishedFrames(2);
    H264Turns turns = new H264Turns(SIDE, 1);
    for (ByteBuffer bad :
        List.of(frames.get(1), frames.get(0).slice(0, 9), ByteBuffer.allocate(9))) {
      assertThatThrownBy(() -> turns.join(bad, 0)).isInstanceOf(BadInputException.class);
    }
    assertThatThrownBy(() -> new H264Turns(2 * SIDE, 1).join(frames.get(0), 0))
        .isInstanceOf(BadInputException.class);

    List<ByteBuffer> stream = new ArrayList<>(List.of(turns.join(frames.get(0), 0)));
    while (!turns.isSpent()) {
      stream.add(turns.join(frames.get(0), 1));
    }
    assertThat(ffmpeg.planes(stream).length).isEqualTo(65_535 * PICTURE_BYTES);
  }

  /** Of one tile after another. */
  private List<ByteBuffer> publishedFrames(int rate) throws IOException, InterruptedException {
    ffmpeg.run(
        "-f lavfi -i testsrc2=384x192:rate=%d:duration=2,noise=alls=6:allf=t -qp 0 -f mp4"
            .formatted(rate));
    Path film = Files.move(folder.resolve("decoded"), folder.resolve("film.mp4"));
    Path shows = folder.resolve("shows");
    ShowFolder show =
        new FolderStorage(shows)
            .folder(new Publisher(shows).publish(new VideoShow("a", film, _ -> {}), _ -> {}).id());
    SegmentIndex index = show.readIndex(0);
    List<ByteBuffer> frames = new ArrayList<>();
    for (int level = 1; level < Grid.LEVELS; level++) {
      ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(show.pack(0, level)));
      for (int tile = 0; tile < Grid.TILES; tile++) {
        frames.addAll(
            Chunks.split(pack.slice(index.offset(tile, level), index.size(tile, level)), rate));
      }
    }
    return frames;
  }

  private static byte[] picture(byte[] all, int number) {
    return Arrays.copyOfRange(all, number * PICTURE_BYTES, (number + 1) * PICTURE_BYTES);
  }
}
