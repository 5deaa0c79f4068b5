package com.lumendome.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SitePlace;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RollOutPlanTest {
  private static final List<List<String>> REGISTRARS =
      List.of(List.of("r1", "r2", "r3"), List.of("r4", "r5", "r6"));
  private static final List<List<String>> STORES = List.of(List.of("t1", "t2", "t3"));

  @Test
  void aRingOf240TakesSixWavesOfEdges() {
    RollOutPlan plan =
        fleet(240, site -> IntStream.of(1, 2, 238, 239).map(step -> (site + step) % 240));

    List<List<String>> waves = plan.waves(plan.everyNode(), plan.usualEdgesAtOnce());

    assertThat(waves)
        .map(List::size)
        .containsExactly(2, 2, 2, 1, 1, 1, 1, 48, 48, 48, 48, 47, 1, 1);
    assertThat(waves.getFirst()).containsExactly("r1", "r4");
    assertThat(waves.getLast()).containsExactly("o2");
  }

  /** Links here are mostly one-way. */
  @Test
  void noWaveHasNeighborsOrTwoEdgesWithOneInCommon() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      RollOutPlan plan =
          fleet(
              60,
              site -> random.ints(random.nextInt(5), 0, 60).filter(it -> it != site).distinct());

      List<List<String>> waves = plan.waves(plan.everyNode(), 7);

      assertThat(waves.stream().flatMap(List::stream))
          .containsExactlyInAnyOrderElementsOf(plan.everyNode());
      for (List<String> wave : waves) {
        Stream<String> refuges =
            plan.fleet().entries().stream()
                .filter(it -> wave.contains(it.id()))
                .flatMap(it -> it.neighbors().stream());
        assertThat(Stream.concat(wave.stream(), refuges)).doesNotHaveDuplicates();
        assertThat(wave).hasSizeBetween(1, 7);
      }
    }
  }

  @Test
  void aSiteThatOnlyListsAnotherDoesNotStandInForIt() {
    RollOutPlan plan = fleet(3, site -> IntStream.of(site == 0 ? 1 : 0));

    assertThat(plan.standIns("s0")).containsExactly("s1");
  }

  @Test
  void namedNodesKeepTheOrderOfTheirKinds() {
    assertThat(fleet(2, site -> IntStream.of(1 - site)).waves(List.of("o1", "s1", "t2", "t1"), 9))
        .containsExactly(List.of("o1"), List.of("s1"), List.of("t2"), List.of("t1"));
  }

  private static RollOutPlan fleet(int sites, IntFunction<IntStream> neighbors) {
    List<FleetMap.Entry> entries =
        IntStream.range(0, sites)
            .mapToObj(
                site ->
                    new FleetMap.Entry(
                        "s" + site,
                        neighbors.apply(site).mapToObj(it -> "s" + it).toList(),
                        SitePlace.UNSTATED,
                        100,
                        false))
            .toList();
    return new RollOutPlan(new FleetMap(entries), REGISTRARS, STORES, List.of("o1", "o2"));
  }
}
