package com.lumendome.lab.scenario;

import com.lumendome.config.SitePlace;
import com.lumendome.lab.heads.TraceFiles;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.link.LinkTraceFiles;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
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
          "  - {id: %s, seconds: %d, %s%s%s%s}\n"
              .formatted(
                  show.id(),
                  show.seconds(),
                  source(show),
                  show.history().isEmpty() ? "" : ", history: " + history,
                  realSize(show.realSize()),
                  show.showingAtUs()
                      .map(us -> ", showing_at_s: " + plain(BigDecimal.valueOf(us, 6)))
                      .orElse("")));
    }
    yaml.append("sites:\n");
    for (Site site : MachineSpread.wholeSites(scenario)) {
      yaml.append(
          "  - {id: %s, link_mbps: %s, neighbors: %s%s%s%s%s%s%s}\n"
              .formatted(
                  site.id(),
                  plain(BigDecimal.valueOf(site.linkMbps())),
                  site.neighbors(),
                  place(site.place()),
                  detours(site),
                  realSize(site.realSize()),
                  site.cores().isPresent() ? ", cores: " + site.cores().getAsInt() : "",
                  site.queueUs() == Site.USUAL_QUEUE_US
                      ? ""
                      : ", queue_ms: " + site.queueUs() / 1e3,
                  site.networkShare() == 1 ? "" : ", network_share: " + site.networkShare()));
    }
    writeViewers(scenario, folder.resolve("viewers.csv"))
        .forEach((trace, name) -> files.put(name, trace));
    files.entrySet().parallelStream()
        .forEach(file -> write(file.getValue(), folder.resolve(file.getKey())));
    return yaml.append("viewers: viewers.csv\n").toString();
  }

  private static String source(Show show) {
    Film video = show.video();
    return video == null
        ? "seed: " + show.seed()
        : "video: %s, codec: %s%s"
            .formatted(
                quoted(video.file()),
                video.codec().name().toLowerCase(Locale.ROOT),
                video.tiles().map(tiles -> ", tiles: " + quoted(tiles)).orElse(""));
  }

  private static String quoted(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }

  private static String place(SitePlace place) {
    return place.region().map(name -> ", region: " + name).orElse("")
        + place.fillMbps().map(mbps -> ", fill_mbps: " + plain(BigDecimal.valueOf(mbps))).orElse("")
        + place.location().map(point -> ", location: " + point.asList()).orElse("")
        + place.edges().map(edges -> ", edges: " + edges.count()).orElse("");
  }

  private static String detours(Site site) {
    return site.detoursUs().isEmpty()
        ? ""
        : site.detoursUs().entrySet().stream()
            .map(detour -> detour.getKey() + ": " + plain(BigDecimal.valueOf(detour.getValue(), 3)))
            .collect(Collectors.joining(", ", ", detour_ms: {", "}"));
  }

  private static String realSize(boolean realSize) {
    return realSize ? ", real_size: true" : "";
  }

  /** Returns the name that each trace was given. */
  private static Map<TraceSource, String> writeViewers(Scenario scenario, Path file)
      throws IOException {
    Map<TraceSource, String> names = new HashMap<>();
    Map<LinkTrace, String> linkNames = new HashMap<>();
    try (CSVPrinter out =
        CSVFormat.DEFAULT
            .builder()
            .setRecordSeparator('\n')
            .get()
            .print(Files.newBufferedWriter(file))) {
      boolean clean = scenario.viewers().stream().allMatch(viewer -> viewer.conditions().clean());
      List<String> header = new ArrayList<>(ViewersFile.COLUMNS);
      header.addAll(
          clean ? List.of() : List.of("loss_pct", "link_trace", "link_start_s", "batch_ms"));
      out.printRecord(header);
      for (Viewer viewer : scenario.viewers()) {
        List<String> cells =
            new ArrayList<>(
                List.of(
                    viewer.id(),
                    scenario.site(viewer.site()).machines().site(),
                    viewer.show(),
                    plain(BigDecimal.valueOf(viewer.joinUs(), 6)),
                    plain(BigDecimal.valueOf(viewer.startUs(), 6)),
                    plain(BigDecimal.valueOf(viewer.watchUs(), 6)),
                    plain(BigDecimal.valueOf(viewer.linkMbps())),
                    plain(BigDecimal.valueOf(viewer.rttUs(), 3)),
                    names.computeIfAbsent(viewer.trace(), _ -> "traces/" + viewer.id() + ".csv")));
        if (!clean) {
          cells.addAll(linkCells(viewer, linkNames, file));
          cells.add(plain(BigDecimal.valueOf(viewer.conditions().batchUs(), 3)));
        }
        out.printRecord(cells);
      }
    }
    return names;
  }

  /** Writes the viewer's link trace beside {@code viewersFile}, unless it has a name already. */
  private static List<String> linkCells(
      Viewer viewer, Map<LinkTrace, String> names, Path viewersFile) throws IOException {
    String lossPct = plain(BigDecimal.valueOf(viewer.conditions().lossPct()));
    LinkTrace trace = viewer.conditions().trace();
    if (trace == null) {
      return List.of(lossPct, "", "");
    }
    String name = names.get(trace.startingAt(0));
    if (name == null) {
      name = "links/" + viewer.id() + (trace.dropsAtZero() ? ".csv" : ".down");
      names.put(trace.startingAt(0), name);
      Files.createDirectories(viewersFile.resolveSibling("links"));
      try (Writer out = Files.newBufferedWriter(viewersFile.resolveSibling(name))) {
        LinkTraceFiles.write(trace, out);
      }
    }
    return List.of(lossPct, name, plain(BigDecimal.valueOf(trace.startUs(), 6)));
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
