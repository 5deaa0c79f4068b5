package com.lumendome.packager;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.TileFrames;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntBinaryOperator;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishes a film of 1.5 s, and decodes it as docs/reference/video.md tells a player to. */
class VideoShowTest {
  private static final int WIDTH = 576;
  private static final int SIDE = WIDTH / 12;
  private static final int RATE = 10;

  @TempDir static Path shared;
  private static Path film;
  private static Manifest manifest;
  private static ShowFolder show;

  @TempDir Path folder;

  @BeforeAll
  static void publishOnce() throws IOException {
    TestFilms.assumeFfmpeg();
    film =
        TestFilms.make(
            shared.resolve("film.mp4"),
            "-f lavfi -i testsrc2=s=576x288:r=10:d=1.5,noise=alls=12:allf=t",
            TestFilms.SOUND,
            TestFilms.H264);
    manifest = publish(shared.resolve("shows"), film, OptionalInt.empty(), _ -> {});
    show = new FolderStorage(shared.resolve("shows")).folder(manifest.id());
  }

  @Test
  void theManifestStatesTheFormatAndTheMeasuredRates() throws IOException {
    VideoFormat format = Objects.requireNonNull(show.readManifest().video());
    assertThat(manifest.segments()).isEqualTo(2);
    assertThat(format.frameRate()).isEqualTo(RATE);
    assertThat(format.widths()).containsOnly(WIDTH);
    for (int level = 0; level < LEVELS; level++) {
      long bytes = Files.size(show.pack(0, level)) + Files.size(show.pack(1, level));
      assertThat(format.meanKilobytes().get(level)).isEqualTo(Math.ceilDiv(bytes, 2_000));
    }
    long peak = Math.max(Files.size(show.pack(0, 0)), Files.size(show.pack(1, 0)));
    assertThat(manifest.bitrates().baseBytes()).isBetween((double) peak, peak + 1e3);
    assertThat(show.path().toFile().list()).doesNotContain("work", "unfinished");
  }

