package com.lumendome.packager.container;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.ffmpeg.TestFilms;
import com.lumendome.packager.source.EyeLayout;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.SoundLayout;
import com.lumendome.packager.source.SourceSound;
import com.lumendome.packager.source.SourceVideo;
import com.lumendome.packager.source.SphereCover;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tags that ffprobe passes over, or that ffmpeg applies only to the picture. */
class SphereTagsTest {
  private static final String PICTURE = TestFilms.picture("384x192", "2");

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @Test
  void anMp4sStereoModeIsFollowedOrRefusedByName() throws IOException {
    assertThat(SourceVideo.probe(withStereoMode(4)).picture().layout())
        .isEqualTo(EyeLayout.RIGHT_LEFT);
    assertThatThrownBy(() -> SourceVideo.probe(withStereoMode(3)))
        .hasMessageContaining("'stereo-custom'");
  }

  @Test
  void coverArtBeforeTheTracksHidesNoTag() throws IOException {
    TestFilms.make(folder.resolve("cover.jpg"), "-f lavfi -i color=s=64x64 -frames:v 1");
    Path film =
        TestFilms.make(
            folder.resolve("film.mp4"),
            TestFilms.picture("768x192", "2"),
            "-i cover.jpg -map 0 -map 1 -c:v:1 copy -disposition:v:1 attached_pic");
    TestFilms.addToLastTrack(film, "st3d", new byte[] {0, 0, 0, 0, 4});
    String bytes = Files.readString(film, ISO_8859_1);
    int track = bytes.lastIndexOf("trak") - Integer.BYTES;
    int cover = bytes.lastIndexOf("udta") - Integer.BYTES;
    Files.writeString(
        film,
        bytes.substring(0, track) + bytes.substring(cover) + bytes.substring(track, cover),
        ISO_8859_1);

    assertThat(SourceVideo.probe(film).picture().layout()).isEqualTo(EyeLayout.RIGHT_LEFT);
  }

  @Test
  void theXmlInMatroskaIsFollowedOrRefusedByName() throws IOException {
    assertThat(SourceVideo.probe(withXml("StereoMode", "top-bottom")).picture().layout())
        .isEqualTo(EyeLayout.TOP_BOTTOM);
    assertThatThrownBy(() -> SourceVideo.probe(withXml("StereoMode", "woven")))
        .hasMessageContaining("'woven'");
    assertThatThrownBy(() -> SourceVideo.probe(withXml("ProjectionType", "fisheye")))
        .hasMessageContaining("'fisheye'");
  }

  @Test
  void halfEquirectangularIsTheFrontHalf() throws IOException {
    Path film = withXml("ProjectionType", "half-equirectangular");

    for (Optional<SphereCover> told :
        List.of(Optional.of(SphereCover.FRONT_HALF), Optional.<SphereCover>empty())) {
      FilmLayout layout = new FilmLayout(Optional.of(EyeLayout.LEFT_RIGHT), told, false);
      assertThat(SourceVideo.probe(film, layout).picture().cover())
          .isEqualTo(SphereCover.FRONT_HALF);
    }
  }

  @ParameterizedTest
  @CsvSource({"film.mkv, OpusHead, 18", "film.mp4, dOps, 14"})
  void opusOfMappingFamily3IsRefusedByName(String name, String header, int offset)
      throws IOException {
    Path film =
        TestFilms.make(
            folder.resolve(name),
            PICTURE,
            TestFilms.sound("TONE|0|0|TONE", "4.0"),
            "-c:a libopus -mapping_family 255");
    byte[] bytes = Files.readAllBytes(film);
    int family = new String(bytes, ISO_8859_1).indexOf(header) + offset;

    bytes[family] = 2;
    assertThat(SourceVideo.probe(Files.write(film, bytes)).sound().orElseThrow().mixes())
        .hasSize(2);
    bytes[family] = 3;
    assertThatThrownBy(() -> SourceVideo.probe(Files.write(film, bytes)))
        .hasMessageContaining("mapping family 3");
  }

  @Test
  void fourChannelsThatMayBeSpeakersOrAmbixAreNotGuessed() throws IOException {
    TestFilms.make(folder.resolve("ambix.wav"), TestFilms.sound("TONE|0|0|TONE", "4.0"));
    Path film =
        TestFilms.make(folder.resolve("film.mov"), "-i ambix.wav", PICTURE, "-c:a pcm_s16le");
    FilmLayout ambix = FilmLayout.AS_TAGGED.withSound(Optional.of(SoundLayout.AMBIX));
    FilmLayout speakers = FilmLayout.AS_TAGGED.withSound(Optional.of(SoundLayout.SPEAKERS));

    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--sound speakers or --sound ambix");

    assertThat(SourceVideo.probe(film, ambix).sound().orElseThrow().mixes()).hasSize(2);
    assertThat(SourceVideo.probe(film, ambix).conversions()).isEmpty();
    assertThat(SourceVideo.probe(film, speakers).sound().orElseThrow().mixes()).hasSize(1);
    assertThat(SourceVideo.probe(film, speakers).conversions())
        .containsExactly("its 4 channels of sound are converted to stereo");
    assertThat(recipe(film, ambix)).isNotEqualTo(recipe(film, speakers));

    Path stereo = TestFilms.make(folder.resolve("stereo.mov"), PICTURE, TestFilms.SOUND);
    assertThatThrownBy(() -> SourceVideo.probe(stereo, ambix))
        .hasMessageEndingWith("--sound is for 4 channels, and its sound has 2");
  }

