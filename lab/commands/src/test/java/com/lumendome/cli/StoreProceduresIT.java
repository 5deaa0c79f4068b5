package com.lumendome.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.Settings;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The manual's steps for changing trace groups, one after another, on stores with TLS. */
@Timeout(400)
class StoreProceduresIT {
  private static final Duration WAIT = Duration.ofSeconds(90);

  @TempDir Path folder;
  private final Map<String, Process> processes = new HashMap<>();
  private ClusterFile usual;
  private Path file;
  private int firstPort;

  @AfterEach
  void stopAll() {
    List.copyOf(processes.keySet()).forEach(this::stop);
  }

  @BeforeEach
  void init() throws IOException {
    file = folder.resolve("cluster.yaml");
    firstPort = LocalCluster.freePorts(LocalCluster.ports(1) + 8);
    usual = LocalCluster.of(Settings.defaults(folder), 1, firstPort + 8);
    edit(List.of(List.of(store(1), store(2), store(3))));
    lumen(0, "keys issue");
  }

  @Test
  void storesAreMovedReplacedAddedAndRemovedAndNothingIsLost() throws IOException {
    start("traces1", "traces2", "traces3");
    awaitReady("traces1", "traces2", "traces3");
    assertThat(save("traces1", "first")).isOne();
    lumen(0, "traces delete", "--viewer", "gone");

    Member moved = new Member("traces1", Role.TRACES, new Address("127.0.0.2", firstPort));
    try (Procedure move = new Procedure("Move a store", folder, Map.of("ID", "traces1"))) {
      stop("traces1");
      edit(List.of(List.of(moved, store(2), store(3))));
      move.run("keys rotate-nodes");
      Folders.delete(ClusterFile.read(file).dataFolder("traces1"));
      start("traces1");
    }
    awaitReady("traces1");
    assertThat(save("traces1", "moved")).isOne();

    List<Member> old = List.of(moved, store(2), store(4));
    try (Procedure replace =
        new Procedure(
            "Replace a store with one of another id",
            folder,
            Map.of("PEER PEER", "traces1 traces2"))) {
      edit(List.of(old));
      replace.run("keys issue");
      stop("traces3");
      start("traces4");
      assertThat(replace.run("restart")).contains("traces1 is ready", "traces2 is ready");
    }
    awaitReady("traces4");
    assertThat(save("traces4", "replaced")).isOne();

    List<Member> added = List.of(store(5), store(6), store(7));
    edit(List.of(added));
    assertThat(lumen(2, "keys issue")).contains("Add a new group before");
    try (Procedure add = new Procedure("Add a group", folder, Map.of())) {
      edit(List.of(old, added));
      add.run("keys issue");
      lumen(0, "restart", "traces1", "traces2", "traces4");
      start("traces5", "traces6", "traces7");
    }
    awaitReady("traces5", "traces6", "traces7");
    assertThat(save("traces5", "added")).isOne();

    try (Procedure remove =
        new Procedure(
            "Remove a group",
            folder,
            Map.of("DIR", folder + "/backup", "ID,ID,ID", "traces1,traces2,traces4"))) {
      ClusterFile before = ClusterFile.read(Files.copy(file, folder.resolve("old.yaml")));
      edit(List.of(added));
      remove.run("traces backup");
      old.forEach(member -> stop(member.id()));
      lumen(0, "restart", "traces5", "traces6", "traces7");
      remove.run("traces forget", "--dead-sites", "s1");
      remove.run("traces restore");
      for (Member member : old) {
        Folders.delete(before.dataFolder(member.id()));
      }
    }
    lumen(0, "keys issue");

    assertThat(lumen(0, "traces export", "--out", folder + "/out")).contains("(4 chunks)");
    assertThat(save("traces6", "gone")).isZero();
  }

