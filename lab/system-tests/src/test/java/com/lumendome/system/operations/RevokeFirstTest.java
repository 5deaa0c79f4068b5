package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Role;
import com.lumendome.control.client.ControlClient;
import com.lumendome.node.Node;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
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

  @Test
  void anUnpublishingIsCommittedWhileAnOriginIsStillSilent(@TempDir Path folder)
      throws IOException {
    try (InProcessCluster club = InProcessCluster.madeByInit(folder, 1)) {
      club.start("registrar1", "registrar2", "origin1");
      soon(() -> club.lumen(0, "publish", "encore", "--seconds=1"));

      try (Node slow = new Node(club.file(), "origin2", Role.ORIGIN);
          ControlClient log = new ControlClient(club.cluster())) {
        slow.routes()
            .post(
                "/v1/look",
                Access.OPERATOR,
                _ -> {
                  soon(
                      () ->
                          assertThat(log.view(ShowCatalogue.KIND).part(ShowCatalogue.KIND).all())
                              .allMatch(ShowEntry::unpublished));
                  throw new HttpError(503, "it answered after the commit");
                });
        slow.start();
        assertThat(club.lumen(3, "unpublish", "encore")).contains("it answered after the commit");
      }
    }
  }
}
