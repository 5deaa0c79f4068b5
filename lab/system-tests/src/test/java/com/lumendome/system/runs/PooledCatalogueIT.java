package com.lumendome.system.runs;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.lab.report.ReportJson;
import com.lumendome.s3.Minio;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A catalogue that is made of a pool of segments, on real processes. */
@Tag("alone")
class PooledCatalogueIT {
  @TempDir Path folder;

  @Test
  void aBucketOfLinksServesAPremiereAndLoneViewersWithNoOrigin() throws Exception {
    assumeTrue(Minio.isInstalled("minio"), "minio is not on the PATH; .ci/run installs it");
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 9
        byte_scale: 0.02
        routed: true
        bucket_servers: 1
        cache: {pool_seconds: 64}
        generate:
          {viewers: 6, shows: 2, show_seconds: 600, timing: scattered, join_over_s: 1, history: 0,
           site_link_mbps: [100], fill_mbps: 5000, premiere: {share: 0.5, at_s: 5}}
        faults: [{at_s: 5, do: crash, target: origin1}, {at_s: 5, do: crash, target: origin2}]
        """);
    assertThat(lumen(folder, "run", "scenario.yaml", "--out=out").exitsWith(0))
        .contains("Of the 3 viewers of premiere", "Every promise held.");
    JsonNode report = ReportJson.MAPPER.readTree(folder.resolve("out/report.json"));
    assertThat(report.at("/promises/tile_bytes/checked").asLong()).isPositive();
    assertThat(report.at("/promises/base_deadline/excused").asLong()).isZero();
    assertThat(report.at("/origins/sent_bytes").asLong()).isPositive();
  }

  @Test
  void aWarmDiskOfLinksServesEveryTileWithNoOrigin() throws Exception {
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 7
        byte_scale: 0.02
        cache: {disk_mb: 20000, warm: true, pool_seconds: 64}
        generate: {viewers: 6, shows: 3, show_seconds: 7200, timing: scattered, join_over_s: 1, history: 0, site_link_mbps: [100]}
        faults: [{at_s: 0, do: crash, target: origin1}, {at_s: 0, do: crash, target: origin2}]
        """);
    assertThat(lumen(folder, "run", "scenario.yaml", "--out=out").exitsWith(0))
        .contains("Every promise held.");
    JsonNode report = ReportJson.MAPPER.readTree(folder.resolve("out/report.json"));
    assertThat(report.at("/promises/tile_bytes/checked").asLong()).isPositive();
    assertThat(report.at("/quality/mean_db").asDouble())
        .as("the base layer alone gives 30")
        .isGreaterThan(33);
    JsonNode links = ReportJson.MAPPER.readTree(folder.resolve("out/links.json"));
    assertThat(links.at("/sites/s1/disk_read_bytes").asLong()).isPositive();
  }
}
