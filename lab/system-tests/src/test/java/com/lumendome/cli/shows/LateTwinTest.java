package com.lumendome.cli.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.control.client.ControlClient;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.Node;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateTwinTest {
  private static final String GOOD = "a".repeat(64);
  private static final String BAD = "b".repeat(64);
  private static final String TWIN = "c".repeat(64);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTwinIsRefusedIfItsVersionWasUnpublishedAtAnyTimeBeforeItsCommit(
      boolean hasEarlierVersion, @TempDir Path folder) throws IOException {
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
      for (String id : hasEarlierVersion ? List.of(GOOD, BAD) : List.of(BAD)) {
        FilmCoding film = new FilmCoding(id, VideoCodec.H264);
        catalogue.commit(
            new CatalogueChange.Sell(
                new CatalogueChange.Copy(id, "encore", 2, 1, Instant.now(), id, film), false));
      }
      FilmCoding twin = new FilmCoding(BAD, VideoCodec.AV1);
      Av1Rule rule = publication.ruleFor(twin, "encore", storage);

      catalogue.commit(new CatalogueChange.Unpublish(BAD, List.of()));

      CatalogueChange.Copy encoded =
          new CatalogueChange.Copy(
              TWIN, "encore", 2, 1, Instant.now(), TWIN, twin, rule, List.of(), null);
      assertThatThrownBy(() -> publication.sell(encoded, false)).hasMessageContaining("--av1-only");
      catalogue.commit(
          new CatalogueChange.Requested(List.of(new CatalogueChange.Offer(encoded, 0))));
      assertThat(catalogue.named(TWIN)).noneMatch(ShowEntry::sellable);
    }
  }
}
