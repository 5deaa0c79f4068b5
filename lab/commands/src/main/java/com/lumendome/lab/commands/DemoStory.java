package com.lumendome.lab.commands;

import com.lumendome.cli.access.WatchLink;
import com.lumendome.config.ClusterFile;
import com.lumendome.lab.heads.Fireworks;
import com.lumendome.lab.report.Timeline;
import com.lumendome.lab.run.RunListener;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the demo in words as it plays, and charts it afterwards. */
final class DemoStory implements RunListener, AutoCloseable {
  private static final long SECOND_US = 1_000_000;
  private static final double CHART_FROM_DB = 20;
  private static final double MARKS_PER_DB = 1.5;

  private final Scenario scenario;
  private final RunProgress progress;
  private final Map<Long, String> eventBySecond = new HashMap<>();
  private @Nullable Dashboard dashboard;

  DemoStory(Scenario scenario, PrintWriter out) {
    this.scenario = scenario;
    this.progress = new RunProgress(out);
    // All playheads agree, and stand at the start of the show when the first frame is due.
    long showSeed = scenario.shows().getFirst().seed();
    for (Fireworks.Burst burst : Fireworks.SHOWN.bursts(showSeed, scenario.durationUs())) {
      eventBySecond.put(
          (burst.mediaUs() + Scenario.STARTUP_US) / SECOND_US, "a firework: 80% of heads turn");
    }
    for (Fault fault : scenario.faults()) {
      String event =
          fault.target() + (fault instanceof Fault.Crash ? " loses power" : " starts again");
      eventBySecond.merge(fault.atUs() / SECOND_US, event, (first, next) -> first + "; " + next);
    }
  }

  void introduce() {
    step(
        "%d simulated viewers will watch a 360-degree concert from %d sites, on real processes."
            .formatted(scenario.viewers().size(), scenario.sites().size()));
    step("As they join, the full site steers some of them to its quiet neighbor.");
  }

  @Override
  public void step(String what) {
    progress.step(what);
  }

  @Override
  public void ready(Path clusterFile) {
    try {
      dashboard = Dashboard.start(clusterFile);
      step("Dashboard: " + dashboard.link());
      WatchLink watch = new WatchLink(ClusterFile.read(clusterFile), dashboard.link());
      step(
          watch.browsersDistrustHome()
              ? "To watch in a browser, run it with --keep."
              : watch.invitation());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public void playing(long atUs, long durationUs, int viewers, double gbps) {
    String event = eventBySecond.get(atUs / SECOND_US);
    if (event != null && atUs < durationUs) {
      step(String.format(Locale.ROOT, "%5d s: %s", atUs / SECOND_US, event));
    }
    progress.playing(atUs, durationUs, viewers, gbps);
  }

  @Override
  public void fault(Fault fault) {
    // Told with the other events of its second.
  }

  /** The mean quality of what was on screen in each second. */
  String chart(List<Timeline.Point> timeline) {
    Map<Long, Double> dbBySecond =
        timeline.stream()
            .filter(point -> point.atS() * SECOND_US < scenario.durationUs())
            .collect(
                Collectors.groupingBy(
                    point -> (long) point.atS(),
                    TreeMap::new,
                    Collectors.averagingDouble(Timeline.Point::meanDb)));
    StringBuilder chart =
        new StringBuilder(
            scenario.shows().getFirst().video() == null
                ? "\nModelled PSNR on screen (a stall is 20 dB, the base layer 30):\n"
                : "\nPSNR on screen, from each tile's measured one (a stall is 20 dB):\n");
    dbBySecond.forEach(
        (second, db) -> {
          String bar = "#".repeat((int) Math.round(Math.max(0, db - CHART_FROM_DB) * MARKS_PER_DB));
          String event = eventBySecond.getOrDefault(second, "");
          String line =
              String.format(Locale.ROOT, "%5d s %5.1f dB %-34s %s", second, db, bar, event);
          chart.append(line.stripTrailing()).append('\n');
        });
    return chart.toString();
  }

  @Override
  public void close() {
    progress.close();
    if (dashboard != null) {
      dashboard.close();
    }
  }
}
