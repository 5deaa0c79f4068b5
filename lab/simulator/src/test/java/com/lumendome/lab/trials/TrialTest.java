package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.check.Tally;
import com.lumendome.check.Verdict;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Simulation.Checked;
import com.lumendome.lab.sim.Story;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** True times stand in for the record in wild trials, so they too must be able to fail one. */
class TrialTest {
  private static final Trial TAME = Trial.of(0);
  private static final Trial WILD = Trial.of(1);
  private static final Tally UNDECIDED = new Tally(100, 0, 0, 1, List.of("may have"), List.of());

  @TempDir Path folder;

  @Test
  void trueTimesDecideOnlyOneSiteOnlyInAWildTrialAndOnlyIfTheyCoverEveryGrant() throws IOException {
    Checked real = new Story(3).viewers(1, "A").simulation().check(folder);
    Checked apart = new Checked(real.report(), verdict("one_site", UNDECIDED), List.of(), 100);

    assertThat(WILD.objections(apart)).isEmpty();
    assertThat(TAME.objections(apart)).containsExactly("one_site: may have");
    assertThat(WILD.objections(new Checked(real.report(), apart.verdict(), List.of("both"), 100)))
        .containsExactly("both");
    assertThat(WILD.objections(new Checked(real.report(), apart.verdict(), List.of(), 99)))
        .containsExactly("one_site: true times cover only 99 of 100 grants");
    assertThat(
            WILD.objections(
                new Checked(real.report(), verdict("traces", UNDECIDED), List.of(), 100)))
        .containsExactly("traces: may have");
    Verdict broken = verdict("one_site", new Tally(100, 1, 0, 0, List.of("held"), List.of()));
    assertThat(WILD.objections(new Checked(real.report(), broken, List.of(), 100)))
        .containsExactly("one_site: held");
  }

  @Test
  void aLateStartIsCountedApartFromAStallInMidPlay() {
    Scenario scenario = TAME.scenario();
    Scenario.Viewer viewer = scenario.viewers().getFirst();
    LongFunction<List<String>> lateAt =
        us ->
            List.of(
                "broken: %s waited 0.1 s for segment 3, due at %d, whose"
                    .formatted(viewer.id(), viewer.joinUs() + us));
    BiFunction<Integer, Long, Set<FailureCause>> causes =
        (violations, us) ->
            FailureCause.of(
                "base_deadline",
                new Tally(9, violations, 0, 0, lateAt.apply(us), List.of()),
                scenario);

    assertThat(causes.apply(1, 3_000_000L)).singleElement().matches(FailureCause::isLateStart);
    assertThat(causes.apply(1, 3_000_001L)).containsExactly(FailureCause.STALL);
    assertThat(causes.apply(2, 3_000_000L)).as("one has no example").contains(FailureCause.STALL);
    assertThat(FailureCause.of("traces", UNDECIDED, scenario))
        .containsExactly(FailureCause.UNDECIDED);
  }

  private static Verdict verdict(String promise, Tally tally) {
    return new Verdict(Map.of(promise, tally));
  }
}
