package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.Json;
import com.lumendome.routing.HeardSite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PollPlanTest {
  private final List<String> ids = IntStream.range(0, 1_200).mapToObj(n -> "s" + n).toList();
  private final Map<String, HeardSite> reports = new HashMap<>();
  private final PollPlan plan = new PollPlan();
  private final Reading answer = with(100);

  @BeforeEach
  void askEveryEdgeOnce() {
    ids.forEach(id -> reports.put(id, new HeardSite(id, 1_000, true, 100)));
    plan.follow(ids, id -> id.equals("s5") ? Stream.of("s900") : Stream.empty());
    assertThat(rounds(20)).hasSameSizeAs(ids);
  }

  @Test
  void newsIsAskedForLongBeforeItsTurn() {
    reports.remove("s700");
    reports.put("s701", new HeardSite("s701", 3_000, true, 100));
    reports.put("s702", new HeardSite("s702", 1_000, false, 100));
    reports.put("s703", new HeardSite("s703", 1_000, true, 200));
    reports.put("s704", new HeardSite("s704", 1_000, true, 105));
    assertThat(rounds(1)).contains("s700", "s701", "s702", "s703", "s1").doesNotContain("s704");
  }

  @Test
  void whenEveryReportDiffersOrNoneComesAllStillGetTheirTurns() {
    reports.replaceAll((id, _) -> new HeardSite(id, 1_000, true, 900));
    assertThat(rounds(10)).hasSameSizeAs(ids);
    reports.clear();
    assertThat(rounds(20)).hasSameSizeAs(ids);
  }

  @Test
  void anEdgeThatHasLostViewersHasItsNeighborAskedInTheNextRoundAndOnlyThen() {
    assertThat(rounds(1)).contains("s5").doesNotContain("s900");
    Function<String, Reading> moved = id -> id.equals("s5") ? with(90) : answer;

    assertThat(plan.next(_ -> false, reports, moved)).contains("s900");
    assertThat(plan.next(_ -> false, reports, moved)).doesNotContain("s900");
  }

  private static Reading with(int viewers) {
    return new Reading(
        Health.UP,
        null,
        new Figures(
            viewers,
            0,
            ExperienceSums.NONE,
            SteeringFigures.of(Json.MAPPER.createObjectNode(), List.of()),
            2_000,
            false,
            1,
            0,
            0,
            0,
            null,
            0,
            new FillWatch.Totals(0, 0, 0, 0, new FillWatch.LinkBytes(0, 0)),
            new int[72],
            new float[72]),
        null,
        0);
  }

  private Set<String> rounds(int count) {
    Set<String> all = new HashSet<>();
    for (int round = 0; round < count; round++) {
      Set<String> asked = plan.next("s1"::equals, reports, _ -> answer);
      assertThat(asked).hasSizeLessThanOrEqualTo(PollPlan.MOST);
      all.addAll(asked);
    }
    return all;
  }
}
