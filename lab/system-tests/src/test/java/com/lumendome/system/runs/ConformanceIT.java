package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The suite in {@code conformance/}, which knows the product only from its manual. */
@Tag("alone")
class ConformanceIT {
  @TempDir Path folder;

  @Test
  void itsJudgesRejectBadRecords() throws Exception {
    assertThat(python("unittest", "discover", "-s", "conformance", "-t", ".").exitsWith(0))
        .containsPattern("Ran [1-9]\\d+ tests");
  }

  @Test
  void everyPromiseHoldsThroughKillsAndPauses() throws Exception {
    Launched suite =
        python(
            "conformance",
            "local",
            folder.resolve("cluster").toString(),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            // Ten JVMs that all compile at once would starve each other on two cores.
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-jar",
            System.getProperty("lumen.jar"));

    assertThat(suite.exitsWith(0)).containsPattern("one_site +held");
  }

  private Launched python(String... module) throws IOException {
    Path log = Files.createTempFile(folder, "output", ".txt");
    ProcessBuilder builder = new ProcessBuilder("python3", "-B", "-m");
    builder.command().addAll(List.of(module));
    builder.directory(Path.of(System.getProperty("lumen.root")).toFile());
    return new Launched(
        builder.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
  }
}
