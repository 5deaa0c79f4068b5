package com.lumendome.tickets.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.access.RevocationTable;
import com.lumendome.state.catalogue.ShowCatalogue;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldAccessMergeTest {
  /** As version 0.5.0 wrote it, with its checksum. */
  private static final String RELEASED =
      """
      {"viewers":{"%s":1000},"shows":{"%s":{"serial":2,"unpublished":true,"title":"é"}},\
      "keys":{"1-0123abcd":{"pass_secret":"%s","last_expiry_s":4}},"partial":true,\
      "checksum":"182aa004bb8352d66e2fe6578afd7d9fe9bb1a4b3165deb9b5ee12e1f5221ad9"}"""
          .formatted(RevocationKey.of("ann"), Digest.ZERO, "02".repeat(32));

  @TempDir Path folder;
  private final MemoryLog log = new MemoryLog();
  private Path file;
  private String ourKey;

  @BeforeEach
  void makeCluster() throws IOException {
    file = folder.resolve("cluster.yaml");
    Keys keys = new Keys(LocalCluster.create(file, 2).settings().keys());
    ourKey = new TicketIssuer(keys, InstantSource.system()).keyId();
  }

  @Test
  void aFileIsRenamedOnlyOnceTheLogHasAllOfIt() throws IOException {
    Path old = write("data/origin1/access.json", RELEASED.getBytes(UTF_8));
    log.setReachable(false);
    assertThatThrownBy(() -> merge("origin1")).isInstanceOf(LogUnavailableException.class);
    assertThat(old).exists();

    log.setReachable(true);
    merge("origin1");

    assertThat(serialOf("ann")).isEqualTo(1_000);
    assertThat(state().use("1-0123abcd")).isEqualTo(new KeyUse("02".repeat(32), 4));
    assertThat(log.part(ShowCatalogue.KIND).listing(Digest.ZERO.toString()).unpublished()).isTrue();
    assertThat(old).doesNotExist();
  }

  @Test
  void noFlippedBitChangesWhatIsMerged() {
    byte[] whole = RELEASED.getBytes(UTF_8);
    OldAccessFile right = OldAccessFile.parse(whole);
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      OldAccessFile read;
      try {
        read = OldAccessFile.parse(damaged);
      } catch (BadInputException refused) {
        continue;
      }
      assertThat(read.accessChanges()).as("bit %d", bit).isEqualTo(right.accessChanges());
      assertThat(read.catalogueChanges()).as("bit %d", bit).isEqualTo(right.catalogueChanges());
    }
  }

  @Test
  void theHighestSerialOfAnyNodeCountsWhereverItsFileLies() throws IOException {
    Files.writeString(
        file, Files.readString(file).replace("id: registrar1", "id: registrar1, data: volume"));
    write("volume/registrar1-access.json", fileOf(ourKey, Map.of("ann", 7L, "bob", 1L)));
    write("data/s1/access.json", fileOf(ourKey, Map.of("ann", 5L, "bob", 2L)));

    merge("registrar1");
    merge("s1");

    assertThat(List.of(serialOf("ann"), serialOf("bob"))).containsExactly(7L, 2L);
  }

  @Test
  void allOfTheMostThatAFileCouldHoldAreMerged() throws IOException {
    Map<String, Long> revoked = new HashMap<>();
    IntStream.range(0, 100_000).forEach(n -> revoked.put("v" + n, 1L));
    write("data/s1/access.json", fileOf(ourKey, revoked));

    merge("s1");

    assertThat(state().revocations()).isEqualTo(100_000);
  }

  @Test
  void anotherClustersFileIsLeftOutAndTheNodeSaysSo() throws IOException {
    write("data/origin1/access.json", fileOf(ourKey, Map.of()));
    merge("origin1");
    for (String node : List.of("s1", "origin2", "registrar1")) {
      write("data/" + node + "/access.json", fileOf("1-0123abcd", Map.of("ann", 7L)));

      assertThat(merge(node)).as("failing parts").isOne();
    }
    assertThat(state().revocations()).isZero();
  }

  @Test
  void aClusterWhoseKeysWereMadeAnewKeepsItsFilesInAnyOrder() throws IOException {
    write("data/s1/access.json", fileOf("1-0123abcd", Map.of("ann", 7L)));
    write("data/registrar1/access.json", fileOf("1-0123abcd", Map.of("bob", 7L)));

    for (String node : List.of("s1", "registrar1", "s1")) {
      merge(node);
    }

    assertThat(state().revocations()).isEqualTo(2);
  }

  @Test
  void sitesThatHaveRunAndTheStartsOfOriginsAreKept() throws IOException {
    Map<String, KeyUse> numbers = new HashMap<>();
    Map.of(
            "site-used/s8",
            1,
            "site-used/s9",
            1,
            "site-erased/s9",
            1,
            "run-start/r/a",
            -100,
            "run-start/r/b",
            -200,
            "run-start/r/c",
            -300)
        .forEach((name, number) -> numbers.put(name, new KeyUse("", number)));
    write(
        "data/s1/access.json",
        Json.write(new OldAccessFile(Map.of(), Map.of(), numbers, null, null)));

    merge("s1");

    assertThat(state().usedSites()).containsExactly("s8");
    Ticket.OldSale sale = new Ticket.OldSale("r", 9_000, 5);
    Ticket dated =
        new Ticket("v", Digest.ZERO, "", "", Ticket.OPEN, Instant.EPOCH, 0, 0, false, "", sale);
    assertThat(state().serialOf(dated, log.clusterId())).isEqualTo(205);
  }

  private static byte[] fileOf(String keyId, Map<String, Long> revoked) {
    Map<String, Long> viewers = new HashMap<>();
    revoked.forEach((viewer, serial) -> viewers.put(RevocationKey.of(viewer), serial));
    Map<String, KeyUse> keys = Map.of(keyId, new KeyUse("0".repeat(64), 9));
    return Json.write(new OldAccessFile(viewers, Map.of(), keys, null, null));
  }

  private Path write(String name, byte[] content) throws IOException {
    AtomicFiles.write(folder.resolve(name), content);
    return folder.resolve(name);
  }

  /** Returns how many of the node's parts fail. */
  private double merge(String id) {
    try (Node node = new Node(file, id, ClusterFile.read(file).member(id).role())) {
      new OldAccessMerge(node, log).attempt();
      return node.metrics().find("lumen.part.failing").gauges().stream()
          .mapToDouble(Gauge::value)
          .sum();
    }
  }

  private AccessState state() {
    return log.part(AccessState.KIND);
  }

  private long serialOf(String viewer) {
    return state().revocationSerial(List.of(RevocationTable.digest(RevocationKey.of(viewer))));
  }
}
