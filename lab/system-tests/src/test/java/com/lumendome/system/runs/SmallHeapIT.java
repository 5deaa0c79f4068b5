package com.lumendome.system.runs;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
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
        lumen("-Xmx48m", "simulate", scenario, "--out", "run").exitsWith(ExitStatus.FAILED);

    assertThat(output).contains("OutOfMemoryError: Java heap space");
  }

  @Test
  void compareRunsOnlyAsManyAtOnceAsFit() throws Exception {
    Path scenario = scenario(200, 4);

    lumen(
            "-Xmx96m",
            "compare",
            scenario,
            "--policies=lumen,sphere",
            "--link-scales=1,2,3,4,5,6,7,8",
            "--threads=16")
        .exitsWith(ExitStatus.OK);

    assertThat(folder.resolve("compare.html")).isNotEmptyFile();
  }

  @Test
  void anAuctionForEachViewerFitsInTheHeapThatTheViewersNeed() throws Exception {
    lumen("-Xmx160m", "compare", scenario(400, 4), "--policies=equal,round", "--link-scales=1")
        .exitsWith(ExitStatus.OK);

    assertThat(folder.resolve("compare.html")).isNotEmptyFile();
  }

  /** Through the launcher, laid out as in a release so that it builds nothing. */
  private Launched lumen(String heap, Object... arguments) throws IOException {
    Path launcher = folder.resolve("lumen");
    Files.copy(Path.of(System.getProperty("lumen.root"), "lumen"), launcher, COPY_ATTRIBUTES);
    Launched.copyJars(Files.createDirectory(folder.resolve("lib")), "lumen.jar");
    ProcessBuilder builder = new ProcessBuilder(launcher.toString()).directory(folder.toFile());
    Stream.of(arguments).map(String::valueOf).forEach(builder.command()::add);
    builder.environment().put("LUMEN_JAVA_OPTS", heap);
    return Launched.start(builder, folder);
  }

  private Path scenario(int viewers, int seconds) throws IOException {
    return Files.writeString(
        folder.resolve("scenario.yaml"),
        "{name: a, seed: 1, duration_s: %d, generate: {viewers: %d}}".formatted(seconds, viewers));
  }
}
