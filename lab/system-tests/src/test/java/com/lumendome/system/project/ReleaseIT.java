package com.lumendome.system.project;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked and used away from the checkout. */
class ReleaseIT {
  @TempDir Path folder;

  @Test
  void itsManualHasNoDeadLink() throws Exception {
    assertThat(ManualTest.brokenLinksUnder(unpack())).isEmpty();
  }

  @Test
  @Tag("alone")
  void playsTheDemoFromAnotherFolder() throws Exception {
    Path release = unpack();
    for (String file :
        new String[] {
          "README.md", "docs/tasks/operating.md", "scenarios/small.yaml", "deploy/lumen@.service"
        }) {
      assertThat(release.resolve(file)).isNotEmptyFile();
    }

    Path link = Files.createSymbolicLink(folder.resolve("lumen"), release.resolve("lumen"));
    Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
    assertThat(run(elsewhere, link.toString(), "demo"))
        .contains("a firework", "s1 loses power", "moves by steering", "Every promise held.")
        .containsPattern(" [1-9]\\d? viewers failed over");
    assertThat(elsewhere).isEmptyDirectory();
  }

  @Test
  void anEdgeStartedByHandBecomesAJvmWithItsSitesOptions() throws Exception {
    String lumen = unpack().resolve("lumen").toString();
    run(folder, lumen, "init", "cluster");
    Path file = folder.resolve("cluster/cluster.yaml");
    // It waits for its policy's jar, so it never listens.
    run(folder, "mkfifo", "policy.jar");

    try (Launched edge =
        start(folder, lumen, "edge", file.toString(), "s1", "--policy-jar", "policy.jar")) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(edge.process().info().arguments().orElse(new String[0]))
                      .contains("-XX:+UseG1GC", "-Xmx1664m"));
    }
  }

  @Test
  void holdsThePlayerLibraryWithItsSourcesAndJavadoc() throws Exception {
    Path player = unpack().resolve("player");
    String javac = Path.of(System.getProperty("java.home"), "bin", "javac").toString();
    run(player, javac, "--release", "17", "-cp", "*", "-d", folder.toString(), "Watch.java");
    assertThat(player.toFile().list()).anyMatch(name -> name.startsWith("okhttp"));
    try (Stream<Path> docs = Files.list(player.resolve("docs"))) {
      List<String> entries = new ArrayList<>();
      for (Path file : docs.toList()) {
        try (JarFile jar = new JarFile(file.toFile())) {
          jar.stream().forEach(entry -> entries.add(entry.getName()));
        }
      }
      for (String type : List.of("player/headset/HeadsetPlayer", "protocol/Hello", "media/Pose")) {
        assertThat(entries)
            .contains("com/lumendome/" + type + ".java", "com/lumendome/" + type + ".html");
      }
    }
  }

  @Test
  void holdsThePageAndThePlayerForAnyWebServer() throws Exception {
    Path web = unpack().resolve("web");
    assertThat(web.toFile().list())
        .containsOnly(
            "index.html",
            "bundle.js",
            "viewer.css",
            "icon.svg",
            "lumen.js",
            "lumen.d.ts",
            "words.json");
    assertThat(web.resolve("index.html")).content().contains("src=\"bundle.js\"");
    assertThat(web.resolve("lumen.js")).content().contains(" as mount}");
    assertThat(web.resolveSibling("client/browser/example/shop.py")).isExecutable();
  }

  @Test
  void holdsOthersNoticesAndNoCopyleftCode() throws Exception {
    Path release = unpack();
    assertThat(release.resolve("notices/THIRD-PARTY.txt"))
        .content()
        .contains("io.netty:netty-handler", "org.rocksdb:rocksdbjni", "uplot")
        .doesNotContain("LGPL", "Lesser");
    assertThat(release.resolve("notices/software.amazon.awssdk/s3/META-INF/NOTICE.txt"))
        .isNotEmptyFile();
    assertThat(release.resolve("lib").toFile().list())
        .containsOnly("lumen.jar", "lumen-server.jar", "native");
    for (String name : List.of("lumen.jar", "lumen-server.jar")) {
      try (JarFile jar = new JarFile(release.resolve("lib/" + name).toFile())) {
        assertThat(jar.stream()).noneMatch(entry -> entry.getName().contains("cryptomator"));
      }
    }
    Files.writeString(
        folder.resolve("slow.yaml"),
        """
        name: slow
        seed: 1
        duration_s: 10
        generate: {site_viewers: [2]}
        faults: [{at_s: 1, do: slow_disk, target: s1, for_s: 2, iops: 0}]
        """);
    assertThat(
            start(folder, release.resolve("lumen").toString(), "run", "slow.yaml", "--out=out")
                .exitsWith(2))
        .contains("a release cannot produce 'slow_disk'");
  }

  private Path unpack() throws IOException, InterruptedException {
    Path archive = Path.of(System.getProperty("lumen.archive"));
    Path installed = Files.createDirectory(folder.resolve("my programs"));
    run(installed, "tar", "-xzf", archive.toString());
    return installed.resolve(archive.getFileName().toString().replace(".tar.gz", ""));
  }

  private String run(Path in, String... command) throws IOException, InterruptedException {
    return start(in, command).exitsWith(0);
  }

  private Launched start(Path in, String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(in.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().remove("LUMEN_JAVA_OPTS"); // The JVMs run as they do for a user.
    return Launched.start(builder, folder);
  }
}
