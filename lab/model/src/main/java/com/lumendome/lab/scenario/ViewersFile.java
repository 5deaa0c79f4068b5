package com.lumendome.lab.scenario;

import com.lumendome.lab.csv.CsvTable;
import com.lumendome.lab.csv.Row;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.link.LinkTraceFiles;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a scenario's table of viewers. */
final class ViewersFile {
  static final List<String> COLUMNS =
      List.of(
          "viewer", "site", "show", "join_s", "start_s", "watch_s", "link_mbps", "rtt_ms", "trace");
  private static final int MAX_VIEWERS = 1_000_000;
  private static final int MAX_NAME_BYTES = 64;
  private static final int MAX_RTT_MS = 10_000;

  private final Path folder;
  private final long durationUs;
  private final Map<String, Show> shows;
  private final Map<String, Site> sites;
  private final Map<String, Long> lineOfViewer = new HashMap<>();
  private final Map<String, TraceSource> traces = new HashMap<>();
  private final Map<String, LinkTrace> linkTraces = new HashMap<>();

  /** Trace paths are relative to {@code folder}, which is the scenario's. */
  ViewersFile(Path folder, long durationUs, List<Show> shows, List<Site> sites) {
    this.folder = folder;
    this.durationUs = durationUs;
    this.shows = shows.stream().collect(Collectors.toMap(Show::id, Function.identity()));
    this.sites = sites.stream().collect(Collectors.toMap(Site::id, Function.identity()));
  }

  List<Viewer> read(Path file) {
    List<Viewer> viewers = new ArrayList<>();
    CsvTable.read(file, COLUMNS, row -> viewers.add(viewer(row)));
    if (viewers.isEmpty()) {
      throw new BadInputException(file + ": there are no viewers");
    }
    return viewers;
  }

  private Viewer viewer(Row row) {
    String name = name(row);
    String site = row.text("site");
    Site home = sites.get(site);
    if (home == null) {
      throw row.error("the scenario has no site '" + site + "'");
    }
    Show show = shows.get(row.text("show"));
    if (show == null) {
      throw row.error("the scenario has no show '" + row.text("show") + "'");
    }
    if (show.realSize() != home.realSize()) {
      throw row.error("'" + show.id() + "' and '" + site + "' need the same real_size");
    }
    long joinUs = microseconds(row, "join_s");
    if (joinUs >= durationUs) {
      throw row.error("join_s " + row.text("join_s") + " is not before the end of the run");
    }
    long startUs = show.startUs(joinUs, microseconds(row, "start_s"));
    if (startUs >= show.seconds() * 1_000_000L) {
      String column = show.showingAtUs().isPresent() ? "join_s" : "start_s";
      throw row.error(column + " " + row.text(column) + " is not before the end of the show");
    }
    long watchUs = microseconds(row, "watch_s");
    LinkTrace linkTrace = linkTrace(row);
    double linkMbps =
        linkTrace == null
            ? row.number("link_mbps", 0, ScenarioReader.MAX_LINK_MBPS)
            : linkTrace.meanMbps();
    double lossPct =
        row.text("loss_pct").isEmpty() ? 0 : row.number("loss_pct", 0, LinkConditions.MAX_LOSS_PCT);
    double batchMs =
        row.text("batch_ms").isEmpty() ? 0 : row.number("batch_ms", 0, LinkConditions.MAX_BATCH_MS);
    if (watchUs == 0 || linkMbps == 0) {
      throw row.error((watchUs == 0 ? "watch_s" : "link_mbps") + " should be above 0");
    }
    long rttUs = Math.round(row.number("rtt_ms", 0, MAX_RTT_MS) * 1e3);
    TraceSource trace =
        traces.computeIfAbsent(row.text("trace"), path -> new TraceSource.File(file(row, path)));
    if (show.history().contains(trace)) {
      throw row.error("the trace " + row.text("trace") + " is also in the show's history");
    }
    return new Viewer(
        name,
        site,
        show.id(),
        joinUs,
        startUs,
        watchUs,
        linkMbps,
        rttUs,
        trace,
        new LinkConditions(lossPct, linkTrace, Math.round(batchMs * 1e3)));
  }

  private @Nullable LinkTrace linkTrace(Row row) {
    boolean hasStart = !row.text("link_start_s").isEmpty();
    if (row.text("link_trace").isEmpty()) {
      if (hasStart) {
        throw row.error("link_start_s needs a link_trace");
      }
      return null;
    }
    return linkTraces
        .computeIfAbsent(row.text("link_trace"), path -> LinkTraceFiles.read(file(row, path)))
        .startingAt(hasStart ? microseconds(row, "link_start_s") : 0);
  }

  private String name(Row row) {
    String name = row.text("viewer");
    if (name.isEmpty() || name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      throw row.error("a viewer's name takes 1 to " + MAX_NAME_BYTES + " bytes");
    }
    if (name.startsWith(Scenario.HISTORY_PREFIX)) {
      throw row.error("names that start with '" + Scenario.HISTORY_PREFIX + "' are for history");
    }
    Long first = lineOfViewer.put(name, row.line());
    if (first != null) {
      throw row.error("the viewer '" + name + "' is already on line " + first);
    }
    if (lineOfViewer.size() > MAX_VIEWERS) {
      throw row.error("a scenario has at most " + MAX_VIEWERS + " viewers");
    }
    return name;
  }

  private Path file(Row row, String path) {
    try {
      Path file = ScenarioReader.resolve(folder, path);
      if (Files.isRegularFile(file)) {
        return file;
      }
      throw row.error("there is no trace file '" + path + "' in " + folder);
    } catch (InvalidPathException e) {
      throw row.error("the trace's path is not valid: " + e.getReason());
    }
  }

  private static long microseconds(Row row, String column) {
    return Math.round(row.number(column, 0, Manifest.MAX_SEGMENTS) * 1e6);
  }
}
