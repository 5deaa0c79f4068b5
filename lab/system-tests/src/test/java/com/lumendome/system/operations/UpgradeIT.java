package com.lumendome.system.operations;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.media.Digest;
import com.lumendome.sample.Watch;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an earlier release leaves behind, and the run that rehearses an upgrade from it. */
class UpgradeIT {
  private static final Digest ENCORE_OF_030 =
      Digest.parse("e235ae6a2f2aa140bcac38d6b93293e5c384d6b4096205f4d39eb7f76d75c7a1");

  @TempDir Path folder;

  /**
   * Each folder was written by that version, and is never to be written again: a show of 2 s, three
   * stores that were killed after bob's delete, and that version's export of them. Under 0.3.0 the
   * show was unpublished and published again, another was unpublished, and bob was revoked.
   */
  @ParameterizedTest
  @CsvSource({"0.2.0, 3", "0.3.0, 4"})
  void aReleasedShowPlaysAndReleasedStoresExportWhatTheyDid(String version, int files)
      throws Exception {
    Path released = Path.of("src/test/resources/released-" + version);
    int port = LocalCluster.freePorts(LocalCluster.ports(1));
    lumen(folder, "init", folder, "--port", port, "--sites", 1, "--byte-scale", "0.005")
        .exitsWith(0);
    PathUtils.copyDirectory(released.resolve("shows"), folder.resolve("shows"));
    PathUtils.copyDirectory(released.resolve("data"), folder.resolve("data"));
    try (LiveCluster cluster = new LiveCluster(folder, lumen(folder, "up", "cluster.yaml"))) {
      cluster.up().awaitOutput("nodes are ready");

      lumen(folder, "traces", "export", "cluster.yaml", "--out", "export").exitsWith(0);
      assertThat(texts(folder.resolve("export")))
          .hasSize(files)
          .isEqualTo(texts(released.resolve("export")));
      assertThat(lumen(folder, "traces", "delete", "cluster.yaml", "--viewer", "ann").exitsWith(0))
          .contains("Deleted 2 chunks");

      if (version.equals("0.3.0")) {
        assertThat(lumen(folder, "traces", "delete", "cluster.yaml", "--show", "gone").exitsWith(0))
            .contains("Deleted 1 chunks");
        // The site's own folder lacked this revocation. The ticket is as that version sold them.
        String bobs =
            new TicketIssuer(new Keys(folder.resolve("keys")), InstantSource.system())
                .issue("bob", ENCORE_OF_030, Duration.ofHours(1));
        try (Launched refused = watch(cluster, bobs)) {
          refused.awaitOutput("the ticket has been revoked");
          assertThat(refused.output()).doesNotContain("segment");
        }
      }
      // Warming checks every pack against the show's id.
      assertThat(lumen(folder, "warm", "cluster.yaml", "encore").exitsWith(0)).contains("1 of 1");
      assertThat(watch(cluster, cluster.ticket("cat")).exitsWith(0))
          .contains("segment 0:", "segment 1:", "rejected=0");
    }
  }

  private Launched watch(LiveCluster cluster, String ticket) throws Exception {
    return Launched.start(
        new ProcessBuilder(
            Launched.java(Watch.class, ticket, cluster.address("s1"), cluster.authority())),
        folder);
  }

  @Test
  @Tag("alone")
  void nodesBeginOnTheEarlierJarAndARestartBringsThisOne() throws Exception {
    Path earlier = Launched.copyJars(folder, "earlier.jar");
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 11
        byte_scale: 0.1
        generate: {site_viewers: [2], site_link_mbps: [40], history: 0}
        faults:
        - {at_s: 1, do: restart, target: traces1, graceful: true}
        """);
    assertThat(run("scenario.yaml").exitsWith(2)).contains("an earlier build's lumen.jar");

    Launched run = run("earlier.jar");
    String natives = "-Djava.library.path=" + earlier.resolveSibling("native");
    for (boolean onEarlierJar : new boolean[] {true, false}) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  run.process()
                      .descendants()
                      .map(process -> process.info().commandLine().orElse(""))
                      .filter(line -> line.endsWith(" traces1"))
                      .filter(line -> line.contains(natives) == onEarlierJar)
                      .anyMatch(line -> line.contains(earlier.toString()) == onEarlierJar));
    }
    assertThat(run.exitsWith(0)).contains("1 of 9 nodes were upgraded", "Every promise held.");
  }

  private Launched run(String jar) throws IOException {
    return lumen(
        folder, "run", "scenario.yaml", "--out=out", "--network=loopback", "--upgrade-from=" + jar);
  }

  private static Map<Path, String> texts(Path root) throws IOException {
    Map<Path, String> texts = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        texts.put(root.relativize(file), Files.readString(file));
      }
    }
    return texts;
  }
}
