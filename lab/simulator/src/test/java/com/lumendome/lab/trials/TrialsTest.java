package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Allocator;
import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.player.predict.Predictor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrialsTest {
  @TempDir Path folder;

  /** Seed 2 is among the late starts that {@link LateStartsTest} plays. */
  @Test
  void everyPromiseHoldsInTwoHundredRandomSchedules() {
    Trials trials = new Trials(new LumenPolicy(), folder);
    assertThat(trials.run(0, 2, _ -> {}).failures()).isEmpty();
    Outcomes outcomes = trials.run(3, 198, _ -> {});

    assertThat(outcomes.failures()).isEmpty();
    assertThat(outcomes.judged().values()).hasSize(7).allMatch(tally -> tally.checked() > 100);
    assertThat(outcomes.summary())
        .containsPattern("[1-9]\\d+ from host to host, and [1-9]\\d+ to a neighbor's neighbor");
    assertThat(folder.toFile().list()).containsExactly(FailureCounts.FILE);
  }

  @Test
  void andInThirtyInWhichWholeRegionsFail() {
    assertPromisesHoldInThirty(1_000, sites -> sites.size() >= 9 && !anyHasMachines(sites));
  }

  @Test
  void andInThirtyWhoseSitesHaveSeveralMachines() {
    assertPromisesHoldInThirty(1_000, sites -> sites.size() >= 9 && anyHasMachines(sites));
  }

  @Test
  void andInThirtyWhoseSitesAreEditedMeanwhile() {
    assertPromisesHoldInThirty(MapEditMaker.FIRST_SEED, TrialsTest::anyHasMachines);
  }

  private static boolean anyHasMachines(List<Scenario.Site> sites) {
    return sites.stream().anyMatch(site -> site.place().edges().isPresent());
  }

  private void assertPromisesHoldInThirty(long first, Predicate<List<Scenario.Site>> kind) {
    Trials trials = new Trials(new LumenPolicy(), folder);
    LongStream seeds =
        LongStream.range(first, first + 1_000)
            .filter(seed -> kind.test(Trial.of(seed).scenario().sites()));

    assertThat(seeds.limit(30).mapToObj(seed -> trials.run(seed, 1, _ -> {})))
        .hasSize(30)
        .allSatisfy(it -> assertThat(it.failures()).as(it.summary()).isEmpty());
  }

  /** The viewer's only hope is a site that crashes just before it is asked, and then returns. */
  @Test
  void anAskThatMeetsACrashedSiteIsRepeatedUntilThatResetsIt() throws IOException {
    Trial trial = SavedTrials.named(8_005_682);

    assertThat(trial.objections(SavedTrials.play(trial, 0, folder))).isEmpty();
  }

  @Test
  void schedulesDrawEveryFaultOnEveryKindOfNode() {
    var kinds =
        LongStream.range(0, 200)
            .mapToObj(seed -> Trial.of(seed).scenario().faults())
            .<Fault>mapMulti(Iterable::forEach)
            .map(fault -> fault.verb() + " " + fault.target().replaceAll("\\d", ""))
            .distinct();

    assertThat(kinds).hasSize(6 * 4 + 2).contains("slow_disk s", "slow_disk origin");
  }

  @Test
  void aFailureKeepsItsScheduleAndNamesTheCommandThatReplaysIt() throws IOException {
    Outcomes outcomes = new Trials(new Broken(), folder).run(7, 2, _ -> {});

    assertThat(outcomes.failures()).hasSize(2);
    assertThat(outcomes.summary())
        .contains(
            "lumen simulate --schedules %s --policy broken --out DIR"
                .formatted(folder.resolve("seed-8/schedule.json")),
            "no predictor")
        .endsWith("2 failed.");
    assertThat(TrialFile.read(folder.resolve("seed-8/schedule.json"))).isEqualTo(Trial.of(8));
    assertThat(FailureCounts.read(folder.resolve(FailureCounts.FILE)))
        .isEqualTo(
            new FailureCounts(
                2,
                1,
                new TreeMap<>(
                    Map.of("7/0", Set.of(FailureCause.OTHER), "8/0", Set.of(FailureCause.OTHER)))));
  }

  @Test
  void aScheduleComesBackFromItsFileAsItWas() throws IOException {
    for (long seed = MapEditMaker.FIRST_SEED; seed < MapEditMaker.FIRST_SEED + 100; seed++) {
      TrialFile.write(Trial.of(seed), folder.resolve("schedule.json"));

      assertThat(TrialFile.read(folder.resolve("schedule.json"))).isEqualTo(Trial.of(seed));
    }
  }

  private static final class Broken implements Policy {
    @Override
    public String name() {
      return "broken";
    }

    @Override
    public Allocator allocator() {
      return new LumenPolicy().allocator();
    }

    @Override
    public Predictor predictor() {
      throw new IllegalStateException("no predictor");
    }
  }
}
