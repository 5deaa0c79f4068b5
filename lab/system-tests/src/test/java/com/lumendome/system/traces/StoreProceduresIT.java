package com.lumendome.system.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.NodeLauncher;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LogMajority;
import com.lumendome.system.cluster.Procedure;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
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
  private LogMajority log;

  @AfterEach
  void stopAll() {
    List.copyOf(processes.keySet()).forEach(this::stop);
    log.close();
  }

  @BeforeEach
  void init() throws IOException {
    file = folder.resolve("cluster.yaml");
    firstPort = LocalCluster.freePorts(LocalCluster.ports(1) + 8);
    usual = LocalCluster.of(Settings.defaults(folder), 1, firstPort + 8);
    edit(List.of(List.of(store(1), store(2), store(3))));
    lumen(0, "keys issue");
    log = new LogMajority(file);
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
      move.run("map apply");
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
      replace.run(3, "map apply");
      start("traces4");
      assertThat(replace.run("restart")).contains("traces1 is ready", "traces2 is ready");
    }
    awaitReady("traces4");
    assertThat(save("traces4", "replaced")).isOne();

    List<Member> added = List.of(store(5), store(6), store(7));
    try (Procedure add = new Procedure("Add a group", folder, Map.of())) {
      edit(List.of(old, sealed(added)));
      add.run("keys issue");
      add.run("map apply");
      start("traces5", "traces6", "traces7");
      awaitReady("traces5", "traces6", "traces7");
      edit(List.of(old, added));
      add.run("map apply");
    }
    assertThat(save("traces5", "added")).isOne();

    ClusterFile before = ClusterFile.read(file);
    edit(List.of(added));
    assertThat(lumen(2, "map apply")).contains("sealed: true");
    try (Procedure remove =
        new Procedure("Remove a group", folder, Map.of("DIR", folder + "/backup"))) {
      edit(List.of(sealed(old), added));
      remove.run("map apply");
      assertThatThrownBy(() -> save("traces2", "late")).isInstanceOf(HttpError.class);
      remove.run("traces backup");
      old.forEach(member -> stop(member.id()));
      edit(List.of(added));
      remove.run("map apply");
      remove.run("traces restore");
      for (Member member : old) {
        Folders.delete(before.dataFolder(member.id()));
      }
    }

    assertThat(lumen(0, "traces export", "--out", folder + "/out")).contains("(4 chunks)");
    assertThat(save("traces6", "gone")).isZero();
    edit(List.of(sealed(added)));
    assertThat(lumen(2, "map apply")).contains("must stay open");
  }

  private static List<Member> sealed(List<Member> group) {
    return group.stream().map(Member::asSealed).toList();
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
