package com.lumendome.cli;

import static com.lumendome.cli.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.config.ClusterFile;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalledSiteTest {
  @Test
  void aSiteWhoseClusterPortRefusesIsNotRemovedWhileItTakesViewers(@TempDir Path folder)
      throws IOException {
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 2)) {
      ClusterFile layout = club.cluster();
      club.start("registrar1", "registrar2", "origin1");
      soon(() -> club.lumen(0, "map apply"));
      Path edited = Files.copy(club.file(), folder.resolve("edited.yaml"));
      MapText.setSites(edited, layout, "{<s1>, link_mbps: 8000}");

      try (ServerSocket viewers = new ServerSocket()) {
        viewers.bind(layout.site("s2").viewerAddress().resolve());
        assertThat(InProcess.lumen(edited, 2, "map apply")).contains("--stopped", "s2");
      }
      InProcess.lumen(edited, 0, "map apply");
    }
  }
}
