package com.lumendome.packager.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.packager.container.Mp4Tags;
import com.lumendome.packager.container.SphereTurn;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

class SourceSoundTest {
  /** The tone comes from the left, from above or from ahead. Ear 0 is the left. */
  @ParameterizedTest
  @CsvSource({
    "TONE|TONE|0|0, 0, 0, 0, 0",
    "TONE|TONE|0|0, 180, 0, 0, 1",
    "TONE|0|0|TONE, 90, 0, 0, 1",
    "TONE|0|TONE|0, 0, 0, 90, 1",
    "TONE|0|TONE|0, 90, 90, 0, 0",
    "TONE|TONE|0|0, -90, 90, 90, 1"
  })
  void ambisonicSoundTurnsWithThePicture(
      String channels, int yaw, int pitch, int roll, int ear, @TempDir Path folder)
      throws IOException {
    TestFilms.assumeFfmpeg();
    JsonNode stream = new ObjectMapper().readTree("{\"channels\": 4}");
    SourceSound sound =
        SourceSound.of(
            List.of(stream),
            "mov",
            Mp4Tags.NONE,
            new SphereTurn(yaw, pitch, roll).axes(),
            FilmLayout.AS_TAGGED);
    Path raw =
        TestFilms.make(
            folder.resolve("samples"),
            TestFilms.sound(channels, "4.0"),
            "-af",
            sound.mixes().getFirst(),
            "-f f32le");
    FloatBuffer samples =
        ByteBuffer.wrap(Files.readAllBytes(raw)).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();

    assertThat(TestFilms.onset(samples, ear)).isFinite();
    assertThat(TestFilms.onset(samples, 1 - ear)).isInfinite();
  }
}
