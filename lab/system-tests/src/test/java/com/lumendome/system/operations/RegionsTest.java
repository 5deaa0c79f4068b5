package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.routing.NodeRegions;
import com.lumendome.system.cluster.InProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where {@code init} puts the nodes, and what {@code validate} says of their places. */
class RegionsTest {
  @TempDir Path folder;

  @Test
  void initSpreadsEveryGroupOverThreeRegions() throws IOException {
    Path file = init("--regions=north,south,null", "--sites=6");
    ClusterFile cluster = ClusterFile.read(file);

    assertThat(List.of("s1", "s2", "s3", "s4", "s5", "s6"))
        .map(NodeRegions.of(cluster)::get)
        .containsExactly("north", "north", "south", "south", "null", "null");
    assertThat(warnings(file)).isEmpty();
    cluster.write(file);
    assertThat(NodeRegions.of(ClusterFile.read(file))).isEqualTo(NodeRegions.of(cluster));
  }

  @Test
  void twoRegionsLeaveAMajorityOfEachGroupInOne() {
    assertThat(warnings(init("--regions=north,south")))
        .satisfiesExactly(
            it -> assertThat(it).contains("region north would take registrar1, registrar3", "sold"),
            it -> assertThat(it).contains("region south would take traces1, traces3"));
  }

  @Test
  void aClusterOnOneMachineGetsNoWarning() {
    assertThat(warnings(init())).isEmpty();
  }

  @Test
  void aNodeThatStatesNoRegionHasThatOfItsHost() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    Files.writeString(
        file,
        """
        origins:
          - {id: o1, address: "a.example.net:1"}
          - {id: o2, address: "d.example.net:1", region: north}
        registrar_groups:
          - members:
              - {id: r1, address: "a.example.net:2"}
              - {id: r2, address: "b.example.net:2"}
              - {id: r3, address: "c.example.net:2"}
          - members:
              - {id: r4, address: "b.example.net:3"}
              - {id: r5, address: "B.example.net:4"}
              - {id: r6, address: "c.example.net:3"}
        trace_groups:
          - members:
              - {id: t1, address: "a.example.net:5"}
              - {id: t2, address: "b.example.net:5"}
              - {id: t3, address: "c.example.net:5"}
        sites:
          - {id: s1, address: "a.example.net:6", viewer_address: "a.example.net:7", link_mbps: 100, region: north}
          - {id: s2, address: "b.example.net:6", viewer_address: "b.example.net:7", link_mbps: 100, region: south}
        """);
    InProcess.lumen(file, 0, "keys issue");

    assertThat(NodeRegions.of(ClusterFile.read(file)))
        .containsEntry("r1", "north")
        .containsEntry("r3", "around c.example.net");
    assertThat(warnings(file))
        .satisfiesExactly(
            it ->
                assertThat(it).contains("host b.example.net would take r4, r5", "one viewer in 2"),
            it -> assertThat(it).contains("region south would take r4, r5"),
            it -> assertThat(it).contains("region north would take o1, o2", "every origin"));
  }

  @Test
  void initRefusesABadListOfRegionsAndWritesNothing() {
    assertThat(InProcess.lumen(folder, 2, "init", "--regions=a,a")).contains("twice");
    assertThat(InProcess.lumen(folder, 2, "init", "--regions=a b")).contains("letters");
    assertThat(folder).isEmptyDirectory();
  }

  private Path init(String... options) {
    InProcess.lumen(folder, 0, "init", options);
    return folder.resolve("cluster.yaml");
  }

  private static List<String> warnings(Path file) {
    return InProcess.lumen(file, 0, "validate")
        .lines()
        .filter(it -> it.startsWith("WARNING"))
        .toList();
  }
}
