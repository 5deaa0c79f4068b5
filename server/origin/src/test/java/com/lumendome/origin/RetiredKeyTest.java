package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.keys.Keys;
import com.lumendome.keys.TicketKeys;
import com.lumendome.node.Node;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.state.access.AccessChange;
import com.lumendome.tickets.NodeAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetiredKeyTest {
  @Test
  void anOriginWithOldKeysSellsUntilItsKeyIsRetiredInTheLog(@TempDir Path folder)
      throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      OriginRig.publish(rig.shows, "encore", 1);
      Path keys = rig.cluster.settings().keys();
      FileUtils.copyDirectory(keys.toFile(), folder.resolve("restored/keys").toFile());
      Path file = Files.copy(rig.file, folder.resolve("restored/cluster.yaml"));
      try (Node restored = new Node(file, "origin2", Role.ORIGIN)) {
        OriginServer.install(
            restored, new FolderStorage(rig.shows), new NodeAccess(restored, rig.log));
        restored.start();
        TicketKeys present = new TicketKeys(new Keys(keys), InstantSource.system());
        present.add(Duration.ZERO);
        rig.start("origin1");
        rig.sell("origin1", "encore");
        rig.sell("origin2", "encore");

        new AccessChange.KeysRetired(present.dropIdle(), true).proposeTo(rig.log).join().orThrow();
        await()
            .atMost(OriginRig.WAIT)
            .untilAsserted(
                () -> assertThat(rig.refusal("origin2", "encore")).hasMessageContaining("retired"));
        await().atMost(OriginRig.WAIT).until(() -> !rig.operator.isReady("origin2"));
        rig.sell("origin1", "encore");
      }
    }
  }
}
