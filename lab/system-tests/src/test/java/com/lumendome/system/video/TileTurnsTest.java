package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.FrameOrder;
import com.lumendome.media.frames.TileFrames;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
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
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /**
   * At one frame a second, a tile has no reference picture. The other rates end a second with a
   * group of one, two, three and four frames.
   */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 30", "4, 1", "4, 30", "4, 7", "4, 8", "4, 5"})
  void everyPixelIsThatOfTheTileDecodedAlone(int group, int rate) throws Exception {
    List<ByteBuffer> frames = publishedFrames(group, rate);
    byte[] alone = ffmpeg.planes(frames);
    assertThat(alone).hasSize(frames.size() * PICTURE_BYTES);

    SplittableRandom random = new SplittableRandom(rate);
    FrameOrder order = new FrameOrder(rate, group);
    int slots = H264Turns.mostSlots(group > 1);
    H264Turns turns = new H264Turns(SIDE, SIDE, slots, group > 1);
    int pictures = group == 1 ? PICTURES : rate == 30 ? 2 * PICTURES : 5_000;
    int[] next = new int[slots];
    List<Integer> shown = new ArrayList<>();
    List<ByteBuffer> stream = new ArrayList<>();
    while (stream.size() < pictures) {
      // Some slots wait long for a turn, and some tiles are given up half-way.
      int slot = random.nextInt(1 + random.nextInt(1 + random.nextInt(slots)));
      if (next[slot] % rate == 0 || random.nextInt(100) == 0) {
        next[slot] = rate * random.nextInt(frames.size() / rate);
      }
      // Some groups are late, and leave out the B frames of their past.
      int due = random.nextInt(8) == 0 ? next[slot] % rate + random.nextInt(group + 1) : 0;
      do {
        int index = next[slot] % rate;
        if (order.opensGroup(index) || order.lastServed(index) >= due) {
          stream.add(turns.join(frames.get(next[slot]), slot));
          shown.add(next[slot] - index + order.frameAt(index));
        }
      } while (!order.opensGroup(++next[slot] % rate));
    }

    byte[] joined = ffmpeg.planes(stream);
    assertThat(joined.length).isEqualTo(stream.size() * PICTURE_BYTES);
    for (int picture = 0; picture < stream.size(); picture++) {
      assertThat(Arrays.equals(picture(joined, picture), picture(alone, shown.get(picture))))
          .as("picture %d", picture)
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 65535", "4, 65533"})
  void aMalformedFrameIsRefusedAndAStreamWithAnIdleSlotEndsInTime(int group, int pictures)
      throws Exception {
    List<ByteBuffer> frames = publishedFrames(group, 2);
    int slots = H264Turns.mostSlots(group > 1);
    H264Turns turns = new H264Turns(SIDE, SIDE, slots, group > 1);
    for (ByteBuffer bad :
        List.of(frames.get(1), frames.get(0).slice(0, 9), ByteBuffer.allocate(9))) {
      assertThatThrownBy(() -> turns.join(bad, 0)).isInstanceOf(BadInputException.class);
    }
    H264Turns larger = new H264Turns(2 * SIDE, 2 * SIDE, slots, group > 1);
    assertThatThrownBy(() -> larger.join(frames.get(0), 0)).isInstanceOf(BadInputException.class);

    List<ByteBuffer> stream = new ArrayList<>(List.of(turns.join(frames.get(0), 0)));
    while (!turns.isSpent()) {
      stream.add(turns.join(frames.get(0), 1));
    }
    assertThat(ffmpeg.planes(stream).length).isEqualTo(pictures * PICTURE_BYTES);
  }

  @Test
  void aBFrameThatAnotherTileHasPartedFromItsGroupIsRefused() throws Exception {
    List<ByteBuffer> frames = publishedFrames(4, 5);
    H264Turns turns = new H264Turns(SIDE, SIDE, 2, true);
    turns.join(frames.get(0), 0);
    turns.join(frames.get(1), 0);
    turns.join(frames.get(5), 1);

    assertThatThrownBy(() -> turns.join(frames.get(2), 0))
        .hasMessageContaining("outside its group");
  }

  /** Of one tile after another. Groups of one frame are those of earlier releases. */
  private List<ByteBuffer> publishedFrames(int group, int rate)
      throws IOException, InterruptedException {
    ffmpeg.run(
        "-f lavfi -i testsrc2=384x192:rate=%d:duration=%d,noise=alls=6:allf=t -qp 0 -f mp4"
            .formatted(rate, rate == 1 ? 2 : 1));
    Path film = Files.move(folder.resolve("decoded"), folder.resolve("film.mp4"));
    Path shows = folder.resolve("shows");
    VideoShow today = new VideoShow("a", film, _ -> {});
    ShowMaker maker = group == 1 ? today.forPlayersOf06() : today;
    Manifest manifest = new Publisher(shows).publish(maker, _ -> {});
    VideoFormat format = Objects.requireNonNull(manifest.video());
    assertThat(format.get(VideoFormat.Feature.GROUP)).isEqualTo(group);
    ShowFolder show = new FolderStorage(shows).folder(manifest.id());
    SegmentIndex index = show.readIndex(0);
    List<ByteBuffer> frames = new ArrayList<>();
    for (int level = 1; level < Grid.LEVELS; level++) {
      ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(show.pack(0, level)));
      for (int tile = 0; tile < Grid.TILES; tile++) {
        ByteBuffer bytes = pack.slice(index.offset(tile, level), index.size(tile, level));
        frames.addAll(TileFrames.split(format, level, bytes));
      }
    }
    return frames;
  }

  private static byte[] picture(byte[] all, int number) {
    return Arrays.copyOfRange(all, number * PICTURE_BYTES, (number + 1) * PICTURE_BYTES);
  }
}
