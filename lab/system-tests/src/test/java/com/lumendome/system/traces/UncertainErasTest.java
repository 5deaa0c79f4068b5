package com.lumendome.system.traces;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static com.lumendome.system.traces.RestoredCrowdMapsTest.save;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.RememberErased;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where eras cannot tell whether a show was deleted, a restore asks, and does not guess. */
class UncertainErasTest {
  private static final String[] STORES = {"traces1", "traces2", "traces3"};
  private static final Digest SHOW = Digest.of(new byte[] {1});
  private static final String ID = SHOW.toString();
  private static final String STOPPED = "--stopped=origin1,origin2,registrar3,s1";

  @TempDir Path folder;
  private InProcessCluster first;
  private InProcessCluster second;

  @BeforeEach
  void saveInTheFirst() throws IOException {
    first = new InProcessCluster(Files.createDirectory(folder.resolve("first")), 1);
    start(first);
    second = new InProcessCluster(Files.createDirectory(folder.resolve("second")), 1);
    save(first, SHOW, "ann", 0);
  }

  @AfterEach
  void stop() {
    first.close();
    second.close();
  }

  /** The log lost the show's delete, and got back only the name of its era. */
  @Test
  void aBackupThatListsItsOwnEraAsErasedIsNotDroppedInSilence() throws IOException {
    try (ErasuresClient log = new ErasuresClient(first.cluster())) {
      log.commit(new RememberErased(ID, Set.of(log.summary().cluster())));
    }
    String backup = backUp(first);
    start(second);

    assertThat(second.lumen(3, "traces restore", backup)).contains("--despite-delete " + ID);
  }

  @Test
  void aShowThatIsRestoredDespiteItsDeleteNoLongerCountsAsDeleted() throws IOException {
    String backup = backUp(first);
    first.lumen(0, "traces delete", "--show", ID);
    try (ErasuresClient log = new ErasuresClient(first.cluster())) {
      assertThat(log.summary().of(ID).holdsNothingOld()).isTrue();

      first.lumen(0, "traces restore", backup, "--despite-delete", ID);

      assertThat(log.summary().of(ID).holdsNothingOld()).isFalse();
    }
  }

  @Test
  void aDeleteCoversWhatWasRestoredDespiteAnEarlierOne() throws IOException {
    String before = backUp(first);
    first.lumen(0, "traces delete", "--show", ID);
    try (ErasuresClient log = new ErasuresClient(first.cluster());
        OperatorClient operator = new OperatorClient(first.cluster(), Duration.ofSeconds(30))) {
      int generation = log.summary().of(ID).generation();
      byte[] chunk = new TraceChunk(7, 0, List.of(new TraceChunk.Sample(0, Pose.FRONT))).encode();
      soon(
          () ->
              operator.call(
                  "traces1",
                  "POST",
                  TraceServer.RESTORE_PATH,
                  new Entry.Chunk(SHOW, "bob", chunk, generation).encode()));
    }
    String after = backUp(first);
    start(second);
    second.lumen(0, "traces restore", before);
    second.lumen(0, "traces restore", after, "--despite-delete", ID);
    second.lumen(0, "traces delete", "--show", ID);

    assertThat(second.lumen(3, "traces restore", after))
        .contains("Restored 0 chunks", "--despite-delete " + ID);
  }

  @Test
  void aDeleteOfATrialRestoreDoesNotCoverWhatTheFirstClusterSavesLater() throws IOException {
    start(second);
    second.lumen(0, "traces restore", backUp(first));
    second.lumen(0, "traces delete", "--show", ID);
    save(first, SHOW, "bob", 0);
    String last = backUp(first);

    assertThat(second.lumen(3, "traces restore", last)).contains("--despite-delete " + ID);
    assertThat(second.lumen(0, "traces restore", last, "--despite-delete", ID))
        .contains("Restored 2 chunks");
  }

  @Test
  void aNameThatWasDeletedHereIsNamedUnlessItIsKnownToBeTheSameViewers() throws IOException {
    save(first, SHOW, "bob", 0);
    String backup = backUp(first);
    start(second);
    second.lumen(0, "traces delete", "--viewer", "ann");

    assertThat(second.lumen(3, "traces restore", backup))
        .contains("Restored 1", "1 chunks of 'ann'");
    assertThat(second.lumen(3, "traces restore", backup, "--viewers", "other")).contains("'ann'");
    second.lumen(0, "traces restore", backup, "--viewers", "same");
  }

