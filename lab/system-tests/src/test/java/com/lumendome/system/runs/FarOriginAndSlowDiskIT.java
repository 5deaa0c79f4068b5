package com.lumendome.system.runs;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.run.net.OwnNamespace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code origin_rtt_ms}, {@code origin_mbps} and {@code slow_disk} on real processes. */
@Tag("alone")
class FarOriginAndSlowDiskIT {
  @TempDir Path folder;

  @Test
  void aWarmedSiteWhoseDiskHangsPlaysFromFarOrigins() throws Exception {
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 8
        byte_scale: 0.02
        origin_rtt_ms: 60
        origin_mbps: 20000
        cache: {memory_mb: 16, warm: true}
        generate: {viewers: 6, show_seconds: 100, timing: scattered, history: 0}
        faults: [{at_s: 0, do: slow_disk, target: s1, iops: 0, for_s: 60}]
        """);
    assertThat(
            lumen(folder, "run", "scenario.yaml", "--out=out", "--network=loopback").exitsWith(2))
        .contains("the loopback network cannot produce 'origin_rtt_ms'");
    OwnNamespace.obstacle().ifPresent(why -> abort("Skipped: no network namespaces: " + why));
    assumeTrue(
        Files.isWritable(Path.of("/dev/fuse"))
            && Files.exists(Path.of("/usr/lib/x86_64-linux-gnu/libfuse3.so.3")),
        "Skipped: no FUSE");

    assertThat(lumen(folder, "run", "scenario.yaml", "--out=out").exitsWith(0))
        .contains("Every promise held.");

    assertThat(json("report.json").at("/quality/mean_db").asDouble())
        .as("the base layer alone gives 30")
        .isGreaterThan(33);
    assertThat(json("report.json").at("/ready_ms/max").asDouble())
        .as("the distance is felt")
        .isGreaterThan(2 * 60);
    assertThat(json("links.json").at("/sites/s1/fetched_bytes").asLong())
        .as("a good disk would have served it all")
        .isGreaterThan(200_000);
  }

  private JsonNode json(String name) {
    return ReportJson.MAPPER.readTree(folder.resolve("out").resolve(name));
  }
}
