package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.scenario.OriginLink;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The random schedules in which a fault or a dropout has made a viewer start late. */
class LateStartsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {7_003_462, 8_008_914, 73_000_216, 73_002_880, 71_002_672, 4_008_206})
  void theViewerStartsInTime(long seed) throws IOException {
    assertThat(lateDraws(seed, 4)).isZero();
  }

  /**
   * Jitter and loss decide these, and any new message draws them anew. The bound is what commit
   * a714a96c gives, which passed each one's first draw. Past a bound it fails for another reason
   * than the known one.
   */
  @Test
  @KnownBug(journal = "fault-in-first-seconds", failsWith = "late draws")
  void startsThatChanceDecidesShouldNeverBeLate() throws IOException {
    int late = 0;
    Map<Long, Integer> before =
        Map.of(
            4_008_206L,
            1,
            4_009_728L,
            3,
            8_000_638L,
            11,
            73_004_184L,
            4,
            6_008_420L,
            5,
            2_006_374L,
            5);
    for (long seed : before.keySet()) {
      int own = lateDraws(seed, 16);
      assertThat(own).as("seed %d", seed).isLessThanOrEqualTo(before.get(seed) + 2);
      late += own;
    }
    assertThat(late).isLessThanOrEqualTo(26);
    assertThat(late).as("late draws").isZero();
  }

  /** The only one of these schedules whose origins are narrow. The bound is its own above. */
  @Test
  @KnownBug(journal = "fault-in-first-seconds", failsWith = "late draws")
  void norShouldTheyBehindOriginsThatStateNoRate() throws IOException {
    int late = lateDraws(73_004_184, 16, false);
    assertThat(late).isLessThanOrEqualTo(6);
    assertThat(late).as("late draws").isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 6_002_920, 71_001_324})
  @KnownBug(journal = "fault-in-first-seconds", failsWith = "late draws")
  void theViewerShouldStartInTime(long seed) throws IOException {
    assertThat(lateDraws(seed, 8)).as("late draws").isZero();
  }

  private int lateDraws(long seed, int draws) throws IOException {
    return lateDraws(seed, draws, true);
  }

  /**
   * Plays a schedule with so many draws of chance, its own first. Only one late start is allowed in
   * each.
   */
  private int lateDraws(long seed, int draws, boolean statedRate) throws IOException {
    Trial trial = SavedTrials.named(seed);
    Scenario own = trial.scenario();
    OriginLink link = own.backend().originLink();
    Scenario.Backend backend =
        new Scenario.Backend(
            own.backend().registrarGroups(),
            own.backend().traceGroups(),
            own.backend().cache(),
            new OriginLink(link.rttUs(), link.mbps(), statedRate));

    int late = 0;
    for (int draw = 0; draw < draws; draw++) {
      Path record = folder.resolve(seed + "-" + draw);
      Simulation.Checked result = SavedTrials.play(trial.with(seed, backend), draw, record);
      List<String> objections = trial.objections(result);

      assertThat(trial.causes(result.verdict().promises(), objections))
          .as("seed %d, draw %d", seed, draw)
          .allMatch(FailureCause::isLateStart);
      assertThat(result.verdict().promises().get("base_deadline").violations())
          .as("seed %d, draw %d", seed, draw)
          .isLessThanOrEqualTo(2);
      late += objections.size();
      Folders.delete(record);
    }
    return late;
  }
}
