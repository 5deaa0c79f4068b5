package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions that fail, and sites that fail by halves. */
class FleetStoriesTest {
  private static final String[] ROW = {"A", "B", "C", "D", "E", "F", "G", "H"};

  @TempDir Path folder;

  @Test
  void aDeadRegionsViewersResumeInTimeAndSpreadOut() throws IOException {
    Story story = new Story(22).inARow(ROW).unsteered().viewers(20, "B");
    List.of("A", "B", "C").forEach(site -> story.then(new Fault.Crash(us(8), site)));

    Report report = play(story);

    assertThat(report.promises().get("resume").checked()).isEqualTo(20);
    assertThat(report.steering().viewersAtEnd().values()).allMatch(viewers -> viewers <= 10);
  }

  @Test
  void refugesThatAreFullTakeThemToo() throws IOException {
    Story story =
        new Story(22).inARow("A", "B", "C", "D", "E").unsteered().admitting(10).viewers(10, "B");
    for (String site : List.of("D", "E")) {
      IntStream.range(0, 10).forEach(i -> story.viewer(site + i, site, 0));
    }
    List.of("A", "B", "C").forEach(site -> story.then(new Fault.Crash(us(8), site)));

    assertThat(play(story).promises().get("resume").checked()).isEqualTo(10);
  }

  @Test
  void viewersOnThinLinksStartInTimeWhileTheirRegionIsDown() throws IOException {
    Story story = new Story(16).inARow(ROW).admitting(10);
    for (int i = 0; i < 11; i++) {
      story.viewer("v" + i, "B", 3 + 0.3 * i, 2.2 + 0.1 * i);
    }
    for (String site : List.of("A", "B", "C")) {
      story.then(new Fault.Crash(us(2), site)).then(new Fault.Restart(us(8), site, false));
    }

    assertThat(play(story).promises().get("base_deadline").checked()).isGreaterThan(80);
  }

  @Test
  void theViewersOfASiteThatIsFrozenMostOfTheTimeAreWithinADecibelAfterTenSeconds()
      throws IOException {
    Report before = play(greyFromFiveSeconds(15));
    Report after = play(greyFromFiveSeconds(25));

    assertThat(meanDbBetween(before, after, "A"))
        .isGreaterThan(meanDbBetween(before, after, "B") - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B", "C"})
  void aFreePlaceGoesWithinThreeSecondsToTheLongestWaiter(String freed) throws IOException {
    Story story = new Story(20).inARow("A", "B", "C").unsteered().admitting(1);
    // Once no neighbor has room, a site takes as many base layers as fit, which is three.
    for (String site : List.of("A", "B", "C")) {
      story.staying(site.equals(freed) ? 15 : 20).viewer(site + 1, site, 0);
      story.staying(20).viewer(site + 2, site, 1).viewer(site + 3, site, 2);
    }
    story.viewer("first", "B", 6).viewer("second", "B", 10).viewer("newcomer", freed, 15);

    story.simulation().check(folder);

    assertThat(Story.lines(folder, "first", "welcome").getFirst().atS()).isBetween(15.0, 18.0);
    assertThat(Story.sitesOf(folder, "second")).isEmpty();
    assertThat(Story.sitesOf(folder, "newcomer")).isEmpty();
  }

  private static Story greyFromFiveSeconds(int untilS) {
    Story story = new Story(untilS).admitting(40).viewers(20, "A").viewers(20, "B");
    for (long atUs = us(5); atUs < us(untilS); atUs += us(0.3)) {
      story.then(new Fault.Pause(atUs, "A", us(0.25)));
    }
    return story;
  }

  /** Of the viewers whose home it is, in the time that the longer run adds. */
  private static double meanDbBetween(Report shorter, Report longer, String home) {
    var first = shorter.sites().get(home).quality();
    var all = longer.sites().get(home).quality();
    return (all.view().meanDb() * all.viewerSeconds()
            - first.view().meanDb() * first.viewerSeconds())
        / (all.viewerSeconds() - first.viewerSeconds());
  }

  /** No promise may be broken, or need an excuse. */
  private Report play(Story story) throws IOException {
    Simulation.Checked result = story.simulation().check(Files.createTempDirectory(folder, "run"));
    assertThat(result.verdict().promises().values())
        .as(result.verdict().summary())
        .allMatch(tally -> tally.violations() + tally.excused() + tally.undecided() == 0);
    return result.report();
  }
}