  @Test
  void aGroupThatIsForgottenWhileItRunsStopsSavingUntilItIsAddedAgain() throws IOException {
    List<Member> kept = List.of(store(1), store(2), store(3));
    List<List<Member>> both = List.of(kept, List.of(store(4), store(5), store(6)));
    String[] left = {"traces4", "traces5", "traces6"};
    edit(both);
    lumen(0, "keys issue");
    start("traces1", "traces2", "traces3");
    Path current = file;
    Path old = Files.copy(file, folder.resolve("old.yaml"));
    file = old;
    start(left);
    awaitReady(left);

    file = current;
    edit(List.of(kept));
    restartTogether("traces1", "traces2", "traces3");
    file = old;
    assertThat(save("traces4", "early")).as("it is not forgotten yet").isOne();
    file = current;
    lumen(0, "traces forget", "--group", "traces4,traces5,traces6", "--dead-sites", "s1");
    lumen(0, "traces delete", "--viewer", "gone");

    file = old;
    try (OperatorClient client = new OperatorClient(ClusterFile.read(old), WAIT)) {
      await().atMost(WAIT).until(() -> Stream.of(left).noneMatch(client::isReady));
      assertThatThrownBy(() -> client.call("traces1", "GET", "/v1/traces/forgotten", new byte[0]))
          .as("a caller with no store's certificate")
          .hasMessageContaining("only nodes of this cluster");
    }
    assertThatThrownBy(() -> save("traces4", "gone")).hasMessageContaining("forgotten");

    Stream.of(left).forEach(this::stop);
    file = current;
    edit(both);
    start(left);
    restartTogether("traces1", "traces2", "traces3");
    awaitReady(left);
    assertThat(save("traces4", "gone")).isZero();
    assertThat(save("traces4", "back")).isOne();
  }

  @Test
  void aGroupThatNeverRanGetsOtherIdsOnceItIsForgotten() throws IOException {
    edit(List.of(List.of(store(4), store(5), store(6))));
    assertThat(lumen(2, "keys issue")).contains("--group traces1,traces2,traces3");
    lumen(0, "traces forget", "--group", "traces1,traces2,traces3");
    assertThat(lumen(0, "keys issue")).contains("traces4");
  }

  @Test
  void aMachineWithoutNodesKeysDoesNotForgetAGroupWithoutAskingTheStores() throws IOException {
    edit(List.of(List.of(store(4), store(5), store(6))));
    Folders.delete(folder.resolve("keys/nodes"));
    assertThat(
            lumen(3, "traces forget", "--group", "traces1,traces2,traces3", "--dead-sites", "s1"))
        .contains("not every group has forgotten");
  }

  private Member store(int number) {
    return new Member("traces" + number, Role.TRACES, Address.loopback(firstPort + number));
  }

  private void edit(List<List<Member>> groups) throws IOException {
    new ClusterFile(
            usual.settings(), usual.origins(), usual.registrarGroups(), groups, usual.sites())
        .write(file);
  }

  /** As systemd does, it starts a store again that was told to restart. */
  private synchronized void start(String... stores) {
    for (String store : stores) {
      try {
        Process process =
            new ProcessBuilder(
                    NodeLauncher.command(
                        ClusterFile.read(file), file, store, System.getProperty("java.class.path")))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folder.resolve(store + ".log").toFile()))
                .start();
        processes.put(store, process);
        var _ =
            process.onExit().thenRunAsync(() -> ended(store, process), Thread::startVirtualThread);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private synchronized void ended(String store, Process process) {
    if (process.equals(processes.get(store)) && process.exitValue() == ExitStatus.OK) {
      start(store);
    }
  }

  private synchronized void stop(String store) {
    processes.remove(store).destroyForcibly().onExit().join();
  }

  private void restartTogether(String... stores) {
    Stream.of(stores).forEach(this::stop);
    start(stores);
    awaitReady(stores);
  }

  private void awaitReady(String... stores) {
    try (OperatorClient client =
        new OperatorClient(ClusterFile.read(file), Duration.ofSeconds(2))) {
      await().atMost(WAIT).until(() -> Stream.of(stores).allMatch(client::isReady));
    }
  }

  /** Returns how many chunks were saved: 1, or 0 if it was refused. */
  private int save(String store, String viewer) throws IOException {
    byte[] chunk = new TraceChunk(7, 0, List.of(new TraceChunk.Sample(0, new Pose(0, 0)))).encode();
    byte[] entry = new Entry.Chunk(Digest.of(new byte[1]), viewer, chunk).encode();
    try (OperatorClient client = new OperatorClient(ClusterFile.read(file), WAIT)) {
      return Integer.parseInt(
          new String(client.call(store, "POST", TraceServer.RESTORE_PATH, entry), UTF_8).strip());
    }
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
