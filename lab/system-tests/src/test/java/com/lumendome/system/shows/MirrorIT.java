package com.lumendome.system.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LiveCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sites mirror from their second minute on, so this test waits for most of its time. */
class MirrorIT {

  @Test
  void theOperatorSeesBaseLayersReachTheSitesThatHaveRoom(@TempDir Path folder) throws Exception {
    try (LiveCluster _ =
        LiveCluster.start(
            folder,
            40,
            text -> text.replaceFirst("(?m)^( +)link_mbps: .*", "$0\n$1cache_disk_mb: 1"))) {
      Path file = folder.resolve("cluster.yaml");
      assertThat(InProcess.lumen(file, 0, "validate"))
          .contains("0.0 hours of shows; s1 has the least");
      assertThat(InProcess.lumen(file, 0, "publish", "gala", "--seconds=40"))
          .contains(" of 2 sites hold the base layer");

      CompletableFuture<String> waiting =
          CompletableFuture.supplyAsync(
              () -> InProcess.lumen(file, 3, "publish", "brief", "--seconds=2", "--wait"));
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> InProcess.lumen(file, 0, "shows").contains("brief"));
      InProcess.lumen(file, 0, "unpublish", "brief");
      assertThat(waiting.get(30, TimeUnit.SECONDS)).contains("no longer the version on sale");

      assertThat(InProcess.lumen(file, 3, "publish", "late", "--seconds=40", "--wait"))
          .contains("1 of 2 sites hold the base layer. Short of cache_disk_mb: s1");

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(InProcess.lumen(file, 0, "status"))
                      .containsPattern("s1 .*0 of 3 base layers \\(no room for more\\)")
                      .containsPattern("s2 .*3 of 3 base layers"));
      try (Stream<Path> files = Files.walk(folder.resolve("data/s2"))) {
        List<String> names = files.map(it -> String.valueOf(it.getFileName())).toList();
        assertThat(names).filteredOn(it -> it.endsWith(".base")).hasSize(3 * 2);
        assertThat(names).noneMatch(it -> it.endsWith(".sharp"));
      }
    }
  }
}
