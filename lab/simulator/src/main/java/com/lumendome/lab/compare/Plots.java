package com.lumendome.lab.compare;

import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What is plotted of a comparison. Except for quality against link, that is its first seed. */
final class Plots {
  private static final List<Double> PERCENTS = List.of(0.1, 0.2, 0.5, 1., 2., 5., 10., 20., 50.);

  private Plots() {}

  static List<Plot> of(Comparison comparison) {
    List<Report> firsts =
        comparison.policies().stream()
            .map(policy -> comparison.atEqualLink(policy).reports().getFirst())
            .toList();
    List<Plot> plots = new ArrayList<>();
    Stream.of(Measure.values()).forEach(measure -> plots.add(againstLink(comparison, measure)));
    plots.add(distribution(firsts));
    plots.add(timeline(firsts));
    return plots;
  }

  private static Plot againstLink(Comparison comparison, Measure measure) {
    Plot plot =
        new Plot(
            "link-" + measure.name().toLowerCase(Locale.ROOT),
            "Quality against link: " + measure.label(),
            "site link, times the scenario's");
    for (String policy : comparison.policies()) {
      comparison.curve(policy, measure).forEach((scale, db) -> plot.point(policy, scale, db));
    }
    if (measure != Measure.TURN) {
      comparison
          .pictures()
          .untiled()
          .map(rival -> rival.figures().get(PictureMeasure.valueOf(measure.name())))
          .ifPresent(db -> plot.point(UntiledRival.NAME, 1, db));
    }
    plot.markPoints();
    plot.logarithmic(
        comparison.reports().stream().map(Report::linkScale).distinct().sorted().toList());
    Double targetDb = comparison.targetDb(measure);
    if (targetDb != null) {
      plot.level(targetDb);
    }
    return plot;
  }

  private static Plot distribution(List<Report> reports) {
    Plot plot =
        new Plot("distribution", "Viewer-seconds, on the same link", "% that are at or below");
    for (Report report : reports) {
      report.distribution().stream()
          .filter(share -> share.percent() < 100)
          .forEach(share -> plot.point(report.policy(), share.percent(), share.db()));
    }
    plot.logarithmic(PERCENTS);
    return plot;
  }

  /** From before the first moment at which half the crowd is turning, until it has turned back. */
  private static Plot timeline(List<Report> reports) {
    Timeline.Point herd =
        reports.getFirst().timeline().stream()
            .filter(point -> point.turningShare() >= 0.5)
            .findFirst()
            .orElse(null);
    String title =
        herd == null
            ? "Mean quality, on the same link"
            : String.format(
                Locale.ROOT, "A firework: half of all heads turn at %.1f s", herd.atS());
    Plot plot = new Plot("timeline", title, "seconds into the run");
    for (Report report : reports) {
      report.timeline().stream()
          .filter(point -> herd == null || Math.abs(point.atS() - herd.atS() - 2.5) <= 5)
          .forEach(point -> plot.point(report.policy(), point.atS(), point.meanDb()));
    }
    return plot;
  }
}
