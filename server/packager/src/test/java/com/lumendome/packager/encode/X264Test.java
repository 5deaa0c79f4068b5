package com.lumendome.packager.encode;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Grid;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class X264Test {
  private static final Rendition THOROUGH = new Rendition(768, 30, 100_000).thoroughly();

  @TempDir Path folder;

  /** x264 takes no notice of an effort that it cannot parse, or that names the wrong frames. */
  @ParameterizedTest
  @ValueSource(ints = {24, 30, 60})
  void everyKeyFrameOfARowGetsMoreEffortThanTheOtherFrames(int rate) throws IOException {
    X264 encoder = new X264(Edition.CURRENT);
    String output = encoder.tileOutput(THOROUGH, rate, "row");

    List<List<ByteBuffer>> tiles = row(encoder, output, rate);
    List<List<ByteBuffer>> evenly = row(encoder, output.replace("subme=10", "subme=8"), rate);

    for (int column = 0; column < Grid.COLUMNS; column++) {
      assertThat(encoder.tile(tiles.get(column))).isNotEmpty();
      assertThat(tiles.get(column).getFirst()).isNotEqualTo(evenly.get(column).getFirst());
    }
  }

  private List<List<ByteBuffer>> row(X264 encoder, String output, int rate) throws IOException {
    Ffmpeg.ffmpeg()
        .options("-y -f lavfi -i testsrc2=s=64x64:r=%d:d=%d", rate, Grid.COLUMNS)
        .options("%s", output)
        .run(folder);
    return encoder.split(Files.readAllBytes(folder.resolve("row")), Grid.COLUMNS, rate);
  }
}