  @Test
  void aShowWhoseDeleteWasCutShortIsInDoubt() throws IOException {
    String backup = backUp(first);
    try (ErasuresClient log = new ErasuresClient(first.cluster())) {
      log.commit(new CloseGenerations(ID, Set.of(), "0000000000000002", 0));
    }
    assertThat(first.lumen(3, "traces restore", backup)).contains("--despite-delete " + ID);
    assertThat(first.lumen(0, "traces delete", "--show", ID)).contains("Deleted 1 chunks");
    assertThat(first.lumen(0, "traces restore", backup)).contains("was deleted after the backup");
  }

  /** The keys remember a delete that the log has lost, and that ended the era on its branch. */
  @Test
  void aLostDeleteDoesNotCoverABackupOfWhatWasSavedAfterTheRebuild() throws IOException {
    first.lumen(0, "control rebuild", "--from", "registrar1", "--skip-silent");
    // Stores that a restore has restarted catch up before they save. These have run on.
    try (ErasuresClient log = new ErasuresClient(first.cluster());
        OperatorClient operator = new OperatorClient(first.cluster(), Duration.ofSeconds(30))) {
      String heard = TraceServer.ERASED_PATH + "?" + TraceServer.query(log.position());
      for (String store : STORES) {
        soon(() -> operator.call(store, "GET", heard, new byte[0]));
      }
    }
    save(first, SHOW, "bob", 0);
    String backup = backUp(first);
    start(second);
    try (ErasuresClient lost = new ErasuresClient(first.cluster());
        ErasuresClient log = new ErasuresClient(second.cluster())) {
      log.commit(new RememberErased(ID, Set.of(lost.summary().cluster())));
    }
    assertThat(second.lumen(3, "traces restore", backup)).contains("--despite-delete " + ID);
  }

  @Test
  void storesFoldersThatRunInAnotherClusterBringNoDeletedShowBack() throws IOException {
    copyStoresToTheSecond();
    first.lumen(0, "traces delete", "--show", ID);
    // Both machines know of the delete, which the copies have not carried out.
    PathUtils.copyDirectory(deletesOf(first), deletesOf(second));
    start(second);
    String beforeImport = backUp(second);
    assertThat(second.lumen(3, "upgrade finish", STOPPED)).contains("--show " + ID);

    for (String backup : List.of(beforeImport, backUp(second))) {
      assertThat(first.lumen(3, "traces restore", backup))
          .contains("Restored 0 chunks", "--despite-delete " + ID);
    }
  }

  @Test
  void aDeleteOnStoresThatWereTakenOverHoldsAgainstTheirEarlierBackup() throws IOException {
    String backup = backUp(first);
    copyStoresToTheSecond();
    start(second);
    second.lumen(0, "upgrade finish", STOPPED);
    assertThat(second.lumen(0, "traces restore", backUp(second))).contains("Restored 1 chunks");
    assertThat(second.lumen(0, "traces delete", "--show", ID)).contains("Deleted 1 chunks");

    assertThat(second.lumen(3, "traces restore", backup))
        .contains("Restored 0 chunks", "--despite-delete " + ID);
  }

  private void copyStoresToTheSecond() throws IOException {
    first.stop(STORES);
    for (String store : STORES) {
      // A store keeps a large file in reserve, which it makes again.
      FileUtils.copyDirectory(
          first.cluster().dataFolder(store).toFile(),
          second.cluster().dataFolder(store).toFile(),
          file -> file.length() < 10_000_000 && !file.getName().equals("control"));
    }
    first.start(STORES);
    awaitStores(first);
  }

  private static Path deletesOf(InProcessCluster club) {
    return new Keys(club.cluster().settings().keys()).deleteLogFolder();
  }

  private String backUp(InProcessCluster club) throws IOException {
    String out = Files.createTempDirectory(folder, "backup").toString();
    club.lumen(0, "traces backup", "--out", out);
    return out;
  }

  private static void start(InProcessCluster club) throws IOException {
    club.start("registrar1", "registrar2");
    club.start(STORES);
    awaitStores(club);
  }

  private static void awaitStores(InProcessCluster club) {
    soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){3}"));
  }
}
