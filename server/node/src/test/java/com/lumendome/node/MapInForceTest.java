package com.lumendome.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.MapEdition;
import com.lumendome.keys.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapInForceTest {
  @Test
  void aMapComesIntoForceThoughItsDiskHangsAndIsSavedLater(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    Semaphore disk = new Semaphore(0);
    List<MapEdition> saved = new CopyOnWriteArrayList<>();
    MapInForce maps =
        new MapInForce(
            file,
            LocalCluster.create(file, 1),
            "s1",
            edition -> {
              disk.acquireUninterruptibly();
              saved.add(edition);
            });
    List<MapEdition> editions =
        List.of(new MapEdition("club", 1, 1, ""), new MapEdition("club", 2, 2, ""));

    for (MapEdition edition : editions) {
      maps.hear(edition);
      assertThat(CompletableFuture.supplyAsync(maps::save))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo(edition);
    }

    assertThat(maps.problems()).singleElement().asString().contains("disk does not answer");
    disk.release(2);
    await().until(() -> saved.contains(maps.save()) && maps.problems().findAny().isEmpty());
    assertThat(saved).isEqualTo(editions);
  }
}
