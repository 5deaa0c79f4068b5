package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.FormatGate;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.Json;
import com.lumendome.sample.Watch;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Opens the whole folder of a cluster that each release has run, as {@code releases/write.sh} tells
 * it. The processes' clocks are set to an hour later, when its tickets and certificates are good.
 */
class ReleasedFoldersIT {
  @TempDir Path folder;
  private List<String> clock;

  @Test
  void release020() throws Exception {
    open("0.2.0");
  }

  @Test
  void release040() throws Exception {
    open("0.4.0");
  }

  @Test
  void release050() throws Exception {
    open("0.5.0");
  }

  @Test
  void release060() throws Exception {
    open("0.6.0");
  }

  @Test
  void release061() throws Exception {
    open("0.6.1");
  }

  @Test
  void release070() throws Exception {
    open("0.7.0");
  }

  @Test
  void anUpgradeIsNotFinishedFromAnotherMapOrOlderKeys() throws Exception {
    unpack("0.6.1");
    Path file = folder.resolve("cluster.yaml");
    Path laptop = Files.createDirectory(folder.resolve("laptop"));
    PathUtils.copyDirectory(folder.resolve("keys"), laptop.resolve("keys"));
    Files.copy(file, laptop.resolve("cluster.yaml"));
    Files.writeString(folder.resolve("other.yaml"), "map_version: 9\n" + Files.readString(file));
    lumen("keys rotate-tickets");
    String[] nodes =
        ClusterFile.read(file).members().stream().map(Member::id).toArray(String[]::new);
    try (LiveCluster _ = new LiveCluster(folder, start("up", nodes))) {
      await()
          .atMost(Duration.ofMinutes(3))
          .untilAsserted(() -> lumen("upgrade finish", "--dry-run"));

      assertThat(Launched.through(clock, folder, "upgrade", "finish", "other.yaml").exitsWith(3))
          .contains("different maps", "this cluster file");
      assertThat(Launched.through(clock, laptop, "upgrade", "finish", "cluster.yaml").exitsWith(3))
          .contains("the ticket key", "lacks");
      assertThat(start("unpublish", "encore").exitsWith(3)).contains("lumen upgrade finish");
    }
  }

  /** As if {@code upgrade finish} had died right after its first entry. */
  static final class PassGate {
    private PassGate() {}

    static void main(String[] args) {
      try (ControlClient log = new ControlClient(ClusterFile.read(Path.of(args[0])))) {
        FormatGate.pass(log).join().orThrow();
      }
      System.exit(0);
    }
  }

  @Test
  void anUpgradeFreezesChangesAndCanBeFinishedAfterItWasCutShort() throws Exception {
    unpack("0.6.1");
    Path file = folder.resolve("cluster.yaml");
    List<String> nodes = ClusterFile.read(file).members().stream().map(Member::id).toList();
    // With its nodes named, 'up' leaves the upgrade to the operator.
    try (LiveCluster cluster = new LiveCluster(folder, start("up", nodes.toArray(String[]::new)))) {
      await()
          .atMost(Duration.ofMinutes(3))
          .untilAsserted(() -> assertThat(lumen("status")).contains("upgrade is not finished"));
      assertThat(lumen("upgrade finish", "--dry-run")).contains("Nothing was changed");
      lumen("ticket", "encore", "gil");
      List<Launched> frozen =
          List.of(
              start("unpublish", "encore"),
              start("traces delete", "--viewer", "ann"),
              start("showing schedule", "encore", "--in-s=900"),
              start("warm", "encore"),
              start("map apply"));
      for (Launched command : frozen) {
        assertThat(command.exitsWith(3)).contains("lumen upgrade finish");
      }

      List<String> cutShort = new ArrayList<>(clock);
      cutShort.addAll(Launched.java(PassGate.class, file));
      Launched.start(new ProcessBuilder(cutShort), folder).exitsWith(0);
      assertThat(lumen("upgrade finish")).contains("is finished");

      assertThat(lumen("status")).doesNotContain("upgrade is not finished");
      exportsWhatItDid("after");
      ticketsAreJudgedAsTheyWere(cluster);
    }
  }

  private void unpack(String release) throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/faketime")), "Skipped: no faketime");
    String archive = "src/test/resources/releases/" + release + ".tar.xz";
    Launched.start(new ProcessBuilder("tar", "xf", archive, "-C", folder.toString()), folder)
        .exitsWith(0);
    long shiftS = Long.parseLong(text("written")) + 3_600 - Instant.now().getEpochSecond();
    clock =
        List.of(
            "env",
            "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1",
            "FAKETIME=%+d".formatted(shiftS),
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0");
  }

