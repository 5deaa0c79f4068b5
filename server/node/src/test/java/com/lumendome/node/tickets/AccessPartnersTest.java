package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AccessPartnersTest {
  @Test
  void anOriginAsksTheSiteThatAnsweredLastInEveryRoundAndAtMostOneOther() {
    ClusterFile cluster = LocalCluster.of(Settings.defaults(Path.of("/")), 120, 7_100);

    for (int round = 1; round <= 20; round++) {
      assertThat(AccessPartners.of(cluster, cluster.member("origin1"), round, "s7"))
          .filteredOn(id -> id.startsWith("s"))
          .contains("s7")
          .hasSizeLessThanOrEqualTo(2);
    }
  }
}
