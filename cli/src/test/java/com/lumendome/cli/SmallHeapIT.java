package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulator's commands, with little memory for their work. */
class SmallHeapIT {
  @TempDir Path folder;

  @Test
  void runningOutOfMemoryIsAFailedRunAndNotABrokenPromise() throws Exception {
    // The viewers fit, but their traces of ten minutes do not.
    Path scenario = scenario(400, 600);

    String output =
        Launched.lumen(List.of("-Xmx48m"), folder, "simulate", scenario, "--out", "run")
            .exitsWith(Lumen.FAILED);

    assertThat(output).contains("ran out of memory", "LUMEN_JAVA_OPTS=-Xmx1g");
  }

  @Test
  void compareRunsOnlyAsManyAtOnceAsFit() throws Exception {
    Path scenario = scenario(200, 4);

    Launched.lumen(
            List.of("-Xmx96m"),
            folder,
            "compare",
            scenario,
            "--policies=lumen,sphere",
            "--link-scales=1,2,3,4,5,6,7,8",
            "--threads=16")
        .exitsWith(Lumen.OK);

    assertThat(folder.resolve("compare.html")).isNotEmptyFile();
  }

  private Path scenario(int viewers, int seconds) throws IOException {
    return Files.writeString(
        folder.resolve("scenario.yaml"),
        "{name: a, seed: 1, duration_s: %d, generate: {viewers: %d}}".formatted(seconds, viewers));
  }
}