  @Test
  void everyTileIsItsPartOfTheFilmAtTheQualityThatTheIndexStates() throws IOException {
    // The second segment, whose second half repeats the last frame.
    byte[] source =
        TestFilms.luma(folder, "-i " + film, "tpad=stop=5:stop_mode=clone,trim=start_frame=10");
    SegmentIndex index = show.readIndex(1);
    VideoFormat format = Objects.requireNonNull(manifest.video());
    for (int level = 0; level < LEVELS; level++) {
      ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(show.pack(1, level)));
      List<ByteBuffer> frames = new ArrayList<>();
      if (level == 0 && manifest.baseKeyOf(1) == 0) {
        frames.addAll(Chunks.split(ByteBuffer.wrap(Files.readAllBytes(show.pack(0, 0))), RATE));
      }
      int leadInBytes = frames.size() * WIDTH * WIDTH / 2;
      // Backwards, since a tile must not need the one that was encoded before it.
      for (int tile = level == 0 ? 0 : TILES - 1; tile >= 0; tile--) {
        int size = level == 0 ? pack.limit() : index.size(tile, level);
        frames.addAll(TileFrames.split(format, level, pack.slice(index.offset(tile, level), size)));
      }
      byte[] all = decode(frames);
      byte[] decoded = Arrays.copyOfRange(all, leadInBytes, all.length);
      assertThat(decoded).hasSameSizeAs(source);
      for (int tile = 0; tile < TILES; tile++) {
        int corner = tile / 12 * SIDE * WIDTH + tile % 12 * SIDE;
        IntBinaryOperator inSphere =
            (frame, pixel) ->
                frame * WIDTH * WIDTH / 2 + corner + pixel / SIDE * WIDTH + pixel % SIDE;
        int firstFrame = (TILES - 1 - tile) * RATE;
        IntBinaryOperator inTiles = (frame, pixel) -> (firstFrame + frame) * SIDE * SIDE + pixel;
        double psnrDb = psnrDb(source, inSphere, decoded, level == 0 ? inSphere : inTiles);
        assertThat(psnrDb)
            .as("tile %d, level %d", tile, level)
            .isGreaterThan(28)
            .isCloseTo(Grid.psnrDb(index.mse(tile, level)), within(0.05));
      }
    }
    assertThat(index.mse(30, 5)).isLessThan(index.mse(30, 1) / 2);
  }

  @Test
  void theBaseLayersCarryTheSoundOnTime() throws IOException {
    List<ByteBuffer> packets = new ArrayList<>();
    for (int segment = 0; segment < 2; segment++) {
      ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(show.pack(segment, 0)));
      packets.addAll(Chunks.split(pack, RATE + 50).subList(RATE, RATE + 50));
    }
    assertThat(TestFilms.onset(TestFilms.samples(folder, packets), 0)).isCloseTo(1, within(0.002));
  }

  @Test
  void aFailedPublishGoesOnAndADamagedShowIsMended() throws IOException {
    IntConsumer failWhenDone =
        done -> {
          if (done == 2) {
            throw new BadInputException("the disk is full");
          }
        };
    assertThatThrownBy(() -> publish(folder, film, OptionalInt.empty(), failWhenDone))
        .hasMessageEndingWith("the disk is full");
    assertThat(new Publisher(folder).drafts().getFirst().title()).isEqualTo("encore");
    ShowFolder draft = new ShowFolder(folder.resolve(".draft"));
    Files.write(draft.pack(0, 3), new byte[7]);
    Object kept = Files.getLastModifiedTime(draft.pack(1, 5));

    assertThat(publish(folder, film, OptionalInt.empty(), _ -> {})).isEqualTo(manifest);
    ShowFolder copy = new FolderStorage(folder).folder(manifest.id());
    assertThat(Files.getLastModifiedTime(copy.pack(1, 5))).isEqualTo(kept);
    assertThat(copy.pack(0, 3)).hasSameBinaryContentAs(show.pack(0, 3));

    Files.delete(copy.pack(1, 0));
    assertThat(publish(folder, film, OptionalInt.empty(), _ -> {})).isEqualTo(manifest);
    assertThat(copy.pack(1, 0)).hasSameBinaryContentAs(show.pack(1, 0));
    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder(".lock", ".unpublished", manifest.id().toString());
  }

  @Test
  void noiseStaysWithinTheRatesAndIsRepeatedToLength() throws IOException {
    Path noise =
        TestFilms.make(
            folder.resolve("noise.mkv"),
            "-f lavfi -i color=gray:s=576x288:r=30:d=1,noise=alls=60:allf=t",
            TestFilms.H264);
    Manifest repeated = publish(folder, noise, OptionalInt.of(3), _ -> {});
    ShowFolder copy = new FolderStorage(folder).folder(repeated.id());
    assertThat(repeated.segments()).isEqualTo(3);
    assertThat(new SegmentFiles(copy, 2).isIntact(copy.readCatalog().indexDigest(0))).isTrue();
    Files.delete(copy.pack(2, 4));
    assertThat(publish(folder, noise, OptionalInt.of(3), _ -> {})).isEqualTo(repeated);
    assertThat(copy.pack(2, 4)).hasSameBinaryContentAs(copy.pack(0, 4));
    assertThat(Files.size(copy.pack(0, 0))).isLessThanOrEqualTo(Grid.sphereBytes(0));
    for (int level = 1; level < LEVELS; level++) {
      assertThat(Files.size(copy.pack(0, level)))
          .as("level %d", level)
          .isLessThan(2L * Grid.sphereBytes(level));
    }
  }

  @Test
  void whatIsNotASphereIsRefusedWithItsNameAndCause() throws IOException {
    assertRefused(folder.resolve("none.mp4"), "no such file");
    assertRefused(folder, "it is not a file");
    assertRefused(
        Files.writeString(folder.resolve("text.mp4"), "words"), "it cannot be read as an MP4");
    assertRefused(
        Files.writeString(folder.resolve("list.mp4"), "ffconcat version 1.0\nfile film.mp4\n"),
        "it cannot be read as an MP4");
    assertRefused(TestFilms.make(folder.resolve("song.mp4"), TestFilms.SOUND), "it has no picture");
    assertRefused(
        TestFilms.make(
            folder.resolve("flat.mp4"), TestFilms.picture("320x180", "10"), TestFilms.H264),
        "its picture is 320 x 180, not a 2:1 equirectangular one");
    assertRefused(
        TestFilms.make(
            folder.resolve("half.mkv"),
            TestFilms.picture("384x192", "10"),
            "-metadata:s:v stereo_mode=left_right",
            TestFilms.H264),
        "each eye's picture is 192 x 192");
    for (String name : List.of("cut.mp4", "cut.mkv")) {
      Path cut =
          TestFilms.make(
              folder.resolve(name), "-stream_loop 5 -i " + film, "-c copy -movflags faststart");
      byte[] bytes = Files.readAllBytes(cut);
      assertRefused(Files.write(cut, Arrays.copyOf(bytes, bytes.length / 2)), "it is cut short");
    }
  }

  private static void assertRefused(Path file, String cause) {
    assertThatThrownBy(() -> new VideoShow("encore", file, _ -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(file + ": " + cause);
  }

  private static Manifest publish(Path shows, Path file, OptionalInt length, IntConsumer progress)
      throws IOException {
    return new Publisher(shows)
        .publish(new VideoShow("encore", file, length, warning -> fail(warning)), progress);
  }

  private byte[] decode(List<ByteBuffer> frames) throws IOException {
    Files.write(folder.resolve("stream"), new byte[0]);
    try (FileChannel stream =
        FileChannel.open(folder.resolve("stream"), StandardOpenOption.WRITE)) {
      for (ByteBuffer frame : frames) {
        stream.write(frame);
      }
    }
    return TestFilms.luma(folder, "-xerror -f h264 -i stream", "settb=1/25,setpts=N");
  }

  private static double psnrDb(
      byte[] source, IntBinaryOperator inSource, byte[] decoded, IntBinaryOperator inDecoded) {
    double sum = 0;
    for (int frame = 0; frame < RATE; frame++) {
      for (int pixel = 0; pixel < SIDE * SIDE; pixel++) {
        int error =
            Byte.toUnsignedInt(source[inSource.applyAsInt(frame, pixel)])
                - Byte.toUnsignedInt(decoded[inDecoded.applyAsInt(frame, pixel)]);
        sum += error * error;
      }
    }
    return Grid.psnrDb(sum / (RATE * SIDE * SIDE));
  }
}
