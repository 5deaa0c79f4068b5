package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.system.cluster.InProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three sites of 10 Gbps, two of them in the north, behind origins that send 2 Gbps in all. */
class PlanTest {
  @TempDir Path folder;

  @BeforeEach
  void write() throws IOException {
    Files.writeString(
        folder.resolve("cluster.yaml"),
        """
        origins:
          - {id: o1, address: "127.0.0.1:7100", link_mbps: 1000}
          - {id: o2, address: "127.0.0.1:7101", link_mbps: 1000}
        registrar_groups:
          - members: [{id: r1, address: "127.0.0.1:7102"}, {id: r2, address: "127.0.0.1:7103"}, {id: r3, address: "127.0.0.1:7104"}]
        trace_groups:
          - members: [{id: t1, address: "127.0.0.1:7105"}, {id: t2, address: "127.0.0.1:7106"}, {id: t3, address: "127.0.0.1:7107"}]
        sites:
          - {id: oslo, address: "127.0.0.1:7108", viewer_address: "127.0.0.1:7109", link_mbps: 10000, region: north}
          - {id: riga, address: "127.0.0.1:7110", viewer_address: "127.0.0.1:7111", link_mbps: 10000, region: north}
          - {id: rome, address: "127.0.0.1:7112", viewer_address: "127.0.0.1:7113", link_mbps: 10000, region: south}
        """);
  }

  @Test
  void aPremiereThatFitsGetsItsFigures() {
    assertThat(plan(0, "--minutes=15", "--viewers=4800"))
        .contains(
            "have 6,000 places",
            "need 24,000 Mbps, and the sites have 30,000",
            "need 3 of four cores",
            "without the site rome, 4,800 fit",
            "Without the region north, 2,400 fit",
            "which is 16.1 GB",
            "for the origins' links",
            "The premiere fits.");
  }

  @Test
  void eachShortfallIsNamed() {
    assertThat(plan(3, "--minutes=15", "--viewers=4801")).contains("without rome", "only 4,800");
    assertThat(plan(3, "--minutes=15", "--viewers=6001")).contains("only 6,000 viewers");
    assertThat(plan(3, "--minutes=120", "--viewers=1")).contains("3 of the edges", "cache_disk_mb");
    assertThat(plan(2, "--viewers=1")).contains("either a show or --minutes");
    assertThat(plan(2, "--minutes=0", "--viewers=1")).contains("1 to 1440");
  }

  private String plan(int status, String... options) {
    return InProcess.lumen(folder.resolve("cluster.yaml"), status, "plan", options);
  }
}
