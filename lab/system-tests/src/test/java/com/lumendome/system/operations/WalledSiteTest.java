package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.system.cluster.MapText;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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

  /** Beyond loopback, a firewall can refuse the operator on both ports and let viewers in. */
  @Test
  void refusalsFromBeyondLoopbackAreNotTakenForAStoppedSite(@TempDir Path folder)
      throws IOException {
    Optional<InetAddress> own =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
            .findFirst();
    assumeTrue(own.isPresent(), "this machine has only loopback");
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 2)) {
      ClusterFile layout = club.cluster();
      SiteSpec far = layout.site("s2");
      MapText.setSites(
          club.file(),
          layout,
          "{id: s2, address: '%1$s:%2$d', viewer_address: '%1$s:%3$d', link_mbps: 8000}"
              .formatted(
                  own.get().getHostAddress(),
                  far.member().address().port(),
                  far.viewerAddress().port()));
      club.start("registrar1", "registrar2");
      soon(() -> club.lumen(0, "map apply"));
      MapText.setSites(club.file(), layout, "{<s1>, link_mbps: 8000}");

      assertThat(club.lumen(2, "map apply")).contains("--stopped").endsWith("s2");
      club.lumen(0, "map apply", "--stopped=s2");
    }
  }
}
