package com.lumendome.packager.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.VideoCodec;
import com.lumendome.packager.container.SphereTags;
import com.lumendome.packager.encode.Edition;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.LadderCalibration;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.node.MissingNode;

/** Tags that ffmpeg's command line cannot write, and sizes that are too large for a quick test. */
class SourcePictureTest {
  private static final String SIDE_BY_SIDE =
      "{'side_data_type': 'Stereo 3D', 'type': 'side by side'}";

  @Test
  void onlyAWholeEquirectangularSphereIsTaken() {
    assertThatThrownBy(() -> picture(3840, 1920, projection("cubemap")))
        .hasMessage("its projection is 'cubemap', not a whole equirectangular sphere");
    assertThatThrownBy(() -> picture(3840, 1920, projection("tiled equirectangular")))
        .hasMessageContaining("not a whole equirectangular sphere");
    assertThatThrownBy(() -> picture(3840, 3840, ""))
        .hasMessageEndingWith("it lacks the tag that says so");
    assertThat(picture(3840, 1920, SIDE_BY_SIDE + "," + projection("equirectangular")).layout())
        .isEqualTo(EyeLayout.LEFT_RIGHT);
  }

  @Test
  void boundsThatLeaveTheFrontHalfMeanVr180() {
    String bounds =
        "{'side_data_type': 'Spherical Mapping', 'projection': 'tiled equirectangular', 'bound_left': %d, 'bound_right': %d}";
    SourcePicture half = picture(3840, 1920, SIDE_BY_SIDE + "," + bounds.formatted(1920, 1919));
    assertThat(half.cover()).isEqualTo(SphereCover.FRONT_HALF);
    assertThat(half.detail()).isEqualTo(3840);
    assertThatThrownBy(() -> picture(3840, 1920, SIDE_BY_SIDE + "," + bounds.formatted(0, 3840)))
        .hasMessageEndingWith("nor the front half of one");
  }

  @Test
  void aPictureIsJudgedAsItIsDisplayed() {
    String turned = "{'side_data_type': 'Display Matrix', 'rotation': -90}";
    assertThat(picture(1920, 3840, turned).detail()).isEqualTo(3840);
    assertThatThrownBy(() -> picture(3840, 1920, turned))
        .hasMessageStartingWith("its picture is 1920 x 3840");
  }

  @ParameterizedTest
  @CsvSource({
    "90, 0, 0, 90, 30",
    "-180, 0, 0, -180, 30",
    "0, 20, 0, 0, 50",
    "0, 0, 90, 30, 0",
    "0, 0, 180, 0, -30",
    "90, 20, 0, 90, 50",
    "-60, 30, 90, -26, 26"
  })
  void theSphereIsTurnedAsItsTagSays(
      int yaw, int pitch, int roll, int spotYaw, int spotPitch, @TempDir Path folder)
      throws IOException {
    TestFilms.assumeFfmpeg();
    String tag =
        "{'side_data_type': 'Spherical Mapping', 'projection': 'equirectangular', 'yaw': %d, 'pitch': %d, 'roll': %d}"
            .formatted(yaw, pitch, roll);
    // One pixel a degree, with a spot straight ahead and 30 degrees up.
    byte[] luma =
        TestFilms.luma(
            folder,
            "-f lavfi -i color=black:s=360x180:r=1:d=1,drawbox=176:56:8:8:white:fill",
            picture(360, 180, tag).filters(360));

    assertThat(luma).hasSize(360 * 180);
    assertThat(Byte.toUnsignedInt(luma[(90 - spotPitch) * 360 + 180 + spotYaw])).isGreaterThan(200);
    assertThat(Byte.toUnsignedInt(luma[60 * 360 + 180])).isLessThan(30);
  }

  @Test
  void theLevelsKeepTheDetailUpTo8K() {
    assertThat(
            LadderCalibration.forSource(
                    4096, 1, SphereCover.WHOLE, VideoCodec.H264, FilmRates.USUAL, Edition.CURRENT)
                .widths())
        .containsExactly(1920, 4224, 4224, 4224, 4224, 4224);
    assertThat(
            LadderCalibration.forSource(
                    11_000, 1, SphereCover.WHOLE, VideoCodec.H264, FilmRates.USUAL, Edition.CURRENT)
                .widths())
        .containsExactly(1920, 7680, 7680, 7680, 7680, 7680);
    for (VideoCodec codec : VideoCodec.values()) {
      Edition edition = codec == VideoCodec.H264 ? Edition.RELEASE_06 : Edition.FIRST_OF_07;
      assertThat(
              LadderCalibration.forSource(
                      11_000, 1, SphereCover.WHOLE, codec, FilmRates.EARLIER, edition)
                  .widths())
          .containsExactly(1920, 3840, 3840, 7680, 7680, 7680);
    }
  }

  private static String projection(String name) {
    return "{'side_data_type': 'Spherical Mapping', 'projection': '" + name + "'}";
  }

  private static SourcePicture picture(int width, int height, String sideData) {
    String json =
        "{'width': " + width + ", 'height': " + height + ", 'side_data_list': [" + sideData + "]}";
    return SourcePicture.of(
        new ObjectMapper().readTree(json.replace('\'', '"')),
        MissingNode.getInstance(),
        SphereTags.NONE,
        FilmLayout.AS_TAGGED);
  }
}
