package com.lumendome.lab.report;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.sim.Story;
import java.util.List;
import java.util.Map;

/** Makes reports of a scenario with the sites A and B, from scores that a test has filled in. */
public final class Reports {
  private Reports() {}

  /** The mean quality from some time on, such as when the buffers have filled. */
  public static double meanDbFrom(Report report, double fromS) {
    return report.timeline().stream()
        .filter(point -> point.atS() >= fromS)
        .mapToDouble(Timeline.Point::meanDb)
        .average()
        .orElseThrow();
  }

  public static Report of(Scores scores, Fault... faults) {
    RunFacts facts =
        new RunFacts(
            new Story(10).scenario(),
            "run",
            "lumen",
            "loopback",
            1,
            1,
            List.of(faults),
            Map.of(),
            null);
    return Report.of(facts, scores, null);
  }
}
