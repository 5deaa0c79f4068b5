package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Six sites in three regions, which have had time to place two shows from narrow origins. */
class KeptTilesTest {
  private static final Assets ASSETS = new Assets();

  private static final int PLACING_S = 450;

  @TempDir Path folder;

  @Test
  void aColdSitesLoneViewersAreFedByTheSitesThatKeepTheirTiles() throws IOException {
    Report atOnce = play(0);
    Report placed = play(PLACING_S);

    System.out.printf("%s, and once placed %s%n", atOnce.quality().view(), placed.quality().view());
    assertThat(placed.quality().stallS()).isZero();
    assertThat(placed.quality().view().meanDb())
        .isGreaterThan(atOnce.quality().view().meanDb() + 3);
    assertThat(Objects.requireNonNull(placed.origins()).copies()).isLessThan(1.1);
  }

  private Report play(int idleS) throws IOException {
    String yaml =
        """
        {name: test, seed: 5, duration_s: 12, origin_rtt_ms: 50, origin_mbps: 60, steering: "off",
         cache: {mirrored: true},
         generate: {site_viewers: [24, 0, 0, 0, 0, 0], site_link_mbps: [4000], regions: 3,
                    shows: 2, show_seconds: 128, timing: scattered, history: 0}}
        """;
    Scenario soon = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));
    Scenario later =
        new Scenario(
            soon.name(),
            soon.seed(),
            soon.durationUs() + us(idleS),
            soon.byteScale(),
            soon.shows(),
            soon.sites(),
            soon.viewers().stream()
                .map(
                    it ->
                        new Scenario.Viewer(
                            it.id(),
                            it.site(),
                            it.show(),
                            it.joinUs() + us(idleS),
                            it.startUs(),
                            it.watchUs(),
                            it.linkMbps(),
                            it.rttUs(),
                            it.trace()))
                .toList(),
            soon.faults(),
            soon.backend(),
            soon.steering(),
            soon.headset());
    return new Simulation(later, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS).measure();
  }
}
