package com.lumendome.cli.shows;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.Node;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.control.ControlClient;
import com.lumendome.origin.FolderStorage;
import com.lumendome.seats.RegistrarServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateTwinTest {
  private static final String GOOD = "a".repeat(64);
  private static final String BAD = "b".repeat(64);

  @Test
  void aTwinIsRefusedIfItsVersionWasUnpublishedDuringTheEncode(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    FolderStorage storage = new FolderStorage(Files.createDirectories(cluster.settings().shows()));
    try (Node first = new Node(file, "registrar1", Role.REGISTRAR);
        Node second = new Node(file, "registrar2", Role.REGISTRAR);
        ControlClient log = new ControlClient(cluster);
        Publication publication = new Publication(cluster, _ -> {})) {
      RegistrarServer.start(first);
      RegistrarServer.start(second);
      CatalogueClient catalogue = new CatalogueClient(log);
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .until(() -> catalogue.named("encore").isEmpty());
      for (String id : List.of(GOOD, BAD)) {
        FilmCoding film = new FilmCoding(id, VideoCodec.H264);
        catalogue.commit(
            new CatalogueChange.Publish(
                new CatalogueChange.Copy(id, "encore", 2, 1, Instant.now(), id, film), false));
      }
      FilmCoding twin = new FilmCoding(BAD, VideoCodec.AV1);
      publication.versions(storage, "encore").requireH264Stays(twin);

      catalogue.commit(new CatalogueChange.Unpublish(BAD, List.of()));

      Manifest encoded = new Manifest("encore", 2, 1, Digest.ZERO, null);
      assertThatThrownBy(() -> publication.filmOf(storage, encoded, twin))
          .hasMessageContaining("--av1-only");
    }
  }
}
