package com.lumendome.cli;

import static com.lumendome.cli.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.Node;
import com.lumendome.node.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokeFirstTest {
  @Test
  void aRevocationIsCommittedBeforeAnyOriginIsAsked(@TempDir Path folder) throws IOException {
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 1)) {
      club.start("registrar1", "registrar2", "origin1");
      soon(() -> club.lumen(0, "revoke", "--viewer=bob"));

      // It knows nothing of tickets, so every question about them fails.
      try (Node bare = new Node(club.file(), "origin2", Role.ORIGIN)) {
        bare.start();
        assertThat(club.lumen(3, "revoke", "--viewer=ann"))
            .contains("not confirmed by origin2", "the change is committed");
      }
    }
  }
}
