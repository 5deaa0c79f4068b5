package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.http.Json;
import com.lumendome.sample.Watch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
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
  void release020() throws Throwable {
    open("0.2.0");
  }

  @Test
  void release040() throws Throwable {
    open("0.4.0");
  }

  @Test
  void release050() throws Throwable {
    open("0.5.0");
  }

  @Test
  void release060() throws Throwable {
    open("0.6.0");
  }

  @Test
  void release061() throws Throwable {
    open("0.6.1");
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

  private void open(String release) throws Throwable {
    unpack(release);
    try (LiveCluster cluster = up()) {
      assertThat(lumen("shows")).contains(text("encore.id"));
      exportsWhatItDid("first");
      if (release.compareTo("0.6.0") >= 0) {
        withOnlyTheSitesCache(() -> ticketsAreJudgedAsTheyWere(cluster));
      } else {
        ticketsAreJudgedAsTheyWere(cluster);
      }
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
      theBackupRestoresAllThatWasNotDeletedSince();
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

  /** Hides the origins' segments meanwhile. */
  private void withOnlyTheSitesCache(Executable playing) throws Throwable {
    JsonNode site =
        Json.MAPPER.readTree(lumen("status", "--json").replaceAll("(?m)^lumen: .*", "")).get("s1");
    assertThat(site.findValue("fetched_bytes").longValue()).isZero();
    Path show = folder.resolve("shows").resolve(text("encore.id"));
    for (String segment : List.of("0", "1")) {
      Files.move(show.resolve(segment), folder.resolve(segment));
    }
    playing.execute();
    for (String segment : List.of("0", "1")) {
      Files.move(folder.resolve(segment), show.resolve(segment));
    }
  }

  /** The backup has bob's trace and the show that is gone. Only the delete log knows better. */
  private void theBackupRestoresAllThatWasNotDeletedSince() throws Exception {
    ClusterFile file = ClusterFile.read(folder.resolve("cluster.yaml"));
    for (String store : file.traceIds().getFirst()) {
      PathUtils.deleteDirectory(file.dataFolder(store));
    }
    try (LiveCluster _ = up()) {
      lumen("traces restore", "backup");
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
