package com.lumendome.lab.run.meters;

import com.lumendome.lab.report.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How the picture and each node's memory change over a long run, in equal parts of it. */
public final class DriftMeter {
  private static final int PARTS = 10;

  /** A shorter run is all warming up. */
  private static final long LEAST_US = 600_000_000;

  private final long durationUs;
  private final Map<String, List<Optional<Long>>> residentMb = new TreeMap<>();
  private int sampled;

  public DriftMeter(long durationUs) {
    this.durationUs = durationUs;
  }

  /** Whether a part has ended that has no sample yet. */
  public boolean isDue(long atUs) {
    return durationUs >= LEAST_US && atUs >= endUs(sampled);
  }

  /** Takes every node's resident memory, which is empty while it is down. */
  public void sample(Map<String, Optional<Long>> nodesMb) {
    nodesMb.forEach((node, mb) -> residentMb.computeIfAbsent(node, _ -> new ArrayList<>()).add(mb));
    sampled++;
  }

  /** A table for the run's summary, or nothing if the run was short. */
  public String summary(List<Timeline.Point> timeline) {
    if (sampled == 0) {
      return "";
    }
    StringBuilder table = new StringBuilder("\n");
    table.append(row("Until minute", parts().mapToObj(it -> format(0, endUs(it) / 6e7)).toList()));
    table.append(row("mean_db", parts().mapToObj(it -> meanDb(timeline, it)).toList()));
    residentMb.forEach(
        (node, all) ->
            table.append(
                row(
                    node + ", MB",
                    all.stream().map(mb -> mb.map(String::valueOf).orElse("-")).toList())));
    return table.toString();
  }

  private IntStream parts() {
    return IntStream.range(0, sampled);
  }

  private long endUs(int part) {
    return durationUs * (part + 1) / PARTS;
  }

  private String meanDb(List<Timeline.Point> timeline, int part) {
    return timeline.stream()
        .filter(it -> it.atS() * 1e6 >= endUs(part - 1) && it.atS() * 1e6 < endUs(part))
        .mapToDouble(Timeline.Point::meanDb)
        .average()
        .stream()
        .mapToObj(db -> format(2, db))
        .findAny()
        .orElse("-");
  }

  private static String format(int decimals, double value) {
    return String.format(Locale.ROOT, "%." + decimals + "f", value);
  }

  private static String row(String name, List<String> cells) {
    return cells.stream()
        .map("%7s"::formatted)
        .collect(Collectors.joining("", "  %-16s".formatted(name), "\n"));
  }
}
