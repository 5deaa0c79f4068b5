package com.lumendome.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.lab.compare.BreakEven.Bound;
import com.lumendome.lab.compare.Sweep.Links;
import com.lumendome.lab.policy.Policies;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Story;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
  private static final List<Policy> POLICIES =
      Stream.of("lumen", "sphere").map(Policies.builtIn()::forSimulation).toList();

  @Test
  void breakEvenIsInterpolatedInTheLogarithmOfTheLinkAndNeverExtrapolated() {
    TreeMap<Double, Double> curve = new TreeMap<>(Map.of(1.0, 30.0, 4.0, 36.0));

    assertThat(BreakEven.of(curve, 33).multiple()).isCloseTo(2, within(1e-9));
    assertThat(BreakEven.of(curve, 36)).isEqualTo(new BreakEven(Bound.ABOUT, 4));
    assertThat(BreakEven.of(curve, 36.01)).isEqualTo(new BreakEven(Bound.MORE_THAN, 4));
    assertThat(BreakEven.of(curve, 29)).isEqualTo(new BreakEven(Bound.AT_MOST, 1));
  }

  @Test
  void eachRunIsTheOneThatSimulateGives() {
    Story story = new Story(8).viewers(4, "A");

    Comparison comparison = compare(story.scenario(), Links.exactly(List.of(8.0)), 3);

    assertThat(comparison.reports()).hasSize(4);
    assertThat(comparison.atEqualLink("lumen").reports())
        .containsExactly(story.simulation().measure());
    assertThat(comparison.breakEven("sphere", Measure.MEAN).bound()).isEqualTo(Bound.ABOUT);
    assertThat(comparison.text()).containsPattern("sphere +-\\d\\.\\d\\d +\\d\\.\\d\\d x");
  }

  @Test
  void theOtherMeasuresAreOfTheFramesThatTheReportScores() {
    Scenario scenario = new Story(8).viewers(4, "A").viewer("slow", "A", 0, 3).scenario();

    Comparison comparison = compare(scenario, Links.exactly(List.of()), 2);

    Map<PictureMeasure, Double> figures = comparison.pictures().runs().getFirst().figures();
    for (Measure measure : List.of(Measure.WORST5, Measure.MEAN)) {
      assertThat(figures.get(PictureMeasure.valueOf(measure.name())))
          .isCloseTo(comparison.atEqualLink("lumen").mean(measure::of), within(0.002));
    }
    assertThat(figures).doesNotContainKey(PictureMeasure.MEAN_SSIM);
  }

  @Test
  void thePageNeedsNothingElseAndKeepsANameAsText(@TempDir Path folder) throws IOException {
    Scenario plain = new Story(4).viewers(1, "A").scenario();
    Scenario named =
        new Scenario(
            "</script><b>/*script*/",
            1,
            plain.durationUs(),
            1,
            plain.shows(),
            plain.sites(),
            plain.viewers(),
            List.of(),
            plain.backend());

    Path page = ComparisonFiles.write(compare(named, Links.exactly(List.of()), 1), folder);

    assertThat(page)
        .content()
        .contains("&lt;/script>&lt;b>/*script*/", "src=\"data:image/svg+xml")
        .doesNotContain("<b>", "<script", "href=")
        .doesNotContainPattern("src=\"(?!data:)");
    assertThat(folder.resolve("compare.json")).isNotEmptyFile();
  }

  @Test
  void aScenarioWithNobodyToScoreIsRefused() {
    Scenario scenario = new Story(8).viewer("slow", "A", 0, 3).scenario();

    assertThatThrownBy(() -> compare(scenario, Links.USUAL, 1))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void skippingTheWiderLinksChangesNoTableHoweverManyThreadsPlay() {
    Scenario scenario = new Story(8).viewers(4, "A").scenario();
    List<Double> scales = List.of(2., 8., 16.);

    Comparison all = compare(scenario, Links.exactly(scales), 2);
    Comparison alone = compare(scenario, new Links(scales, true), 1);

    assertThat(alone.text()).isEqualTo(all.text());
    assertThat(alone.reports())
        .extracting(report -> report.policy() + " " + report.linkScale())
        .containsExactly("lumen 1.0", "sphere 1.0", "sphere 2.0", "sphere 8.0");
    assertThat(compare(scenario, new Links(scales, true), 8)).isEqualTo(alone);
  }

  @Test
  void aSpreadIsThatOfTheSeedsThatMeasuredIt() {
    assertThat(Spread.of(Stream.of(1., null, 3., 5.))).isEqualTo(new Spread(3, 2., 1, 5));
    assertThat(Spread.of(Stream.of(4.))).isEqualTo(new Spread(4, null, 4, 4));
  }

  private static Comparison compare(Scenario scenario, Links links, int threads) {
    try {
      Pictures pictures = Pictures.of(List.of(scenario), new Assets(), false);
      return new Sweep(List.of(scenario), POLICIES, links, threads, pictures).run(_ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
