package com.lumendome.system.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.origin.about.AboutOffice;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LogMajority;
import com.lumendome.system.cluster.Origins;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two origins and an office, each with the cluster file, the keys and a shows folder of its own.
 */
class OwnFoldersIT {
  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private LogMajority log;
  private OperatorClient operator;

  @BeforeEach
  void start() throws IOException {
    Files.createDirectories(folder.resolve("office"));
    ClusterFile cluster = LocalCluster.create(file("office"), 1);
    for (String id : List.of("origin1", "origin2")) {
      PathUtils.copyDirectory(folder.resolve("office"), folder.resolve(id));
    }
    log = new LogMajority(file("office"));
    for (String id : List.of("origin1", "origin2")) {
      nodes.add(Origins.start(file(id), id));
    }
    nodes.forEach(Origins::awaitCatalogue);
    operator = new OperatorClient(cluster, WAIT);
  }

  @AfterEach
  void stop() {
    operator.close();
    nodes.forEach(Node::close);
    log.close();
  }

  @Test
  void anOriginThatMissedAnEditOfCaptionsFetchesTheFile() throws IOException {
    publish("origin1", 1);
    publish("origin2", 1);
    Path words =
        Files.writeString(folder.resolve("a.srt"), "1\n00:00:00,000 --> 00:00:01,000\nLa\n");
    nodes.removeLast().close();

    assertThat(lumen("office", 0, "about", "encore", "--captions=en=" + words)).contains("origin2");
    nodes.add(Origins.start(file("origin2"), "origin2"));

    Origins.awaitCatalogue(nodes.getLast());
    String path =
        operator
            .get("origin2", "/v1/shows/encore/about", AboutOffice.Described.class)
            .captions()
            .get("en");
    await()
        .atMost(WAIT)
        .ignoreException(HttpError.class)
        .untilAsserted(
            () ->
                assertThat(operator.call("origin2", "GET", path, new byte[0]))
                    .asString()
                    .endsWith("La\n"));
  }

  @Test
  void anOriginThatLacksTheNewestVersionDoesNotSellTheOneBefore() throws IOException {
    publish("origin1", 1);
    String first = publish("origin2", 1);
    String second = publish("origin1", 2);

    assertThatThrownBy(() -> sold("origin2", "encore")).hasMessageContaining(second);
    assertThat(sold("origin2", first)).isEqualTo(first);
    assertThat(sold("origin1", "encore")).isEqualTo(second);

    lumen("office", 0, "unpublish", second);
    assertThat(sold("origin2", "encore")).isEqualTo(first);
  }

  @Test
  void aVersionComesAfterOneThatOnlyAnotherOriginHasFromAFastClock() throws IOException {
    String first = publish("origin1", 1);
    Instant ahead = Instant.now().plus(Duration.ofMinutes(10));
    Files.writeString(shows("origin1").resolve(first + "/published"), ahead + "\n");
    lumen("office", 0, "shows");

    String second = publish("origin2", 2);

    assertThat(lumen("office", 0, "shows")).containsSubsequence(second, first);
  }

  @Test
  void aShowThatIsCopiedInAfterAnUnpublishingIsNeitherDeletedNorSoldUntilItIsWhole()
      throws IOException {
    String id = publish("origin1", 1);
    lumen("office", 0, "unpublish", id);
    publish("office", 1);

    copy(id, "0", "manifest", "catalog", "published");
    await()
        .atMost(WAIT)
        .untilAsserted(
            () -> assertThat(lumen("office", 0, "shows")).contains(id + ") is unfinished"));
    assertThatThrownBy(() -> sold("origin1", id)).hasMessageContaining("no show has this id");
    copy(id, "1");
    await().atMost(WAIT).ignoreExceptions().until(() -> sold("origin1", "encore").equals(id));
    try (Stream<Path> files = Files.walk(shows("origin1").resolve(id))) {
      assertThat(files.filter(file -> file.toString().endsWith(".pack"))).hasSize(12);
    }
  }

  @Test
  void aPublishThatWasKilledOnAnOriginsMachineIsNamedAndRemovedFromTheOffice() throws IOException {
    Path draft = Files.createDirectories(shows("origin2").resolve(".draft"));
    Files.writeString(draft.resolve(UnfinishedShow.TITLE_FILE), "mistake");

    assertThat(lumen("office", 0, "shows")).contains("'mistake' is unfinished in origin2's");
    lumen("office", 2, "unpublish", "another");
    assertThat(draft).exists();
    lumen("office", 0, "unpublish", "mistake");
    assertThat(draft).doesNotExist();
  }

  private void copy(String id, String... names) throws IOException {
    Path to = Files.createDirectories(shows("origin1").resolve(id));
    for (String name : names) {
      Files.move(shows("office").resolve(id).resolve(name), to.resolve(name));
    }
  }

  private String sold(String origin, String show) throws IOException {
    return Origins.sold(operator, origin, show);
  }

  private String publish(String machine, int seed) {
    String said = lumen(machine, 0, "publish", "encore", "--seconds=2", "--seed=" + seed);
    return said.lines().filter(line -> line.matches("[0-9a-f]{64}")).findFirst().orElseThrow();
  }

  private Path file(String machine) {
    return folder.resolve(machine).resolve("cluster.yaml");
  }

  private Path shows(String machine) {
    return folder.resolve(machine).resolve("shows");
  }

  private String lumen(String machine, int status, String command, String... arguments) {
    return InProcess.lumen(file(machine), status, command, arguments);
  }
}
