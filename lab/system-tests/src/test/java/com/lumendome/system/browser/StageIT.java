package com.lumendome.system.browser;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.keys.LocalCluster;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.system.cluster.Launched;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run on separate machines, each played by a loopback address and a folder. */
@Tag("alone")
class StageIT {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(doubles = {1, 1.5})
  void twoMachinesFoldersMakeOneReport(double slowdown) throws Exception {
    assumeTrue(slowdown == 1 || Files.exists(Path.of("/usr/bin/faketime")), "Skipped: no faketime");
    Files.writeString(
        folder.resolve("s.yaml"),
        """
        name: apart
        seed: 1
        duration_s: 8
        byte_scale: 0.1
        generate: {site_viewers: [3, 3], site_link_mbps: [40], history: 5}
        """);
    String port = "--first-port=" + LocalCluster.freePorts(12);
    assertThat(
            stage("prepare", "a", "--hosts=127.0.0.1,127.0.0.2", port, "--slowdown=" + slowdown)
                .exitsWith(0))
        .contains("127.0.0.2: origin2 registrar2 traces1 traces3 s2");
    Tool.run(List.of("env", "--chdir=" + folder), "cp -a a b");

    try (Launched a = stage("start", "a", "127.0.0.1");
        Launched b = stage("start", "b", "127.0.0.2")) {
      stage("warm-up", "a").exitsWith(0);
      String start = "--start-at=" + Instant.now().plusSeconds(12);
      try (Launched first = stage("crowd", "a", "--part=1/2", start);
          Launched second = stage("crowd", "b", "--part=2/2", start)) {
        first.exitsWith(0);
        second.exitsWith(0);
      }
      stage("collect", "a").exitsWith(0);
      List.of(a, b).forEach(nodes -> nodes.process().destroy());
      List.of(a, b).forEach(nodes -> nodes.process().onExit().join());
    }

    assertThat(stage("finish", "a").exitsWith(2)).contains("6 players");
    assertThat(stage("finish", "a", "b").exitsWith(0))
        .contains("apart: 6 viewers", "Every promise held.");
    lumen(folder, "check", "a", "b").exitsWith(0);
  }

  private Launched stage(String step, String machine, String... more) throws Exception {
    List<String> arguments = List.of("stage", step, "s.yaml", "--out=" + machine);
    return lumen(folder, Tool.concat(arguments, List.of(more)).toArray());
  }
}