  private static Digest recipe(Path film, FilmLayout layout) throws IOException {
    return new VideoShow("encore", film, OptionalInt.empty(), VideoCodec.H264, layout, _ -> {})
        .recipe();
  }

  @Test
  void aMeshInMatroskaIsRefused() throws IOException {
    Path film =
        TestFilms.make(folder.resolve("film.mkv"), PICTURE, "-color_range tv -write_crc32 0");
    // The colors' element becomes a projection, and their range its type.
    String bytes =
        Files.readString(film, ISO_8859_1)
            .replaceFirst("(?s)\\x55\\xB0(.{1,24}?)\\x55\\xB9\\x81\\x01", "vp$1vq\u0081\3");
    Files.writeString(film, bytes, ISO_8859_1);

    assertThatThrownBy(() -> SourceVideo.probe(film))
        .hasMessageContaining("its projection is 'mesh'");
  }

  /** The signs are those of the matrix's diagonal. */
  @ParameterizedTest
  @CsvSource({"-1, -1", "-1, 1", "1, -1"})
  void soundIsMirroredAsThePictureIs(int across, int down) throws IOException {
    // The tone comes from the top right.
    Path film =
        TestFilms.make(
            folder.resolve("film.mov"),
            PICTURE,
            TestFilms.sound("TONE|-0.7*TONE|0.7*TONE|0", "4.0"));
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(film));
    int matrix = Files.readString(film, ISO_8859_1).indexOf("tkhd") + 44;
    Files.write(film, bytes.putInt(matrix, across << 16).putInt(matrix + 16, down << 16).array());

    SourceVideo video = SourceVideo.probe(film);

    // The film's top right is white in its last frame.
    byte[] luma = TestFilms.luma(folder, "-i film.mov", video.picture().filters(384));
    assertThat(luma[(2 * 192 + 96 - 48 * down) * 384 + 192 + 96 * across] & 0xFF)
        .isGreaterThan(220);
    List<String> mixes = video.sound().orElseThrow().mixes();
    FloatBuffer ears = mixed("ears", mixes.getFirst());
    FloatBuffer depth = mixed("depth", mixes.getLast());
    double right = 0;
    double up = 0;
    for (int i = 0; i < ears.limit(); i += 2) {
      double all = ears.get(i) + ears.get(i + 1);
      right += all * (ears.get(i + 1) - ears.get(i));
      up += all * depth.get(i);
    }
    assertThat(new double[] {Math.signum(right), Math.signum(up)}).containsExactly(across, down);
  }

  private FloatBuffer mixed(String name, String mix) throws IOException {
    Path raw = TestFilms.make(folder.resolve(name), "-i film.mov -af", mix, "-f f32le");
    return ByteBuffer.wrap(Files.readAllBytes(raw)).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
  }

  @ParameterizedTest
  @CsvSource({"ac3, 1, converted to stereo", "aac, 2, taken for AmbiX"})
  void fourChannelsAreAmbisonicOnlyIfNoSpeakersAreTagged(String codec, int mixes, String note)
      throws IOException {
    Path film =
        TestFilms.make(
            folder.resolve("film.mov"),
            PICTURE,
            TestFilms.sound("0|0|TONE|0", "4.0"),
            "-c:a",
            codec);

    SourceSound sound = SourceVideo.probe(film).sound().orElseThrow();

    assertThat(sound.mixes()).hasSize(mixes);
    assertThat(sound.conversions()).singleElement().asString().endsWith(note);
  }

  @Test
  void scalingMixesNeitherEyeIntoTheOther() throws IOException {
    Path film =
        TestFilms.make(
            folder.resolve("film.mkv"),
            "-f lavfi -i color=black:400x200:r=1:d=1,drawbox=0:100:400:100:white:fill,split,vstack",
            "-c:v ffv1 -metadata:s:v stereo_mode=top_bottom");

    byte[] luma =
        TestFilms.luma(folder, "-i film.mkv", SourceVideo.probe(film).picture().filters(576));

    for (int row : List.of(0, 287)) {
      assertThat(luma[row * 1_152 + 50]).isEqualTo(luma[row * 1_152 + 576 + 50]);
    }
  }

  private Path withStereoMode(int mode) throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mp4"), TestFilms.picture("768x192", "2"));
    return TestFilms.addToLastTrack(film, "st3d", new byte[] {0, 0, 0, 0, (byte) mode});
  }

  private Path withXml(String element, String value) throws IOException {
    return TestFilms.make(
        folder.resolve("film.mkv"),
        PICTURE,
        "-metadata:s:v spherical-video=<GSpherical:%1$s>%2$s</GSpherical:%1$s>"
            .formatted(element, value));
  }
}
