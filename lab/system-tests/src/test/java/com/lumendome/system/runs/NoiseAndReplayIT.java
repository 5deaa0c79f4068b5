package com.lumendome.system.runs;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.report.ReportJson;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("alone")
class NoiseAndReplayIT {
  @TempDir Path folder;

  @Test
  void aNoisyHostHoldsUpTheCrowdAndTheEdgeAndTheReportTellsThemApart() throws Exception {
    write(
        """
        faults:
        - {at_s: 2, do: noisy_host, target: crowd, share: 0.3, for_s: 6}
        - {at_s: 2, do: noisy_host, target: s1, share: 0.3, for_s: 6}
        """);
    assertThat(run().exitsWith(0)).contains("Every promise held.");

    JsonNode parts = report().at("/regrant_parts_ms");
    assertThat(parts.at("/crowd_late/max").asDouble()).isGreaterThan(50);
    assertThat(parts.at("/without_crowd/max").asDouble()).isGreaterThan(60);
  }

  @Test
  void replayedBidsAreJudgedLikeLiveOnes() throws Exception {
    write("");
    assertThat(run("--replay-bids").exitsWith(0)).contains("Every promise held.");

    JsonNode report = report();
    assertThat(report.at("/quality/mean_db").asDouble()).as("base layer is 30").isGreaterThan(33);
    assertThat(report.at("/regrant_ms/outcomes").asInt()).isPositive();
    for (String promise : List.of("tile_bytes", "one_site", "base_deadline", "traces")) {
      assertThat(report.at("/promises/" + promise + "/checked").asInt()).as(promise).isPositive();
    }
  }

  @Test
  void aLateBaseLayerBreaksThePromiseUnderReplayedBidsToo() throws Exception {
    write("");
    assertThat(run("--replay-bids", "--link-scale=0.1").exitsWith(1))
        .contains("base_deadline: broken");
  }

  private void write(String keys) throws IOException {
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 8
        byte_scale: 0.02
        generate: {viewers: 40, site_link_mbps: [200], show_seconds: 30, timing: spread, join_over_s: 1, history: 0}
        """
            + keys);
  }

  private Launched run(String... options) throws Exception {
    List<String> all =
        new ArrayList<>(List.of("run", "scenario.yaml", "--out=out", "--network=loopback"));
    all.addAll(List.of(options));
    return lumen(folder, all.toArray());
  }

  private JsonNode report() {
    return ReportJson.MAPPER.readTree(folder.resolve("out/report.json"));
  }
}
