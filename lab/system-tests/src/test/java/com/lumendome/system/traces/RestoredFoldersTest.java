package com.lumendome.system.traces;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static com.lumendome.system.traces.RestoredCrowdMapsTest.save;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.state.erasures.Ban;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.traces.operator.MergedRead;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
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
    club.start("registrar1", "registrar2");
    startStores();
    for (String viewer : List.of("ann", "bob", "cat")) {
      save(club, SHOW, viewer, 0);
      save(club, OTHER_SHOW, viewer, 1);
    }
    club.stop(STORES);
    for (String store : STORES) {
      copy(club.cluster().dataFolder(store), folder.resolve(store));
    }
    startStores();
  }

  @AfterEach
  void stop() {
    client.close();
    club.close();
  }

  @Test
  void aViewerStaysDeleted() throws IOException {
    client.delete(new DeleteRequest("ann", null));
    restartStoresOnCopies();
    assertThat(exported()).containsExactlyInAnyOrder("bob", "bob", "cat", "cat");
    soon(
        () -> {
          List<String> held = new ArrayList<>();
          client.readStore("traces1", it -> held.add(it.viewer()));
          assertThat(held).contains("bob").doesNotContain("ann");
        });
  }

  @Test
  void aSitesListFromOtherStoresErasesNobody() throws IOException {
    Path records = Files.createDirectories(club.cluster().dataFolder("s1").resolve("viewings"));
    Files.writeString(records.resolve("erased"), Ban.of("ann", Digest.ZERO).key());
    club.start("s1");
    soon(() -> club.lumen(0, "viewings"));
    client.delete(new DeleteRequest("bob", null));
    save(club, SHOW, "ann", 1);
    assertThat(client.count(new DeleteRequest("ann", null))).isEqualTo(3);
  }

  @Test
  void aViewerStaysDeletedInThatShowOnly() throws IOException {
    client.delete(new DeleteRequest("ann", SHOW.toString()));
    restartStoresOnCopies();
    soon(() -> assertThat(client.count(new DeleteRequest("ann", SHOW.toString()))).isZero());
    assertThat(client.count(new DeleteRequest("ann", null))).isOne();
    assertThat(client.count(new DeleteRequest("bob", null))).isEqualTo(2);
  }

  @Test
  void aShowStaysDeleted() throws IOException {
    client.deleteShow(SHOW.toString());
    restartStoresOnCopies();
    assertThat(client.shows()).as("shows in the stores").containsExactly(OTHER_SHOW.toString());
  }

  @Test
  void aRestoreBringsBackJustWhatWasSavedAfterAShowsDeleteAndMayBeRepeated() throws IOException {
    String backup = folder.resolve("backup").toString();
    client.deleteShow(SHOW.toString());
    Entry chunk =
        new Entry.Chunk(
                SHOW,
                "dan",
                new TraceChunk(7, 0, List.of(new TraceChunk.Sample(0, new Pose(0, 0)))).encode())
            .inGeneration(client.erasures().summary().of(SHOW.toString()).generation());
    try (OperatorClient operator = new OperatorClient(club.cluster(), Duration.ofSeconds(30))) {
      soon(() -> operator.call("traces1", "POST", TraceServer.RESTORE_PATH, chunk.encode()));
    }
    club.lumen(0, "traces backup", "--out", backup);
    restartStoresOnCopies();
    club.lumen(0, "traces restore", backup);
    club.lumen(0, "traces restore", backup, "--despite-silent-sites");
    assertThat(exported()).containsExactlyInAnyOrder("dan", "ann", "bob", "cat");
  }

  @Test
  void aViewerStaysDeletedThoughTheStoresRanOnEmptyFoldersThen() throws IOException {
    restartStoresEmpty();
    client.delete(new DeleteRequest("ann", null));
    restartStoresOnCopies();
    assertThat(exported()).as("chunks of the deleted viewer").contains("bob").doesNotContain("ann");
  }

  @Test
  void withoutTheLogNothingIsExportedBackedUpOrRestored() throws IOException {
    String backup = folder.resolve("backup").toString();
    club.lumen(0, "traces backup", "--out", backup);
    client.delete(new DeleteRequest("ann", null));
    club.stop("registrar2");
    club.lumen(3, "traces export", "--out", folder + "/out");
    club.lumen(3, "traces backup", "--out", folder + "/second");
    assertThat(club.lumen(3, "traces restore", backup)).contains("nothing was restored");
    assertThat(folder.resolve("out")).doesNotExist();
  }

  @Test
  void withoutTheLogStoresThatRestartAreReadyAndThoseOnCopiesAreNot() throws IOException {
    club.stop("registrar1", "registrar2");
    club.stop(STORES);
    startStores();
    save(club, SHOW, "dan", 0);
    // Two stores confirm it. The copy of a third that lacked it would be no older than its disk.
    soon(() -> assertThat(club.lumen(3, "status")).containsPattern("traces1 .*peers_behind 0"));

    club.stop(STORES);
    putCopiesBack();
    club.start(STORES);
    soon(
        () ->
            assertThat(club.lumen(3, "status"))
                .containsPattern("(?s)(NOT READY[^\n]*learn from the control log.*){3}"));
  }

  private List<String> exported() throws IOException {
    MergedRead read = client.readAll();
    List<String> viewers =
        Stream.generate(read::next).takeWhile(Objects::nonNull).map(Entry::viewer).toList();
    assertThat(read.gaps()).isEmpty();
    return viewers;
  }

  /** A store keeps a large file in reserve, which it makes again. */
  private static void copy(Path from, Path to) throws IOException {
    FileUtils.copyDirectory(from.toFile(), to.toFile(), file -> file.length() < 10_000_000);
  }

  private void restartStoresEmpty() throws IOException {
    club.stop(STORES);
    for (String store : STORES) {
      PathUtils.deleteDirectory(club.cluster().dataFolder(store));
    }
    startStores();
  }

  private void restartStoresOnCopies() throws IOException {
    club.stop(STORES);
    putCopiesBack();
    startStores();
  }

  private void putCopiesBack() throws IOException {
    for (String store : STORES) {
      PathUtils.deleteDirectory(club.cluster().dataFolder(store));
      Files.move(folder.resolve(store), club.cluster().dataFolder(store));
    }
  }

  private void startStores() throws IOException {
    club.start(STORES);
    soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){3}"));
  }
}
