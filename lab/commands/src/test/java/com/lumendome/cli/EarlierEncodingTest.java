package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.VideoCodec;
import com.lumendome.origin.Publisher;
import com.lumendome.origin.ShowMaker;
import com.lumendome.packager.EyeLayout;
import com.lumendome.packager.FilmLayout;
import com.lumendome.packager.VideoShow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A film to which version 0.6.0 gave another id, for its eyes and for its four speakers. */
class EarlierEncodingTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"0/5.pack", "catalog"})
  void publishingAgainMendsIt(String lost) throws Exception {
    InProcess.init(folder);
    TinyFilms.make(
        folder,
        "-f lavfi -i testsrc2=s=100x100:r=2:d=1 -f lavfi -i aevalsrc=0|0|sin(3000*t)|0:c=4.0:d=1 -c:a pcm_s16le film.mov");
    Path film = folder.resolve("film.mov");
    FilmLayout stacked = new FilmLayout(Optional.of(EyeLayout.TOP_BOTTOM), Optional.empty(), false);
    ShowMaker earlier =
        new VideoShow("encore", film, OptionalInt.empty(), VideoCodec.H264, stacked, _ -> {})
            .asEarlierRelease();
    String id = new Publisher(folder.resolve("shows")).publish(earlier, _ -> {}).id().toString();
    Path file = folder.resolve("shows", id, lost);
    byte[] right = Files.readAllBytes(file);
    Files.delete(file);

    String said =
        InProcess.lumen(
            folder.resolve("cluster.yaml"),
            0,
            "publish",
            "encore",
            "--video=" + film,
            "--eyes=top-bottom");

    assertThat(file).hasBinaryContent(right);
    assertThat(said).contains("mended " + id).doesNotEndWith(id);
  }
}
