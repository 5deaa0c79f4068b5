package com.lumendome.lab.scenario;

import static com.lumendome.media.Grid.SEGMENT_US;

import com.lumendome.lab.heads.TraceFiles;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Trace;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a scenario's trace files before it is played, and compares each with the stretch of the
 * show that it is used for. A head is held still outside its trace, which flatters every policy.
 */
public final class TraceReview {
  private static final Logger LOG = LoggerFactory.getLogger(TraceReview.class);
  private static final int MAX_WARNINGS = 10;

  /** Recordings start and end a little inside their video. */
  private static final double MIN_COVERED = 0.9;

  private record Span(long fromUs, long untilUs) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "from %.1f to %.1f s", fromUs / 1e6, untilUs / 1e6);
    }
  }

  private record Recording(Span span, boolean moves) {}

  private final Map<Path, Recording> recordings = new HashMap<>();
  private final Set<String> doubts = new LinkedHashSet<>();

  private TraceReview() {}

  /** Refuses traces that cannot be right, warns of doubtful ones, and returns the scenario. */
  public static Scenario checked(Scenario scenario) {
    List<String> doubts = doubts(scenario);
    doubts.stream().limit(MAX_WARNINGS).forEach(LOG::warn);
    if (doubts.size() > MAX_WARNINGS) {
      LOG.warn("and {} more like these", doubts.size() - MAX_WARNINGS);
    }
    return scenario;
  }

  static List<String> doubts(Scenario scenario) {
    TraceReview review = new TraceReview();
    Map<String, Long> showUs = new HashMap<>();
    for (Scenario.Show show : scenario.shows()) {
      showUs.put(show.id(), show.seconds() * SEGMENT_US);
      for (TraceSource trace : show.history()) {
        review.use(trace, new Span(0, show.seconds() * SEGMENT_US), false);
      }
    }
    for (Scenario.Viewer viewer : scenario.viewers()) {
      long playedUs = scenario.leaveUs(viewer) - scenario.startAtUs(viewer);
      long untilUs = Math.min(viewer.startUs() + playedUs, showUs.getOrDefault(viewer.show(), 0L));
      if (untilUs > viewer.startUs()) {
        review.use(viewer.trace(), new Span(viewer.startUs(), untilUs), true);
      } else if (viewer.trace() instanceof TraceSource.File(Path file)) {
        review.read(file);
      }
    }
    return List.copyOf(review.doubts);
  }

  /** An earlier viewer may have seen any part of a show, so only a scored one must cover it. */
  private void use(TraceSource source, Span used, boolean scored) {
    if (!(source instanceof TraceSource.File(Path file)) || !read(file).moves()) {
      return;
    }
    Span span = read(file).span();
    String misfit = "%s: the trace runs %s of the show".formatted(file, span);
    if (span.fromUs() >= used.untilUs()) {
      String cause = "%s, but is used %s; t_ms counts from the start of the show";
      if (scored) {
        throw new BadInputException(cause.formatted(misfit, used));
      }
      doubts.add(cause.formatted(misfit, used));
    }
    long coveredUs =
        Math.min(span.untilUs(), used.untilUs()) - Math.max(span.fromUs(), used.fromUs());
    if (scored && coveredUs < MIN_COVERED * (used.untilUs() - used.fromUs())) {
      doubts.add(misfit + ", and a viewer watches more than that, with its head held still");
    }
  }

  private Recording read(Path file) {
    return recordings.computeIfAbsent(file, _ -> describe(TraceFiles.read(file, doubts::add)));
  }

  private static Recording describe(Trace trace) {
    boolean moves = false;
    for (int i = 1; i < trace.size() && !moves; i++) {
      moves = !trace.pose(i).equals(trace.pose(0));
    }
    return new Recording(new Span(trace.timeUs(0), trace.endUs()), moves);
  }
}
