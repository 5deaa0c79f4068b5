package com.lumendome.bench;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Cheat;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.Simulation.Split;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Plays one show honestly, and again with some viewers cheating in each way. */
@Command(name = "cheaters", description = "Measures what lying in bids gains, and costs others.")
final class Cheaters implements Callable<Integer> {
  @Option(names = "--viewers", description = "Viewers, with 5 Mbps of link for each.")
  int viewers = 200;

  @Option(names = "--every", description = "One viewer in this many cheats.")
  int every = 20;

  @Option(names = "--seconds", description = "The length of each run.")
  int seconds = 60;

  @Option(names = "--seed", description = "Seeds below 100 are for tuning.")
  int seed = 1001;

  @Override
  public Integer call() throws IOException {
    System.out.println(
        "| Timing | Cheat | Cheaters' `mean_db` | Others' `mean_db` |\n|---|---|---|---|");
    List<Cheat> cheats = List.of(Cheat.values());
    for (String timing : List.of("aligned", "spread")) {
      Scenario scenario = SmallShow.of(timing, seed, seconds, viewers, "");
      Simulation simulation =
          new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets());
      List<Split> runs = cheats.parallelStream().map(it -> simulation.measure(it, every)).toList();
      Split honest = runs.getFirst();
      for (int i = 1; i < runs.size(); i++) {
        System.out.printf(
            "| %s | %s | %+.2f | %+.2f |%n",
            timing,
            cheats.get(i),
            meanDb(runs.get(i).cheaters()) - meanDb(honest.cheaters()),
            meanDb(runs.get(i).honest()) - meanDb(honest.honest()));
      }
    }
    return 0;
  }

  private static double meanDb(Report report) {
    return Objects.requireNonNull(report.quality()).view().meanDb();
  }
}
