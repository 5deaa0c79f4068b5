package com.lumendome.cli;

import static com.lumendome.cli.InProcessCluster.soon;
import static com.lumendome.cli.RestoredCrowdMapsTest.save;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.testing.KnownBug;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All three stores start on copies of their folders from before a delete. */
class RestoredFoldersTest {
  private static final String[] STORES = {"traces1", "traces2", "traces3"};
  private static final Digest SHOW = Digest.of(new byte[] {1});
  private static final Digest OTHER_SHOW = Digest.of(new byte[] {2});

  @TempDir Path folder;
  private InProcessCluster club;
  private TraceClient client;

  @BeforeEach
  void saveAndCopyFolders() throws IOException {
    club = new InProcessCluster(folder, 1);
    client = new TraceClient(club.cluster());
    startStores();
    for (String viewer : List.of("ann", "bob", "cat")) {
      save(club, SHOW, viewer, 0);
      save(club, OTHER_SHOW, viewer, 1);
    }
    club.stop(STORES);
    for (String store : STORES) {
      TraceBackupsTest.copy(club.cluster().dataFolder(store), folder.resolve(store));
    }
    startStores();
  }

  @AfterEach
  void stop() {
    client.close();
    club.close();
  }

  @Test
  void aViewerStaysDeletedIfASiteKnowsOfIt() throws IOException {
    soon(() -> client.delete(new DeleteRequest("ann", null)));
    club.start("s1");
    soon(() -> assertThat(club.cluster().dataFolder("s1").resolve("viewings/erased")).exists());

    restartStoresOnCopies();

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> {
              List<String> held = new ArrayList<>();
              client.readStore("traces1", it -> held.add(it.viewer()));
              assertThat(held).contains("bob");
              assertThat(held).as("viewers in the store").doesNotContain("ann");
            });
  }

  @Test
  void aSitesFolderFromOtherStoresErasesNobody() throws IOException {
    soon(() -> client.delete(new DeleteRequest("ann", null)));
    club.start("s1");
    soon(() -> assertThat(club.cluster().dataFolder("s1").resolve("viewings/erased")).exists());
    club.stop("s1");
    restartStoresEmpty();
    save(club, SHOW, "ann", 0);

    club.start("s1");
    letTheSiteHearTheStores();
    save(club, SHOW, "ann", 1);

    assertThat(client.count(new DeleteRequest("ann", null))).isEqualTo(2);
  }

  @Test
  void aRestartedSiteRepeatsADeleteInItsShowOnly() throws IOException {
    soon(() -> client.delete(new DeleteRequest("ann", SHOW.toString())));
    club.start("s1");
    soon(() -> assertThat(club.cluster().dataFolder("s1").resolve("viewings/erased")).exists());
    club.stop("s1");
    restartStoresOnCopies();

    club.start("s1");

    soon(() -> assertThat(client.count(new DeleteRequest("ann", SHOW.toString()))).isZero());
    assertThat(client.count(new DeleteRequest("ann", null))).isOne();
    assertThat(client.count(new DeleteRequest("bob", null))).isEqualTo(2);
  }

  @Test
  @KnownBug(journal = "restored-stores-undo-show-delete", failsWith = "shows in the stores")
  void aShowStaysDeletedIfASiteKnowsOfIt() throws IOException {
    soon(() -> client.deleteShow(SHOW.toString(), Instant.now()));
    club.start("s1");
    letTheSiteHearTheStores();

    restartStoresOnCopies();
    letTheSiteHearTheStores();

    assertThat(client.shows()).as("shows in the stores").containsExactly(OTHER_SHOW.toString());
  }

  @Test
  void aRestoreNamesADeletedShowThatIsBack() throws IOException {
    String backup = folder.resolve("backup").toString();
    soon(() -> client.deleteShow(SHOW.toString(), Instant.now()));
    club.lumen(0, "traces backup", "--out", backup);

    restartStoresOnCopies();

    assertThat(club.lumen(3, "traces restore", backup, "--despite-silent-sites"))
        .contains("with --show " + SHOW);
  }

  @Test
  void aRepeatedRestoreDoesNotDoubtItsOwnChunks() throws IOException {
    String backup = folder.resolve("backup").toString();
    Digest later = Digest.of(new byte[] {3});
    save(club, later, "rehearsal", 0);
    soon(() -> client.deleteShow(later.toString(), Instant.now()));
    Entry chunk =
        new Entry.Chunk(
                later,
                "dan",
                new TraceChunk(7, 0, List.of(new TraceChunk.Sample(0, new Pose(0, 0)))).encode())
            .inGeneration(client.readAll().deletes().generation(later));
    try (OperatorClient operator = new OperatorClient(club.cluster(), Duration.ofSeconds(30))) {
      soon(() -> operator.call("traces1", "POST", TraceServer.RESTORE_PATH, chunk.encode()));
    }
    club.lumen(0, "traces backup", "--out", backup);
    restartStoresOnCopies();

    club.lumen(0, "traces restore", backup, "--despite-silent-sites");
    assertThat(client.count(new DeleteRequest("dan", null))).isOne();

    club.lumen(0, "traces restore", backup, "--despite-silent-sites");
  }

  @Test
  @KnownBug(
      journal = "copies-from-before-rebuild-undo-delete",
      failsWith = "chunks of the deleted viewer")
  void aViewerStaysDeletedThoughTheStoresRanOnEmptyFoldersThen() throws IOException {
    restartStoresEmpty();
    soon(() -> client.delete(new DeleteRequest("ann", null)));
    club.start("s1");
    soon(() -> assertThat(club.cluster().dataFolder("s1").resolve("viewings/erased")).exists());

    restartStoresOnCopies();
    letTheSiteHearTheStores();

    assertThat(
            Stream.generate(client.readAll()::next).takeWhile(Objects::nonNull).map(Entry::viewer))
        .as("chunks of the deleted viewer")
        .doesNotContain("ann");
  }

  private void restartStoresEmpty() throws IOException {
    club.stop(STORES);
    for (String store : STORES) {
      PathUtils.deleteDirectory(club.cluster().dataFolder(store));
    }
    startStores();
  }

  /** A site asks the stores for their deletes before it answers a query. */
  private void letTheSiteHearTheStores() {
    try (OperatorClient operator = new OperatorClient(club.cluster(), Duration.ofSeconds(30))) {
      soon(
          () ->
              operator.call(
                  "s1", "GET", "/v1/viewings?viewer=bob&show=&since=&until=", new byte[0]));
    }
  }

  private void restartStoresOnCopies() throws IOException {
    club.stop(STORES);
    for (String store : STORES) {
      PathUtils.deleteDirectory(club.cluster().dataFolder(store));
      Files.move(folder.resolve(store), club.cluster().dataFolder(store));
    }
    startStores();
  }

  private void startStores() throws IOException {
    club.start(STORES);
    soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){3}"));
  }
}
