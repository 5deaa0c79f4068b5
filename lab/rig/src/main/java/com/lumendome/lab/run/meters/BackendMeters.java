package com.lumendome.lab.run.meters;

import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.run.Rig;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.lab.scenario.Scenario;
import java.util.Map;
import java.util.TreeMap;

/** What all but the sites use while viewers play: {@code backend.json}. */
public final class BackendMeters {
  record Figures(double cpuCores, double peakRssMb) {}

  private final Rig rig;
  private final double seconds;
  private final Map<String, Usage> atStart = new TreeMap<>();

  /** Starts to measure. */
  public BackendMeters(Scenario scenario, Rig rig) {
    this.rig = rig;
    seconds = scenario.durationUs() / 1e6;
    scenario.nodesAndBuckets().stream()
        .filter(node -> !scenario.isSite(node) && rig.has(node))
        .forEach(node -> atStart.put(node, rig.node(node).usage()));
  }

  /** Call this at the end of the run. */
  public void write() {
    Map<String, Figures> nodes = new TreeMap<>();
    atStart.forEach(
        (node, before) -> {
          Usage now = rig.node(node).usage();
          nodes.put(node, new Figures(now.coresSince(before, seconds), now.peakRssMb()));
        });
    ReportJson.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(rig.folder().root().resolve("backend.json"), nodes);
  }
}
