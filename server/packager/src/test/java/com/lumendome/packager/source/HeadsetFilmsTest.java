package com.lumendome.packager.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.TileFrames;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two eyes, half a sphere and ambisonic sound, from the film to the show's bytes. */
class HeadsetFilmsTest {
  private static final int RATE = 4;
  private static final int SIDE = 32;

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @ParameterizedTest
  @CsvSource({
    "[0][1]vstack, top_bottom, 360",
    "[1][0]vstack, bottom_top, 360",
    "[1][0]hstack, right_left, 360",
    "[0][1]hstack, left_right, 180"
  })
  void everyPictureHasItsCellsLeftEyeAboveItsRight(String stack, String tag, int degrees)
      throws IOException {
    int columns = degrees / 30;
    Path film =
        TestFilms.make(
            folder.resolve("film.mkv"),
            eye(columns, 0),
            eye(columns, 1),
            "-filter_complex",
            stack,
            "-metadata:s:v stereo_mode=" + tag,
            TestFilms.H264);
    Optional<SphereCover> told = Optional.of(SphereCover.FRONT_HALF).filter(_ -> degrees == 180);
    ShowFolder show = publish(film, new FilmLayout(Optional.empty(), told, false));

    assertThat(show.readManifest().video().eyes()).isEqualTo(2);
    byte[] base = decode(show, 0, List.of(pack(show, 0)), "12:12");
    List<ByteBuffer> clips = new ArrayList<>();
    ByteBuffer pack = pack(show, Grid.TOP_LEVEL);
    SegmentIndex index = show.readIndex(0);
    for (int tile = 0, at = 0; tile < Grid.TILES; at += index.size(tile++, Grid.TOP_LEVEL)) {
      clips.add(pack.slice(at, index.size(tile, Grid.TOP_LEVEL)));
    }
    byte[] tiles = decode(show, Grid.TOP_LEVEL, clips, "1:2");
    for (int tile = 0; tile < Grid.TILES; tile++) {
      int column = tile % Grid.COLUMNS - (Grid.COLUMNS - columns) / 2;
      boolean empty = column < 0 || column >= columns;
      for (int eye = 0; eye < 2; eye++) {
        int wanted = empty ? 16 : 40 + 7 * column + 9 * (tile / Grid.COLUMNS) + 60 * eye;
        assertThat(base[eye * Grid.TILES + tile] & 0xff)
            .as("base, cell %d", tile)
            .isCloseTo(wanted, within(2));
        assertThat(tiles[tile * RATE * 2 + eye] & 0xff)
            .as("tile %d", tile)
            .isCloseTo(wanted, within(2));
      }
      boolean gains = index.mse(tile, Grid.TOP_LEVEL) < index.mse(tile, 0);
      assertThat(gains).as("tile %d is worth selling", tile).isEqualTo(!empty);
    }
  }

  @Test
  void aSquareFilmWithNoTagIsRefusedUntilAnOptionSaysWhatItIs() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mp4"), eye(6, 0), TestFilms.H264);
    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("give --eyes or --degrees");

    FilmLayout half = new FilmLayout(Optional.empty(), Optional.of(SphereCover.FRONT_HALF), false);
    assertThat(publish(film, half).readManifest().video().eyes()).isOne();
    FilmLayout stereo = new FilmLayout(Optional.of(EyeLayout.TOP_BOTTOM), Optional.empty(), false);
    assertThat(publish(film, stereo).readManifest().video().eyes()).isEqualTo(2);
  }

  @Test
  void aCamerasFisheyeMeshIsRefusedWhateverTheOptionsSay() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mp4"), eye(12, 0), TestFilms.H264);
    String boxes = "\0\0\0\030prhd" + "\0".repeat(16) + "\0\0\0\010mshp";
    TestFilms.addToLastTrack(film, "proj", boxes.getBytes(StandardCharsets.US_ASCII));
    FilmLayout vr180 =
        new FilmLayout(
            Optional.of(EyeLayout.LEFT_RIGHT), Optional.of(SphereCover.FRONT_HALF), false);
    assertThatThrownBy(() -> SourceVideo.probe(film, vr180))
        .hasMessageContaining("its projection is 'mesh'");
  }

  /** The tone comes from above, or from ahead. */
  @ParameterizedTest
  @CsvSource({"TONE|0|TONE|0, 0", "TONE|0|0|TONE, 1"})
  void ambisonicSoundHasItsHeightAndDepthInASecondStream(String channels, int axis)
      throws IOException {
    Path film =
        TestFilms.make(
            folder.resolve("film.mkv"),
            TestFilms.picture("384x192", "4"),
            TestFilms.sound(channels, "4.0"),
            "-c:a pcm_s16le",
            TestFilms.H264);
    ShowFolder show = publish(film, FilmLayout.AS_TAGGED);
    List<ByteBuffer> chunks =
        Chunks.split(ByteBuffer.wrap(Files.readAllBytes(show.pack(1, 0))), RATE + 100);

    FloatBuffer stereo = TestFilms.samples(folder, chunks.subList(RATE, RATE + 50));
    assertThat(List.of(0, 1)).allMatch(ear -> TestFilms.onset(stereo, ear) < 0.1);
    FloatBuffer depth = TestFilms.samples(folder, chunks.subList(RATE + 50, RATE + 100));
    assertThat(TestFilms.onset(depth, axis)).isLessThan(0.1);
    assertThat(TestFilms.onset(depth, 1 - axis)).isInfinite();
  }

  /** Its luma says the cell and the eye, under a noise that only sharp tiles keep. */
  private static String eye(int columns, int eye) {
    return "-f lavfi -i nullsrc=%dx192:r=%d:d=1,geq=%d+7*floor(X/32)+9*floor(Y/32):128:128,noise=c0s=8:c0f=t"
        .formatted(columns * SIDE, RATE, 40 + 60 * eye);
  }

  private ShowFolder publish(Path film, FilmLayout layout) throws IOException {
    ShowMaker maker =
        new VideoShow("encore", film, OptionalInt.empty(), VideoCodec.H264, layout, _ -> {});
    Path shows = folder.resolve("shows");
    return new ShowFolder(
        shows.resolve(new Publisher(shows).publish(maker, _ -> {}).id().toString()));
  }

  private static ByteBuffer pack(ShowFolder show, int level) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(show.pack(0, level)));
  }

  /** The mean luma of so many blocks of each frame. */
  private byte[] decode(ShowFolder show, int level, List<ByteBuffer> clips, String blocks)
      throws IOException {
    VideoFormat format = show.readManifest().video();
    try (OutputStream out = Files.newOutputStream(folder.resolve("clips"))) {
      for (ByteBuffer frame :
          clips.stream().flatMap(clip -> TileFrames.split(format, level, clip).stream()).toList()) {
        out.write(frame.array(), frame.arrayOffset(), frame.remaining());
      }
    }
    return TestFilms.luma(
        folder, "-f h264 -i clips", "scale=" + blocks + ":flags=area,format=yuv444p");
  }
}
