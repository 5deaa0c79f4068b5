package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.Policies;
import com.lumendome.lab.report.Quality;
import com.lumendome.lab.scenario.Headset;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.Lens;
import com.lumendome.player.decode.DecoderLimits;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadsetTest {
  @ParameterizedTest
  @CsvSource({"45, 0", "-30, 0", "45, 4000000"})
  void aWideRolledViewIsSharpToItsCornersIfThePlayerBidsForIt(double rollDeg, long swayUs) {
    Headset headset = new Headset(new Lens(110, 96, rollDeg), swayUs);
    Scenario scenario = new Story(12).viewers(6, "A").scenario().seenThrough(headset);

    assertThat(baseShare(scenario, "lumen")).isLessThan(0.005);
    assertThat(baseShare(scenario, "dragonfly")).isGreaterThan(2 * baseShare(scenario, "lumen"));
  }

  @Test
  void aViewIsSharpThroughAHeadsetsDecodersAndASlowDeviceBuysOnlyWhatItShows() {
    Quality headset = through(new DecoderLimits(3, 960));
    Quality slow = through(new DecoderLimits(3, 240));

    assertThat(headset.view().baseShare()).isLessThan(0.02);
    assertThat(slow.view().baseShare()).isBetween(0.3, 0.8);
    assertThat(slow.wastedShare()).isLessThan(0.5); // An idle site wastes 0.2 on any device.
    assertThat(through(new DecoderLimits(1, 960)).wastedShare()).as("none was bought").isNull();
  }

  private static Quality through(DecoderLimits decoders) {
    Headset headset = new Headset(Lens.STANDARD, 0, Optional.of(decoders));
    return quality(new Story(12).viewers(6, "A").scenario().seenThrough(headset), "lumen");
  }

  private static double baseShare(Scenario scenario, String policy) {
    return quality(scenario, policy).view().baseShare();
  }

  private static Quality quality(Scenario scenario, String policy) {
    SimulationSettings settings =
        new SimulationSettings(Policies.builtIn().forSimulation(policy), 3, 1);
    return new Simulation(scenario, settings, new Assets()).measure().quality();
  }
}
