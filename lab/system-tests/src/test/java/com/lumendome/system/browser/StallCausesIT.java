package com.lumendome.system.browser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.system.cluster.Launched;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real players stall under one fault after another, and their records must name each. */
@Tag("alone")
class StallCausesIT {
  @TempDir Path folder;

  @Test
  void originsThatHangAndThenASiteThatIsFrozen() throws Exception {
    Files.writeString(
        folder.resolve("head.csv"), "t_ms,yaw_deg,pitch_deg\n0,10,0\n4000,20,0\n8000,30,0\n");
    Files.writeString(
        folder.resolve("viewers.csv"),
        """
        viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace
        ann,s1,encore,1,0,10,50,20,head.csv
        bob,s1,encore,13,0,8,50,20,head.csv
        """);
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 22
        byte_scale: 0.02
        cache: {disk_mb: 0}
        shows: [{id: encore, seconds: 20, seed: 3}]
        sites: [{id: s1, link_mbps: 1000}]
        viewers: viewers.csv
        faults:
          - {at_s: 0, do: pause, target: origin1, for_s: 8}
          - {at_s: 0, do: pause, target: origin2, for_s: 8}
          - {at_s: 12, do: pause, target: s1, for_s: 5}
        """);
    Launched.lumen(folder, "run", "scenario.yaml", "--out=out", "--network=loopback").exitsWith(0);

    List<ViewingRecord> viewings =
        Files.readAllLines(folder.resolve("out/viewings.jsonl")).stream()
            .map(line -> Json.read(line.getBytes(UTF_8), ViewingRecord.class))
            .filter(it -> it.sid() != null)
            .toList();
    assertThat(viewings)
        .map(it -> it.viewer() + " " + it.stalls().getFirst().cause())
        .containsExactly("ann origin", "bob site");
    assertThat(viewings).allSatisfy(it -> assertThat(it.bytes()).isPositive());
  }
}
