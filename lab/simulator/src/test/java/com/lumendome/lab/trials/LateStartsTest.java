package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.testing.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The random schedules in which a fault or a dropout has made a viewer start late. */
class LateStartsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      longs = {
        7_003_462,
        4_008_206,
        8_000_638,
        4_009_728,
        8_008_914,
        73_000_216,
        73_002_880,
        73_004_184,
        6_008_420,
        2_006_374,
        71_002_672
      })
  void theViewerStartsInTime(long seed) {
    assertPasses(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 6_002_920, 71_001_324})
  @KnownBug(journal = "fault-in-first-seconds", failsWith = "base_deadline: broken")
  void theViewerShouldStartInTime(long seed) {
    assertPasses(seed);
  }

  private void assertPasses(long seed) {
    Outcomes outcomes = new Trials(new LumenPolicy(), folder).run(seed, 1, _ -> {});
    assertThat(outcomes.failures()).as(outcomes.summary()).isEmpty();
  }
}
