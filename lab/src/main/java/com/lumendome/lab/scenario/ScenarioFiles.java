package com.lumendome.lab.scenario;

import com.lumendome.lab.heads.TraceFiles;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** Spells out a generated scenario's shows, sites, viewers and traces as plain files. */
public final class ScenarioFiles {
  private ScenarioFiles() {}

  /**
   * Writes {@code viewers.csv} and every trace into a folder.
   *
   * @return the YAML that stands in for the {@code generate} block of a file in that folder
   */
  public static String expand(Scenario scenario, Path folder) throws IOException {
    Map<String, TraceSource> files = new HashMap<>();
    StringBuilder yaml = new StringBuilder("shows:\n");
    for (Show show : scenario.shows()) {
      String history = "history/" + show.id();
      for (int i = 0; i < show.history().size(); i++) {
        files.put("%s/%04d.csv".formatted(history, i + 1), show.history().get(i));
      }
      yaml.append(
          "  - {id: %s, seconds: %d, seed: %d%s%s}\n"
              .formatted(
                  show.id(),
                  show.seconds(),
                  show.seed(),
                  show.history().isEmpty() ? "" : ", history: " + history,
                  realSize(show.realSize())));
    }
    yaml.append("sites:\n");
    for (Site site : scenario.sites()) {
      yaml.append(
          "  - {id: %s, link_mbps: %s, neighbors: %s%s%s}\n"
              .formatted(
                  site.id(),
                  plain(BigDecimal.valueOf(site.linkMbps())),
                  site.neighbors(),
                  realSize(site.realSize()),
                  site.cores().isPresent() ? ", cores: " + site.cores().getAsInt() : ""));
    }
    writeViewers(scenario, folder.resolve("viewers.csv"))
        .forEach((trace, name) -> files.put(name, trace));
    files.entrySet().parallelStream()
        .forEach(file -> write(file.getValue(), folder.resolve(file.getKey())));
    return yaml.append("viewers: viewers.csv\n").toString();
  }

  private static String realSize(boolean realSize) {
    return realSize ? ", real_size: true" : "";
  }

  /** Returns the name that each trace was given. */
  private static Map<TraceSource, String> writeViewers(Scenario scenario, Path file)
      throws IOException {
    Map<TraceSource, String> names = new HashMap<>();
    try (CSVPrinter out =
        CSVFormat.DEFAULT
            .builder()
            .setRecordSeparator('\n')
            .get()
            .print(Files.newBufferedWriter(file))) {
      out.printRecord(
          "viewer", "site", "show", "join_s", "start_s", "watch_s", "link_mbps", "rtt_ms", "trace");
      for (Viewer viewer : scenario.viewers()) {
        out.printRecord(
            viewer.id(),
            viewer.site(),
            viewer.show(),
            plain(BigDecimal.valueOf(viewer.joinUs(), 6)),
            plain(BigDecimal.valueOf(viewer.startUs(), 6)),
            plain(BigDecimal.valueOf(viewer.watchUs(), 6)),
            plain(BigDecimal.valueOf(viewer.linkMbps())),
            plain(BigDecimal.valueOf(viewer.rttUs(), 3)),
            names.computeIfAbsent(viewer.trace(), _ -> "traces/" + viewer.id() + ".csv"));
      }
    }
    return names;
  }

  private static void write(TraceSource trace, Path file) {
    try {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      TraceFiles.write(trace.load(), file);
    } catch (IOException e) {
      throw new UncheckedIOException(file + ": cannot be written: " + e.getMessage(), e);
    }
  }

  private static String plain(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