  private void open(String release) throws Exception {
    unpack(release);
    if (release.compareTo("0.6.0") >= 0) {
      // So the show can play only from the site's cache.
      Path show = folder.resolve("shows").resolve(text("encore.id"));
      PathUtils.deleteDirectory(show.resolve("0"));
      PathUtils.deleteDirectory(show.resolve("1"));
    }
    try (LiveCluster cluster = up()) {
      assertThat(lumen("shows")).contains(text("encore.id"));
      exportsWhatItDid("first");
      ticketsAreJudgedAsTheyWere(cluster);
      if (release.compareTo("0.4.0") >= 0) {
        assertThat(lumen("shows")).doesNotContain(text("gone.id"));
        viewingsAreKept();
      }
      if (release.compareTo("0.6.0") >= 0) {
        assertThat(lumen("showing list")).contains("gala");
        assertThat(lumen("map pull")).contains("max_guests none -> 77");
      }
      lumen("status");
    }
    if (release.compareTo("0.4.0") >= 0) {
      theBackupRestoresAllThatWasNotDeletedSince(release.compareTo("0.7.0") >= 0);
    }
  }

  private LiveCluster up() throws Exception {
    LiveCluster cluster = new LiveCluster(folder, start("up"));
    try {
      cluster.up().awaitOutput("nodes are ready");
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  private void exportsWhatItDid(String out) throws Exception {
    lumen("traces export", "--out", out);
    assertThat(traces(folder.resolve(out)))
        .isNotEmpty()
        .isEqualTo(traces(folder.resolve("export")));
  }

  private void ticketsAreJudgedAsTheyWere(LiveCluster cluster) throws Exception {
    Map<String, Launched> players = new TreeMap<>();
    try (Stream<Path> tickets = Files.list(folder.resolve("tickets"))) {
      for (Path ticket : tickets.toList()) {
        List<String> command = new ArrayList<>(clock);
        command.addAll(
            Launched.java(
                Watch.class,
                Files.readString(ticket).strip(),
                cluster.address("s1"),
                cluster.authority()));
        Launched player = Launched.start(new ProcessBuilder(command), folder);
        players.put(ticket.getFileName().toString(), player);
        if (ticket.getFileName().toString().startsWith("refused")) {
          player.awaitOutput(ticket.endsWith("refused-eve") ? "revoked" : "unpublished");
          player.close();
          assertThat(player.output()).doesNotContain("segment");
        }
      }
      for (Map.Entry<String, Launched> player : players.entrySet()) {
        if (player.getKey().startsWith("plays")) {
          assertThat(player.getValue().exitsWith(0)).contains("segment 1:", "rejected=0");
        }
      }
    } finally {
      players.values().forEach(Launched::close);
    }
  }

  private void viewingsAreKept() throws Exception {
    List<JsonNode> before = records(text("viewings.json"));
    List<JsonNode> now = records(lumen("viewings", "--viewer", "ann", "--json"));
    assertThat(now).hasSameSizeAs(before).isNotEmpty();
    for (int i = 0; i < now.size(); i++) {
      assertThat(now.get(i).properties()).containsAll(before.get(i).properties());
    }
    assertThat(records(lumen("viewings", "--viewer", "bob", "--json"))).isEmpty();
  }

  /** The backup has bob's trace and the show that is gone. Only the delete log knows better. */
  private void theBackupRestoresAllThatWasNotDeletedSince(boolean namesEras) throws Exception {
    ClusterFile file = ClusterFile.read(folder.resolve("cluster.yaml"));
    for (String store : file.traceIds().getFirst()) {
      PathUtils.deleteDirectory(file.dataFolder(store));
    }
    try (LiveCluster _ = up()) {
      // An old backup cannot prove that it is older than the show's delete, and says so.
      assertThat(start("traces restore", "backup").exitsWith(namesEras ? 0 : 3))
          .contains(
              text("gone.id") + (namesEras ? " was deleted after the backup" : " was left out"));
      exportsWhatItDid("restored");
    }
  }

  private String lumen(String command, String... arguments) throws Exception {
    return start(command, arguments).exitsWith(0);
  }

  private Launched start(String command, String... arguments) throws IOException {
    Object[] words =
        Stream.of(command.split(" "), new String[] {"cluster.yaml"}, arguments)
            .flatMap(Stream::of)
            .toArray();
    return Launched.through(clock, folder, words);
  }

  private String text(String file) throws IOException {
    return Files.readString(folder.resolve(file)).strip();
  }

  private static List<JsonNode> records(String lines) {
    return lines.lines().filter(line -> line.startsWith("{")).map(Json.MAPPER::readTree).toList();
  }

  /** Each trace's file, by its path. */
  private static Map<Path, String> traces(Path export) throws IOException {
    Map<Path, String> texts = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(export)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        texts.put(export.relativize(file), Files.readString(file));
      }
    }
    return texts;
  }
}
