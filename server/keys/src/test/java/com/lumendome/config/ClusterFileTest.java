package com.lumendome.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.keys.LocalCluster;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  private static final String CLEAN =
      """
      security: tls
      origins:
        - {id: o1, address: "10.0.0.1:7100"}
      registrar_groups:
        - members: [{id: r1, address: "r1:1"}, {id: r2, address: "r2:1"}, {id: r3, address: "r3:1"}]
      trace_groups:
        - members: [{id: t1, address: "t1:1"}, {id: t2, address: "t2:1"}, {id: t3, address: "t3:1"}]
      sites:
        - id: no
          address: "[::1]:7200"
          viewer_address: oslo.example.net:443
          viewer_listen: 0.0.0.0:8443
          link_mbps: 2500.5
          capacity: 400
          neighbors: [010]
        - id: 010
          address: 10.0.0.9:7200
          viewer_address: 10.0.0.9:443
          link_mbps: 10000
          data: ../cache
      """;

  private static final String WITH_EDGES =
      CLEAN.replace("neighbors: [010]", "neighbors: [big]")
          + """
            - id: big
              link_mbps: 40000
              cache_disk_mb: 7
              neighbors: [no]
              edges:
                - {id: big-1, address: "b1:1", viewer_address: "b1:443"}
                - {id: big-2, address: "b2:1", viewer_address: "b2:443", cache_disk_mb: 9}
          """;

  @TempDir Path folder;

  @Test
  void readsWhatItSaysAndDefaultsTheRest() throws IOException {
    ClusterFile cluster = read(CLEAN);
    assertThat(cluster.settings()).isEqualTo(Settings.defaults(folder));
    assertThat(cluster.registrarIds()).containsExactly(List.of("r1", "r2", "r3"));
    assertThat(cluster.site("no"))
        .isEqualTo(
            new SiteSpec(
                new Member("no", Role.EDGE, new Address("::1", 7200)),
                new Address("oslo.example.net", 443),
                new Address("0.0.0.0", 8443),
                2500.5,
                false,
                OptionalInt.of(400),
                OptionalInt.empty(),
                List.of("010"),
                SitePlace.UNSTATED,
                2_048,
                20_000,
                List.of()));
    assertThat(cluster.dataFolder("010")).isEqualTo(folder.resolveSibling("cache"));
    assertThat(cluster.dataFolder("t1")).isEqualTo(folder.resolve("data/t1"));
    assertThat(cluster.dataFolder("o1")).isEqualTo(folder.resolve("shows"));
  }

  @Test
  void theEdgesOfASiteHaveItsLinkAndAreEachOthersFirstNeighbors() throws IOException {
    ClusterFile cluster = read(WITH_EDGES);
    assertThat(cluster.edgesCalled("big"))
        .extracting(SiteSpec::id, SiteSpec::linkMbps, SiteSpec::cacheDiskMb, SiteSpec::neighbors)
        .containsExactly(
            tuple("big-1", 40_000.0, 7, List.of("big-2", "no")),
            tuple("big-2", 40_000.0, 9, List.of("big-1", "no")));
    assertThat(cluster.edgesCalled("big-2")).containsExactly(cluster.site("big-2"));
    assertThat(cluster.site("no").neighbors()).containsExactly("big-1", "big-2");
    assertThat(cluster.wholeSites()).extracting(SiteSpec::id).containsExactly("no", "010", "big");

    Path copy = folder.resolve("copy.yaml");
    cluster.write(copy);
    assertThat(ClusterFile.read(copy)).isEqualTo(cluster);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          cache_disk_mb: 7 | address: "b:1"     | unknown key 'address'
          cache_disk_mb: 9 | link_mbps: 9       | unknown key 'link_mbps'
          id: big-2        | id: big-1          | two nodes have the id 'big-1'
          id: o1           | id: big            | a node or another site has the id 'big'
          neighbors: [big] | neighbors: [big-1] | neighbor 'big-1' is not a site
          """)
  void aMistakeInASitesEdgesIsRefused(String good, String bad, String cause) {
    assertThatThrownBy(() -> read(WITH_EDGES.replace(good, bad))).hasMessageContaining(cause);
  }

  @Test
  void aWrittenFileReadsBackTheSame() throws IOException {
    ClusterFile cluster = read(CLEAN + "byte_scale: 0.00001\ncrowd_map_viewers: 'old: '\n");
    Path copy = folder.resolve("elsewhere/copy.yaml");
    cluster.write(copy);
    assertThat(ClusterFile.read(copy)).isEqualTo(cluster);
  }

  @Test
  void theStarterFileDescribesItsCluster() throws IOException {
    ClusterFile cluster = LocalCluster.of(Settings.defaults(folder).withByteScale(0.01), 3, 7100);
    assertThat(read(StarterFile.text(cluster))).isEqualTo(cluster);
  }

  @Test
  void aFileAsEditorsSaveItIsTheSame() throws IOException {
    ClusterFile clean = read(CLEAN);
    assertThat(read("\uFEFF" + CLEAN.replace("\n", "  \r\n\r\n"))).isEqualTo(clean);
    assertThat(read("---\n" + CLEAN.replace("tls", "TLS") + "lease_ms:\n")).isEqualTo(clean);
    assertThat(ClusterFile.read(Files.writeString(file(), CLEAN, UTF_16))).isEqualTo(clean);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          link_mbps: 2500.5 | link_mpbs: 2500      | :13: unknown key 'link_mpbs'
          link_mbps: 2500.5 | link_mbps: 2,500     | :13: link_mbps must be a number
          link_mbps: 2500.5 | link_mbps: .nan      | :13: link_mbps must be a number
          link_mbps: 2500.5 | link_mbps: 0         | :13: link_mbps must be from 0.001
          link_mbps: 2500.5 | link_mbps:           | :9: 'link_mbps' is missing
          capacity: 400     | capacity: 1.5        | :14: capacity must be a whole number
          capacity: 400     | link_mbps: 1         | :14: 'link_mbps' is given twice
          [010]             | [s9]                 | :15: neighbor 's9' is not a site
          [010]             | [no]                 | :15: neighbor 'no' is the site itself
          [010]             | 010                  | :15: neighbors must be a list
          id: r2            | id: o1               | :5: two nodes have the id 'o1'
          id: r2            | id: ../r2            | :5: id is '../r2': an id is
          r2:1              | r1:1                 | :5: r1:1 is already an address of r1
          r2:1              | r2                   | :5: address is 'r2': an address is host:port
          r2:1              | r2:70000             | :5: address is 'r2:70000': a port is
          r2:1              | 0.0.0.0:1            | :5: nobody can connect to 0.0.0.0:1
          r2:1              | [0::0]:1             | :5: nobody can connect to [0::0]:1
          r2:1              | r2.net.:1            | :5: address is 'r2.net.:1': write r2.net. without the dot
          r2:1              | R1:1                 | :5: R1:1 is already an address of r1
          r2:1              | 10.0.0.256:1         | :5: address is '10.0.0.256:1': 10.0.0.256 is neither
          r2:1              | [1:::2]:1            | :5: address is '[1:::2]:1': 1:::2 is neither
          `{id: t1, address: "t1:1"}, ` | ``       | :7: a group has 3 members, not 2
          security: tls     | security: plain      | :3: 10.0.0.1:7100 is not on loopback
          security: tls     | security: off        | :1: security must be one of tls, plain, insecure
          security: tls     | lease_ms: 1201       | :1: lease_ms must be from 200 to 1200
          capacity: 400     | capacity: 4: 0       | :14: not valid YAML
          """)
  void aMistakeIsRefusedWithItsLineAndCause(String right, String wrong, String message) {
    assertThatThrownBy(() -> read(CLEAN.replace(right, wrong)))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(file() + message);
  }

  @Test
  void aFileThatCannotBeReadSaysWhy() {
    assertThatThrownBy(() -> ClusterFile.read(file())).hasMessage(file() + ": no such file");
    assertThatThrownBy(() -> read("# nothing\n")).hasMessage(file() + ": the file is empty");
    assertThatThrownBy(
            () -> ClusterFile.read(Files.writeString(file(), "# Malmö\n" + CLEAN, ISO_8859_1)))
        .hasMessageEndingWith("save it as UTF-8");
    assertThatThrownBy(() -> read(CLEAN.replace("capacity: ", "capacity:\u00A0")))
        .hasMessageContaining(":14: a no-break space");
    assertThatThrownBy(() -> read("#".repeat(3_000_001))).hasMessageContaining("larger than");
    assertThatThrownBy(() -> read("sites: " + "[".repeat(100_000)))
        .isInstanceOf(BadInputException.class);
  }

  private ClusterFile read(String text) throws IOException {
    return ClusterFile.read(Files.writeString(file(), text));
  }

  private Path file() {
    return folder.resolve("cluster.yaml");
  }
}
