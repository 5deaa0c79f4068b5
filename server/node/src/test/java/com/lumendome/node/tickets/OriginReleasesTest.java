package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.ControlServer;
import com.lumendome.node.control.history.LogFile;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two ways in which nodes learn that an origin has gone back to release 0.6.0. */
class OriginReleasesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final List<Node> nodes = new ArrayList<>();
  private TestCluster cluster;
  private ControlLog member;

  /** Of a ticket that origin1 sells once it is back. */
  private long serial;

  @BeforeEach
  void upgradeAnOriginAndStopIt(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    for (String id : List.of("registrar1", "registrar2")) {
      Node node = node(id);
      member = ControlServer.holdIfInFirstGroup(node).orElseThrow();
      node.start();
    }
    start("origin1");
    await().atMost(PATIENCE).until(() -> OriginReleases.wasUpgraded(state(), "origin1"));
    long index = member.read().join();
    await()
        .atMost(PATIENCE)
        .until(() -> new LogFile(originsCopy(), "", "").load().history().last().index() >= index);
    nodes.removeLast().close();
    serial = AccessState.serialAt(index);
    assertThat(saleIsBelieved()).isFalse();
  }

  @AfterEach
  void stopAll() {
    nodes.forEach(Node::close);
  }

  @Test
  void aSiteNoticesItWhenItAsksForTheTime() throws IOException {
    Node old = node("origin1");
    old.routes()
        .get(ClockExchange.PATH, Access.NODE, _ -> Response.json(Map.of("clocks", Map.of())));
    old.start();
    start("s1");

    await().atMost(PATIENCE).until(this::saleIsBelieved);
  }

  @Test
  void theOriginFindsItInItsFolderAtItsNextUpgrade() throws IOException {
    byte[] oldTerm = {3, 0, 0, 0, 0};
    CRC32C crc = new CRC32C();
    crc.update(oldTerm);
    Files.write(
        LogFile.fileIn(originsCopy()),
        ByteBuffer.allocate(13).putInt(5).putInt((int) crc.getValue()).put(oldTerm).array(),
        StandardOpenOption.APPEND);
    start("origin1");

    await().atMost(PATIENCE).until(this::saleIsBelieved);
  }

  private boolean saleIsBelieved() {
    long heardUpTo = AccessState.serialAt(member.index());
    return OriginReleases.precedingSerial(state(), "origin1", serial, heardUpTo) == serial;
  }

  private AccessState state() {
    return member.part(AccessState.KIND);
  }

  private void start(String id) throws IOException {
    Node node = node(id);
    NodeAccess.install(node);
    node.start();
  }

  private Node node(String id) {
    nodes.add(new Node(cluster.path, id, cluster.file.member(id).role()));
    return nodes.getLast();
  }

  private Path originsCopy() {
    return cluster.file.settings().data().resolve("origin1/control");
  }
}
