package com.lumendome.packager.encode;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class X264ReportTest {
  private static final String FILM = "-f lavfi -i testsrc2=s=96x96:r=12:d=1";

  @Test
  void eachOutputsErrorsAreThoseOfItsDecodedStream(@TempDir Path folder) throws IOException {
    TestFilms.assumeFfmpeg();
    List<Integer> crfs = List.of(40, 25);
    Ffmpeg.Command command = Ffmpeg.ffmpeg().logTo("log").options(FILM);
    for (int crf : crfs) {
      String output =
          "-c:v libx264 -threads 1 -x264-params b-adapt=0:crf=%1$s -f h264 %1$s".formatted(crf);
      command.options(X264Report.askedOf(output, "pictures"));
    }
    command.run(folder);

    X264Report report = new X264Report(Files.readString(folder.resolve("log"), ISO_8859_1));

    for (int crf : crfs) {
      Ffmpeg.ffmpeg()
          .options("-f h264 -i %s %s", crf, FILM)
          .options(
              "-lavfi [0]%1$s[a];[1]%1$s[b];[a][b]psnr=f=psnr -f null -", Distortion.prepare(12))
          .run(folder);
      long bytes = Files.size(folder.resolve("" + crf));
      double[] decodedDb =
          Distortion.psnrsDb(Files.readString(folder.resolve("psnr")), 12, 1, it -> it);
      double[] errors = report.errors(crfs.indexOf(crf), bytes).orElseThrow();
      assertThat(Distortion.psnrsDb(errors, 12, 1, it -> it)).containsExactlyInAnyOrder(decodedDb);
      assertThat(report.errors(crfs.indexOf(crf), bytes + 1)).isEmpty();
    }
  }
}
