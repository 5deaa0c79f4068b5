package com.lumendome.system.traces;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.Lumen;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.host.Json;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Tls;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.stores.StoreRig;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.Trace;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.origin.OriginClient;
import com.lumendome.system.cluster.Origins;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.operator.Backup;
import com.lumendome.traces.operator.MergedRead;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.DeleteAnswer;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.ShowTraces;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three trace stores as processes, with TLS and the real engine. */
@Timeout(120)
class TraceStoresIT {
  private static final Digest SHOW = Digest.of(new byte[] {1});

  @TempDir Path folder;
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();
  private StoreRig rig;

  @BeforeEach
  void start() throws Exception {
    rig = new StoreRig(folder, 1, 1, System.getProperty("java.class.path"));
    rig.start(rig.stores());
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void everyAcknowledgedChunkOutlivesAKillAndThenTheLossOfEachDisk() throws Exception {
    List<String> saved = new ArrayList<>();
    int round = 0;
    for (String store : rig.stores()) {
      int number = round++;
      var chunks = IntStream.range(0, 1_000).mapToObj(i -> chunk("v" + i, number)).toList();
      var results = chunks.stream().map(this::save).toList();
      CompletableFuture.anyOf(results.toArray(CompletableFuture[]::new)).join();
      rig.kill(store);
      assertThat(results.stream().map(CompletableFuture::join)).containsOnly(UploadResult.SAVED);
      chunks.forEach(chunk -> saved.add(Digest.of(chunk.encode()).toString()));
      Files.move(rig.cluster().dataFolder(store), folder.resolve("lost-" + store));
      rig.start(List.of(store));
    }
    rig.stores().forEach(rig::kill);
    rig.start(rig.stores());

    try (TraceClient client = new TraceClient(rig.cluster())) {
      for (String store : rig.stores()) {
        List<String> held = new ArrayList<>();
        client.readStore(store, chunk -> held.add(Digest.of(chunk.encode()).toString()));
        assertThat(held.stream().sorted().toList()).isEqualTo(saved.stream().sorted().toList());
      }
    }
  }

  @Test
  void anOperatorExportsAndDeletesAndNobodyElseDoes() throws Exception {
    List.of(chunk("ann", 1), chunk("ann", 0), chunk("bob", 0)).forEach(c -> save(c).join());
    String cluster = rig.clusterFile().toString();
    assertThat(statusWithoutCredential("GET", "/v1/traces")).isEqualTo(401);
    assertThat(statusWithoutCredential("POST", "/v1/traces/delete")).isEqualTo(401);

    rig.kill("traces1");
    assertThat(lumen("traces", "delete", cluster, "--viewer", "bob")).isEqualTo(ExitStatus.OK);
    assertThat(save(chunk("bob", 1)).join()).isEqualTo(UploadResult.REFUSED);
    Path out = folder.resolve("out");
    assertThat(lumen("traces", "export", cluster, "--out", out.toString()))
        .isEqualTo(ExitStatus.OK);
    assertThat(out.resolve(SHOW.toString()).toFile().list())
        .containsExactly("ann-0000000000000007.csv");
    Trace trace = new TraceSource.File(out.resolve(SHOW + "/ann-0000000000000007.csv")).load();
    assertThat(trace.samples())
        .hasSize(200)
        .startsWith(new TraceChunk.Sample(0, new Pose(-0.25, 10)))
        .endsWith(new TraceChunk.Sample(9_950, new Pose(-0.25, 10)));

    rig.kill("traces2");
    Path partial = folder.resolve("partial");
    assertThat(lumen("traces", "export", cluster, "--out", partial.toString()))
        .isEqualTo(ExitStatus.FAILED);
    assertThat(lumen("traces", "delete", cluster, "--viewer", "ann")).isEqualTo(ExitStatus.FAILED);
    assertThat(errors.toString()).contains("may be incomplete", "Run it again");
    try (TraceClient client = new TraceClient(rig.cluster())) {
      assertThatThrownBy(() -> client.readStore("traces2", _ -> {}))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void aDeleteSaysHowMuchWentAndTakesATitleAndNoLookalikeOfAName() throws Exception {
    String cluster = rig.clusterFile().toString();
    for (String seconds : List.of("1", "2")) {
      assertThat(lumen("publish", cluster, "encore", "--seconds", seconds))
          .isEqualTo(ExitStatus.OK);
    }
    try (Node origin = Origins.start(rig.clusterFile(), "origin1");
        OperatorClient operator = new OperatorClient(rig.cluster(), Duration.ofSeconds(5))) {
      Origins.awaitCatalogue(origin);
      for (var holding : new OriginClient(rig.cluster(), operator).shows()) {
        save(new Chunk(Digest.parse(holding.show().id()), "Zoe\u0308", chunk("", 0).bytes()))
            .join();
      }
      save(chunk("Zoe\u0308", 0)).join();

      assertThat(lumen("traces", "delete", cluster, "--viewer", "Zoë", "--show", "Encore"))
          .isEqualTo(ExitStatus.BAD_INPUT);
      assertThat(lumen("traces", "delete", cluster, "--viewer", "Zo\uFFFD"))
          .isEqualTo(ExitStatus.BAD_INPUT);
      assertThat(lumen("traces", "delete", cluster, "--viewer", "Zoë", "--show", "0".repeat(64)))
          .as("the id that stands for every show")
          .isEqualTo(ExitStatus.BAD_INPUT);
      assertThat(errors.toString())
          .contains("the id or title 'Encore'", "UTF-8", "no show has the id 0");
      assertThat(said("traces", "delete", cluster, "--viewer", "zoë")).contains("Found 0 chunks");
      assertThat(lumen("traces", "delete", cluster, "--viewer", "Zoë"))
          .isEqualTo(ExitStatus.FAILED);
      assertThat(errors.toString()).contains("another name (Zoe%CC%88)");
      assertThat(viewers()).hasSize(3);
      output.getBuffer().setLength(0);
      assertThat(lumen("traces", "delete", cluster, "--viewer", "Zoe\u0308", "--show", "encore"))
          .isEqualTo(ExitStatus.FAILED);
      assertThat(errors.toString()).contains("no node knows the title of show " + SHOW);
      assertThat(output.toString().lines())
          .filteredOn(line -> line.startsWith("Deleted 1 chunks"))
          .hasSize(2);
      assertThat(said("traces", "export", cluster, "--out", folder + "/out"))
          .contains("(1 chunks)");
    }
  }

  /** The second title looks like a show's id. */
  @ParameterizedTest
  @ValueSource(
      strings = {"encore", "abababababababababababababababababababababababababababababababab"})
  void aWholeShowGoesByItsTitleAfterItIsUnpublishedAndNobodyIsBanned(String title)
      throws Exception {
    String cluster = rig.clusterFile().toString();
    Digest show = Digest.parse(said("publish", cluster, title, "--seconds", "1").strip());
    Digest other = Digest.parse(said("publish", cluster, "other", "--seconds", "2").strip());
    for (String viewer : List.of("ann", "bob")) {
      save(new Chunk(show, viewer, chunk("", 0).bytes())).join();
    }
    save(in(other, "ann")).join();
    try (Node origin = Origins.start(rig.clusterFile(), "origin1")) {
      Origins.awaitCatalogue(origin);
      said("unpublish", cluster, title);
      assertThat(lumen("traces", "delete", cluster)).isEqualTo(ExitStatus.BAD_INPUT);
      rig.kill("traces1");
      assertThat(said("traces", "delete", cluster, "--show", title)).contains("Deleted 2 chunks");
    }
    assertThat(save(new Chunk(show, "ann", chunk("", 1).bytes())).join())
        .isEqualTo(UploadResult.SAVED);
    rig.start(List.of("traces1"));
    assertThat(said("traces", "export", cluster, "--out", folder + "/out")).contains("(2 chunks)");
    assertThat(folder.resolve("out/chunks.csv"))
        .content()
        .contains(show + ",ann,0000000000000007,1,");

    assertThat(said("traces", "delete", cluster, "--show", show.toString()))
        .contains("Deleted 1 chunks");
    assertThat(said("traces", "export", cluster, "--out", folder + "/again"))
        .contains("(1 chunks)");
  }

  @Test
  void aFileThatLacksAGroupGetsWholeAnswers() throws Exception {
    rig.close();
    rig = new StoreRig(folder.resolve("two"), 2, 1, System.getProperty("java.class.path"));
    rig.start(rig.stores());
    ClusterFile all = rig.cluster();
    Path older = rig.clusterFile().resolveSibling("older.yaml");
    new ClusterFile(
            all.settings(),
            all.origins(),
            all.registrarGroups(),
            all.traceGroups().subList(0, 1),
            all.sites())
        .write(older);
    IntStream.range(0, 20).forEach(i -> save(chunk("v" + i, 0)).join());

    assertThat(said("traces", "export", older.toString(), "--out", folder + "/whole"))
        .contains("(20 chunks)");
    assertThat(said("traces", "delete", older.toString(), "--show", SHOW.toString()))
        .contains("Deleted 20 chunks");
    assertThat(lumen("traces", "forget", older.toString(), "--group", "a,b,c"))
        .isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(errors.toString()).contains("lumen map apply");
  }

  /** As a restore leaves it after a group has been added. */
  @Test
  void aChunkInTwoGroupsIsCountedOnce() throws Exception {
    rig.close();
    rig = new StoreRig(folder.resolve("two"), 2, 1, System.getProperty("java.class.path"));
    rig.start(rig.stores());
    try (OperatorClient client = new OperatorClient(rig.cluster(), Duration.ofSeconds(20))) {
      for (String store : List.of("traces1", "traces4")) {
        client.call(store, "POST", TraceServer.RESTORE_PATH, chunk("ann", 0).encode());
        client.call(store, "POST", TraceServer.RESTORE_PATH, chunk("bob", 0).encode());
        client.call(
            store, "POST", TraceServer.RESTORE_PATH, in(Digest.of(new byte[] {2}), "ann").encode());
      }
    }
    assertThat(said("traces", "delete", rig.clusterFile().toString(), "--viewer", "ann"))
        .contains("Deleted 2 chunks");
    assertThat(said("traces", "delete", rig.clusterFile().toString(), "--show", SHOW.toString()))
        .contains("Deleted 1 chunks");
  }

  @Test
  void aRestoreUndoesNoDeleteAndTakesNothingThatWasSavedSince() throws Exception {
    String cluster = rig.clusterFile().toString();
    String backup = folder + "/backup";
    Digest deletedBefore = Digest.of(new byte[] {2});
    Digest deletedAfter = Digest.of(new byte[] {3});
    List.of(
            chunk("ann", 0),
            chunk("before", 0),
            chunk("after", 0),
            in(deletedBefore, "gone"),
            in(deletedAfter, "gone"))
        .forEach(c -> save(c).join());
    said("traces", "delete", cluster, "--viewer", "before");
    said("traces", "delete", cluster, "--show", deletedBefore.toString());
    save(in(deletedBefore, "later")).join();
    assertThat(said("traces", "backup", cluster, "--out", backup))
        .contains("4 chunks and 2 deletes");
    said("traces", "delete", cluster, "--viewer", "after");
    said("traces", "delete", cluster, "--show", deletedAfter.toString());
    // Another machine, which has the credential and no log of deletes.
    String other = folder + "/other/cluster.yaml";
    PathUtils.copyDirectory(
        folder.resolve("keys"), Files.createDirectories(folder.resolve("other/keys")));
    Files.copy(rig.clusterFile(), Path.of(other));
    Folders.delete(folder.resolve("other/keys/operator/deletes"));

    assertThat(said("traces", "restore", other, backup))
        .contains("Restored 2 chunks. Left out 2", deletedAfter + " was deleted");
    assertThat(viewers()).containsExactlyInAnyOrder("ann", "later");

    for (String store : rig.stores()) {
      rig.kill(store);
      Folders.delete(rig.cluster().dataFolder(store));
    }
    assertThat(lumen("traces", "restore", cluster, backup)).isEqualTo(ExitStatus.FAILED);
    rig.start(rig.stores());
    List.of(in(deletedBefore, "new1"), in(deletedAfter, "new2")).forEach(c -> save(c).join());
    assertThat(said("traces", "restore", cluster, backup)).contains("Restored 2 chunks");
    assertThat(viewers()).containsExactlyInAnyOrder("ann", "later", "new1", "new2");
    assertThat(save(chunk("before", 1)).join()).isEqualTo(UploadResult.REFUSED);
    assertThat(save(chunk("after", 1)).join()).isEqualTo(UploadResult.REFUSED);

    assertThat(said("traces", "restore", other, backup)).contains("Restored 2 chunks");

    Files.writeString(
        rig.clusterFile(), "keep_traces_days: 0.0001\n" + Files.readString(rig.clusterFile()));
    await().atMost(Duration.ofSeconds(60)).until(() -> viewers().isEmpty());
    assertThat(said("traces", "restore", cluster, backup))
        .contains("Restored 0", "4 that are older");
  }

  @Test
  void aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow() throws Exception {
    String cluster = rig.clusterFile().toString();
    String backup = folder + "/backup";
    Digest deletedTwice = Digest.of(new byte[] {2});
    Digest deletedThere = Digest.of(new byte[] {3});
    said("traces", "delete", cluster, "--viewer", "ann");
    said("traces", "delete", cluster, "--viewer", "eve");
    said("traces", "delete", cluster, "--show", deletedThere.toString());
    deleteOverHttp(deletedTwice);
    List.of(chunk("bob", 0), in(deletedTwice, "cyd")).forEach(c -> save(c).join());
    // Its clock puts this backup after all that follows.
    try (TraceClient client = new TraceClient(rig.cluster())) {
      Backup.write(client, Instant.now().plusSeconds(3_600), Path.of(backup), _ -> {});
    }
    cluster = newCluster("other");
    said("traces", "delete", cluster, "--show", SHOW.toString());
    deleteOverHttp(deletedTwice);
    List.of(chunk("ann", 0), in(deletedThere, "dan")).forEach(c -> save(c).join());
    assertThat(lumen("traces", "restore", cluster, backup)).isEqualTo(ExitStatus.FAILED);
    assertThat(errors.toString()).contains("2 of its deletes of viewers were not repeated");
    try (TraceClient client = new TraceClient(rig.cluster())) {
      assertThat(client.readAll().deletes().bans(SHOW, "eve")).isFalse();
    }
    errors.getBuffer().setLength(0);
    assertThat(lumen("traces", "restore", cluster, backup, "--viewers", "same"))
        .isEqualTo(ExitStatus.FAILED);
    assertThat(errors.toString()).contains("knows 'ann' as deleted");
    // This cluster's deletes were of its own eras, and the other's of its own.
    assertThat(viewers()).containsExactlyInAnyOrder("ann", "dan", "bob", "cyd");
    assertThat(save(chunk("ann", 1)).join()).isEqualTo(UploadResult.SAVED);
    assertThat(output.toString()).contains("now refuse 1 more viewers");
    assertThat(save(chunk("eve", 0)).join()).isEqualTo(UploadResult.REFUSED);

    said("traces", "restore", cluster, backup, "--viewers", "other");

    // A delete here covers what was restored here, but the backup may have more of those eras.
    said("traces", "delete", cluster, "--viewer", "ann");
    deleteOverHttp(deletedThere);
    deleteOverHttp(deletedTwice);
    errors.getBuffer().setLength(0);
    assertThat(lumen("traces", "restore", cluster, backup, "--viewers", "other"))
        .isEqualTo(ExitStatus.FAILED);
    assertThat(errors.toString()).contains("--despite-delete " + deletedTwice);
    assertThat(viewers()).containsExactly("bob");
    said(
        "traces",
        "restore",
        cluster,
        backup,
        "--viewers",
        "other",
        "--despite-delete",
        deletedTwice.toString());
    assertThat(viewers()).containsExactlyInAnyOrder("bob", "cyd");

    Path log = folder.resolve("other/keys/operator/deletes");
    Folders.delete(log);
    Files.createFile(log);
    assertThat(lumen("traces", "delete", cluster, "--viewer", "bob")).isEqualTo(ExitStatus.FAILED);
    assertThat(errors.toString()).contains("could undo it");
  }

  /** Closes the cluster, and starts another with other keys. Returns its file. */
  private String newCluster(String name) throws Exception {
    rig.close();
    rig = new StoreRig(folder.resolve(name), 1, 1, System.getProperty("java.class.path"));
    rig.start(rig.stores());
    return rig.clusterFile().toString();
  }

  /**
   * Version 0.4.0 wrote this folder, and it is never to be written again. It deleted bob and the
   * show "before", saved more of that show, made the backup, and deleted cyd and the show "after".
   */
  @Test
  void theStoresTheBackupAndTheLogOfARelease040OpenWhole() throws Exception {
    Path released = Path.of("src/test/resources/released-0.4.0");
    String cluster = rig.clusterFile().toString();
    for (String store : rig.stores()) {
      rig.kill(store);
      Folders.delete(rig.cluster().dataFolder(store));
      PathUtils.copyDirectory(released.resolve("data/" + store), rig.cluster().dataFolder(store));
    }
    rig.start(rig.stores());
    said("traces", "export", cluster, "--out", folder + "/upgraded");
    assertThat(folder.resolve("upgraded/chunks.csv"))
        .hasSameTextualContentAs(released.resolve("chunks.csv"));

    // The log takes these stores over, which erases nothing.
    assertThat(lumen("traces", "delete", cluster, "--viewer", "nobody"))
        .as("with a silent site")
        .isEqualTo(ExitStatus.FAILED);
    said("upgrade", "finish", cluster, "--stopped", "origin1,origin2,s1");
    said("traces", "export", cluster, "--out", folder + "/taken");
    assertThat(folder.resolve("taken/chunks.csv"))
        .hasSameTextualContentAs(released.resolve("chunks.csv"));
    loseEveryDisk();
    assertThat(Stream.of("bob", "cyd").map(name -> save(chunk(name, 0)).join()))
        .containsOnly(UploadResult.REFUSED);

    cluster = newCluster("rebuilt");
    PathUtils.copyDirectory(
        released.resolve("deletes"), folder.resolve("rebuilt/keys/operator/deletes"));
    assertThat(lumen("traces", "restore", cluster, released + "/backup"))
        .isEqualTo(ExitStatus.FAILED);
    assertThat(output.toString()).contains("Restored 4 chunks. Left out 4");
    assertThat(errors.toString()).containsOnlyOnce("--despite-delete");
    said("traces", "export", cluster, "--out", folder + "/restored");
    assertThat(folder.resolve("restored/chunks.csv"))
        .hasSameTextualContentAs(released.resolve("chunks.csv"));
    assertThat(Stream.of("bob", "cyd").map(name -> save(chunk(name, 0)).join()))
        .containsOnly(UploadResult.REFUSED);
  }

  @Test
  void theLogRemembersTheDeletesThatEveryStoreAndTheKeysHaveLost() throws Exception {
    String cluster = rig.clusterFile().toString();
    String backup = folder + "/backup";
    Digest deletedBefore = Digest.of(new byte[] {2});
    Digest deletedAfter = Digest.of(new byte[] {3});
    deleteOverHttp(deletedBefore);
    List.of(chunk("ann", 0), in(deletedBefore, "bob"), in(deletedAfter, "cyd"))
        .forEach(c -> save(c).join());
    said("traces", "backup", cluster, "--out", backup);
    said("traces", "delete", cluster, "--viewer", "ann");
    said("traces", "delete", cluster, "--viewer", "eve", "--show", SHOW.toString());
    deleteOverHttp(deletedAfter);
    Folders.delete(folder.resolve("keys/operator/deletes"));

    loseEveryDisk();
    assertThat(Stream.of("ann", "eve").map(name -> save(chunk(name, 1)).join()))
        .as("before any restore")
        .containsOnly(UploadResult.REFUSED);
    assertThat(said("traces", "restore", cluster, backup))
        .contains("Restored 1 chunks. Left out 2", deletedAfter + " was deleted");
    assertThat(viewers()).containsExactly("bob");

    // What is saved after the deletes belongs in a later backup.
    save(in(deletedAfter, "eve")).join();
    said("traces", "backup", cluster, "--out", folder + "/later");
    assertThat(said("traces", "restore", cluster, folder + "/later")).contains("Restored 2 chunks");
  }

  @Test
  void afterTheLossOfEverythingALaterBackupNamesAShowThatAnEarlierOneBroughtBack()
      throws Exception {
    String cluster = rig.clusterFile().toString();
    save(chunk("ann", 0)).join();
    said("traces", "backup", cluster, "--out", folder + "/backup");
    deleteOverHttp(SHOW);
    save(chunk("bob", 0)).join();
    said("traces", "backup", cluster, "--out", folder + "/later");

    cluster = newCluster("rebuilt");
    assertThat(said("traces", "restore", cluster, folder + "/backup")).contains("known only from");
    for (String backup : List.of("/later", "/backup")) {
      errors.getBuffer().setLength(0);
      assertThat(lumen("traces", "restore", cluster, folder + backup)).isEqualTo(ExitStatus.FAILED);
      assertThat(errors.toString()).contains("with --show " + SHOW);
    }
    said("traces", "delete", cluster, "--show", SHOW.toString());
    said("traces", "restore", cluster, folder + "/backup");
    said("traces", "restore", cluster, folder + "/later");
    assertThat(viewers()).containsExactly("bob");
  }

  @Test
  void afterTheLossOfEverythingARestoreErasesWhatTheKeysKnowAsDeleted() throws Exception {
    String cluster = rig.clusterFile().toString();
    Digest other = Digest.of(new byte[] {2});
    Digest deleted = Digest.of(new byte[] {3});
    save(in(deleted, "cyd")).join();
    said("traces", "backup", cluster, "--out", folder + "/backup");
    said("traces", "delete", cluster, "--viewer", "ann", "--show", SHOW.toString());
    said("traces", "delete", cluster, "--show", deleted.toString());

    cluster = newCluster("rebuilt");
    PathUtils.copyDirectory(
        folder.resolve("keys/operator/deletes"), folder.resolve("rebuilt/keys/operator/deletes"));
    List.of(chunk("ann", 0), in(other, "ann"), in(deleted, "bob")).forEach(c -> save(c).join());
    assertThat(said("traces", "restore", cluster, folder + "/backup"))
        .contains("Erased 1 chunks", deleted + " was deleted");
    assertThat(viewers()).containsExactlyInAnyOrder("ann", "bob");
    assertThat(save(chunk("ann", 1)).join()).isEqualTo(UploadResult.REFUSED);
  }

  @Test
  void aStoreThatMayHaveLostChunksCountsNone() throws Exception {
    rig.stores().forEach(rig::kill);
    Folders.delete(rig.cluster().dataFolder("traces1"));
    Process store = launch("traces1");
    try (OperatorClient operator = new OperatorClient(rig.cluster(), Duration.ofSeconds(20))) {
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .until(
              () -> Json.read(call("traces1", "GET", TraceServer.LINEAGE_PATH), Long.class) == 0);
      byte[] ann = Json.write(new DeleteRequest("ann", null));
      assertThatThrownBy(() -> operator.call("traces1", "POST", TraceServer.COUNT_PATH, ann))
          .hasMessageContaining("not yet caught up");
      assertThatThrownBy(() -> call("traces1", "GET", TraceServer.SHOW_LIST_PATH))
          .hasMessageContaining("not yet caught up");
    } finally {
      store.destroyForcibly().onExit().join();
    }
  }

  private Process launch(String node) throws IOException {
    return new ProcessBuilder(
            NodeLauncher.command(
                rig.cluster(), rig.clusterFile(), node, System.getProperty("java.class.path")))
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve(node + ".log").toFile())
        .start();
  }

  private void loseEveryDisk() throws Exception {
    for (String store : rig.stores()) {
      rig.kill(store);
      Folders.delete(rig.cluster().dataFolder(store));
    }
    rig.start(rig.stores());
  }

  @Test
  void aShowsDeleteThatReachedOneStoreErasesNothingLater() throws Exception {
    save(chunk("ann", 0)).join();
    String path = TraceServer.SHOWS_PATH + SHOW + "/before/9000000";
    List.of("traces2", "traces3").forEach(rig::kill);
    assertThatThrownBy(() -> call("traces1", "DELETE", path))
        .hasMessageContaining("nothing was deleted");
    rig.kill("traces1");
    rig.start(rig.stores());
    assertThat(save(chunk("bob", 0)).join()).isEqualTo(UploadResult.SAVED);
    assertThat(viewers()).containsExactly("ann", "bob");
    assertThat(Json.read(call("traces1", "DELETE", path), DeleteAnswer.class).chunks())
        .isEqualTo(2);
    assertThat(save(chunk("cyd", 0)).join()).isEqualTo(UploadResult.SAVED);
    for (String store : rig.stores()) {
      assertThat(Json.read(call(store, "DELETE", path), DeleteAnswer.class).chunks())
          .as("a repeat counts no later chunk")
          .isZero();
    }
    assertThat(viewers()).containsExactly("cyd");
    assertThat(deleteOverHttp(SHOW)).isEqualTo(9_000_001);
  }

  /** As the manual says. Returns the generation. */
  private int deleteOverHttp(Digest show) throws IOException {
    String path = TraceServer.SHOWS_PATH + show;
    int next = Json.read(call("traces1", "GET", path), ShowTraces.class).generation() + 1;
    for (String store : List.of("traces1", "traces2")) {
      call(store, "DELETE", path + "/before/" + next);
    }
    return next;
  }

  private byte[] call(String store, String method, String path) throws IOException {
    try (OperatorClient client = new OperatorClient(rig.cluster(), Duration.ofSeconds(20))) {
      return client.call(store, method, path, new byte[0]);
    }
  }

  @Test
  void aKilledStoreLeavesNoCopyOfItsEngineBehind() throws Exception {
    List<Path> unpacked =
        Files.readAllLines(Path.of("/proc/" + rig.process("traces1").pid() + "/maps")).stream()
            .filter(line -> line.contains("librocksdbjni"))
            .map(line -> Path.of(line.substring(line.indexOf('/')).replace(" (deleted)", "")))
            .toList();

    rig.kill("traces1");

    assertThat(unpacked).isNotEmpty().allMatch(library -> Files.notExists(library.getParent()));
  }

  private List<String> viewers() throws IOException {
    List<String> viewers = new ArrayList<>();
    try (TraceClient client = new TraceClient(rig.cluster())) {
      MergedRead read = client.readAll();
      for (Chunk chunk; (chunk = read.next()) != null; ) {
        viewers.add(chunk.viewer());
      }
      assertThat(read.gaps()).isEmpty();
    }
    return viewers;
  }

  private static Chunk in(Digest show, String viewer) {
    return new Chunk(show, viewer, chunk("", 0).bytes());
  }

  /** As a player does it. */
  private CompletableFuture<UploadResult> save(Chunk chunk) {
    return rig.upload(chunk)
        .thenCompose(
            result ->
                result == UploadResult.RETRY
                    ? save(chunk)
                    : CompletableFuture.completedFuture(result));
  }

  private String said(String... args) {
    output.getBuffer().setLength(0);
    assertThat(lumen(args)).as("%s", errors).isEqualTo(ExitStatus.OK);
    return output.toString();
  }

  private int lumen(String... args) {
    return Lumen.commandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(args);
  }

  private int statusWithoutCredential(String method, String path) throws Exception {
    Keys keys = new Keys(rig.cluster().settings().keys());
    URI uri = URI.create("https://" + rig.cluster().member("traces1").address() + path);
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(Tls.jdkClient(keys))
            .build()) {
      var request = HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody());
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private static Chunk chunk(String viewer, int number) {
    var samples =
        IntStream.range(0, 100)
            .mapToObj(i -> new TraceChunk.Sample(number * 5_000 + i * 50, new Pose(-0.25, 10)))
            .toList();
    return new Chunk(SHOW, viewer, new TraceChunk(7, number, samples).encode());
  }
}
