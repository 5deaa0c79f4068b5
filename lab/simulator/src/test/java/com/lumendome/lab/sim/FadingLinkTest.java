package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.link.LinkTrace.Step;
import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.LinkConditions;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FadingLinkTest {
  /** After the handshakes, the link has 110 ms for a base layer that takes it 63. */
  @Test
  @KnownBug(journal = "slow-link-starts-late", failsWith = "late base layers")
  void aViewerThatJoinsJustBeforeAFadeStartsInTime(@TempDir Path folder) throws IOException {
    List<Step> rates = List.of(new Step(0, 20), new Step(230_000, 0.1), new Step(3_000_000, 20));
    assertNoLateBaseLayer(
        new Story(8).viewer("early", "A", 0), 20, LinkTrace.of(rates, 10_000_000, true), folder);
  }

  /** The link's first 3 s could have filled the buffer, which would have outlasted the fall. */
  @Test
  @KnownBug(journal = "slow-link-starts-late", failsWith = "late base layers")
  void aLinkThatFallsForTenSecondsCostsNoStall(@TempDir Path folder) throws IOException {
    List<Step> rates = List.of(new Step(0, 50), new Step(3_000_000, 0.5), new Step(13_000_000, 50));
    assertNoLateBaseLayer(
        new Story(20).viewers(4, "A"), 50, LinkTrace.of(rates, 30_000_000, true), folder);
  }

  /** The cushion is whole after 85 s, also when a firework has just emptied the store. */
  @ParameterizedTest
  @ValueSource(ints = {88, 92, 96})
  void oneThatStopsForEightSecondsInMidPlayCostsNone(int atS, @TempDir Path folder)
      throws IOException {
    List<Step> rates =
        List.of(new Step(0, 50), new Step(Story.us(atS), 0.1), new Step(Story.us(atS + 8), 50));
    assertNoLateBaseLayer(
        new Story(atS + 14).unsteered().viewers(4, "A"),
        50,
        LinkTrace.of(rates, Story.us(120), true),
        folder);
  }

  /** Adds a viewer on this link, who joins at 1 s. */
  private static void assertNoLateBaseLayer(
      Story others, double linkMbps, LinkTrace link, Path folder) throws IOException {
    Scenario plain = others.viewer("late", "A", 1).scenario();
    Scenario.Viewer late = plain.viewers().getLast();
    Scenario.Viewer fading =
        new Scenario.Viewer(
            late.id(),
            late.site(),
            late.show(),
            late.joinUs(),
            0,
            late.watchUs(),
            linkMbps,
            40_000,
            late.trace(),
            new LinkConditions(0, link));
    Scenario scenario =
        new Scenario(
            plain.name(),
            plain.seed(),
            plain.durationUs(),
            plain.byteScale(),
            plain.shows(),
            plain.sites(),
            plain.viewers().stream().map(it -> it.equals(late) ? fading : it).toList(),
            plain.faults(),
            plain.backend());
    SimulationSettings settings =
        new SimulationSettings(new LumenPolicy(), 1, 1, SimulatedConditions.CALM, List.of());

    Simulation.Checked result = new Simulation(scenario, settings, new Assets()).check(folder);

    assertThat(result.verdict().promises().get("base_deadline").violations())
        .as("late base layers")
        .isZero();
  }
}
