package com.lumendome.lab.report;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.sim.Story;
import java.util.List;
import java.util.Map;

/** Makes reports of a scenario with the sites A and B, from scores that a test has filled in. */
public final class Reports {
  private Reports() {}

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
