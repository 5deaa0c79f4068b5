package com.lumendome.bench.waits;

import static com.lumendome.bench.waits.Stopwatch.require;
import static com.lumendome.node.ops.Table.cell;

import com.lumendome.bench.waits.Stopwatch.Lap;
import com.lumendome.lab.report.Quality;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.report.SiteTally;
import com.lumendome.lab.report.ViewTally;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Adds up made-up scores into a report, in this process, as a real run does at its end. Every crowd
 * process has viewers on every site, so there are as many tallies as there can be.
 */
final class Reporting {
  private static final int VIEWERS = 4_000;
  private static final int SITES = 12;
  private static final int CROWDS = 5;
  private static final int SECONDS = 60;

  private final SplittableRandom random = new SplittableRandom(1);
  private final DoubleSummaryStatistics secondsDb = new DoubleSummaryStatistics();

  private Reporting() {}

  static void time(Stopwatch watch, Path folder, int scale) throws Exception {
    Scenario scenario =
        ScenarioReader.read(
            Files.writeString(
                folder.resolve("scenario.yaml"),
                "{name: fleet, seed: 1, duration_s: %d, generate: {viewers: %d, sites: %d}}"
                    .formatted(SECONDS, VIEWERS * scale, SITES * scale)));
    Reporting made = new Reporting();
    int crowds = CROWDS * scale;
    for (int crowd = 0; crowd < crowds; crowd++) {
      Scores scores = new Scores();
      for (int viewer = crowd; viewer < scenario.viewers().size(); viewer += crowds) {
        made.watch(scores.site(scenario.viewers().get(viewer).site()));
      }
      scores.write(folder, "crowd" + crowd);
    }
    RunFacts facts =
        new RunFacts(scenario, "run", "lumen", "loopback", 1, 1, List.of(), Map.of(), null);
    watch.repeat(
        "The report",
        cell("%,d viewers", VIEWERS * scale) + cell(" from %d crowds, 60 s", crowds),
        () -> {
          long startNs = System.nanoTime();
          Report report = Report.of(facts, Scores.read(folder), null);
          report.write(folder);
          Lap lap = Lap.since(startNs, null);
          Quality quality = Objects.requireNonNull(report.quality());
          require(
              quality.viewerSeconds() == made.secondsDb.getCount()
                  && Math.abs(quality.view().meanDb() - made.secondsDb.getAverage()) < 0.001,
              "the report does not add up to its scores");
          return lap;
        });
  }

  private void watch(SiteTally home) {
    home.ready(random.nextLong(1_000_000));
    for (int second = 0; second < SECONDS; second++) {
      double db = random.nextGaussian(38, 2);
      secondsDb.accept(db);
      for (ViewTally view : List.of(home.quality().view(), home.quality().wideView())) {
        view.frame(db, 0, false);
        view.second(db);
      }
      home.regranted(random.nextLong(100_000), true);
    }
  }
}
