package com.lumendome.packager.correct;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.ffmpeg.TestFilms;
import com.lumendome.packager.source.FilmLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewSoundTest {
  @ParameterizedTest
  @ValueSource(strings = {"film.ts", "film.mkv", "film.mp4"})
  void aFilmsSoundThatBeginsLateKeepsItsPlace(String name, @TempDir Path folder)
      throws IOException {
    TestFilms.assumeFfmpeg();
    Path film =
        TestFilms.make(
            folder.resolve(name),
            "-f lavfi -i color=s=192x96:r=10:d=4 -f lavfi -i sine=d=4,volume=6",
            "-af atrim=start=1.2 -c:a aac",
            TestFilms.H264);

    Path samples =
        NewSound.probe(film, FilmLayout.AS_TAGGED, FilmRates.USUAL, _ -> {})
            .decode(0, 4, folder)
            .samples();

    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(samples)).order(LITTLE_ENDIAN);
    assertThat(TestFilms.onset(bytes.asFloatBuffer(), 0)).isCloseTo(1.2, within(0.05));
  }
}
