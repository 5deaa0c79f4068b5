package com.lumendome.packager.encode;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Grid;
import com.lumendome.media.VideoCodec;
import com.lumendome.packager.ffmpeg.TestFilms;
import com.lumendome.packager.source.EyeLayout;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.RawSecond;
import com.lumendome.packager.source.SourceDecoder;
import com.lumendome.packager.source.SourceVideo;
import com.lumendome.packager.source.SphereCover;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("wiring")
class SvtAv1Test {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theCoarsestTrialEndsAtTwoFramesASecond(@TempDir Path folder) throws IOException {
    TestFilms.assumeFfmpeg();
    Path film =
        TestFilms.make(
            folder.resolve("film.mp4"), "-f lavfi -i testsrc2=s=768x768:r=2:d=2 -pix_fmt yuv420p");
    SourceVideo video =
        SourceVideo.probe(
            film, new FilmLayout(Optional.of(EyeLayout.TOP_BOTTOM), Optional.empty(), false));
    Rendition coarsest =
        LadderCalibration.forSource(
                768, 2, SphereCover.WHOLE, VideoCodec.AV1, FilmRates.USUAL, Edition.CURRENT)
            .trials()
            .getLast();
    RawSecond second = SourceDecoder.sample(video, 768, folder, 1).orElseThrow();

    assertThat(new RowEncoder(new SvtAv1(), second, 1, List.of(coarsest)).encode().getFirst())
        .hasSize(Grid.COLUMNS);
  }
}
