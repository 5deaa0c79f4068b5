package com.lumendome.lab.compare;

import static com.lumendome.node.ops.Table.cell;
import static com.lumendome.node.ops.Table.percent;

import com.lumendome.lab.report.Quality;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.sim.Simulation.Measured;
import com.lumendome.node.ops.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one scenario under several policies, link scales and seeds. Its figures are means
 * over the seeds.
 *
 * @param runs policy by policy, each with a link scale of 1 among its own; the first policy is the
 *     one that the others are measured against
 */
public record Comparison(List<Measured> runs, PictureComparison pictures) {
  /** A table with its caption. */
  record Section(String caption, Table table) {}

  public List<Report> reports() {
    return runs.stream().map(Measured::report).toList();
  }

  public List<String> policies() {
    return reports().stream().map(Report::policy).distinct().toList();
  }

  public Repeats atEqualLink(String policy) {
    return at(policy, 1);
  }

  /** The link that a policy needs to match the first policy's figure. Null if that is unknown. */
  public @Nullable BreakEven breakEven(String policy, Measure measure) {
    Double targetDb = targetDb(measure);
    NavigableMap<Double, Double> curve = curve(policy, measure);
    return targetDb == null || curve.isEmpty() ? null : BreakEven.of(curve, targetDb);
  }

  public String text() {
    StringBuilder text = new StringBuilder(title()).append('\n');
    for (Section section : sections()) {
      text.append('\n').append(section.caption()).append('\n').append(section.table().text());
    }
    return text.toString();
  }

  /** Whether the policy has reached each figure of the first policy and of any untiled stream. */
  boolean matches(String policy) {
    return pictures.matches(policy)
        && Stream.of(Measure.values())
            .allMatch(
                measure -> {
                  Double targetDb = targetDb(measure);
                  return targetDb == null
                      || curve(policy, measure).values().stream().anyMatch(db -> db >= targetDb);
                });
  }

  @Nullable Double targetDb(Measure measure) {
    return first().mean(measure::of);
  }

  /** Decibels by link scale. */
  NavigableMap<Double, Double> curve(String policy, Measure measure) {
    NavigableMap<Double, Double> curve = new TreeMap<>();
    for (double scale : of(policy).map(Report::linkScale).distinct().toList()) {
      Double db = at(policy, scale).mean(measure::of);
      if (db != null) {
        curve.put(scale, db);
      }
    }
    return curve;
  }

  String title() {
    Report report = runs.getFirst().report();
    return report.scenario()
        + cell(": %,d viewers", report.viewers())
        + cell(" for %.0f s, simulated", report.durationS())
        + (seeds() > 1 ? cell(", the mean of %d seeds", seeds()) : "");
  }

  List<Section> sections() {
    String first = policies().getFirst();
    List<Section> sections = new ArrayList<>();
    sections.add(new Section("On the same link (modelled PSNR, dB)", equalLink()));
    if (policies().size() > 1) {
      sections.add(
          new Section(
              "Against " + first + ": dB on the same link, and the link needed to match it",
              gaps()));
    }
    if (seeds() > 1) {
      sections.add(
          new Section("The worst 5% over the seeds, and its gap to " + first + ", dB", spreads()));
    }
    sections.addAll(pictures.sections());
    return sections;
  }

  private int seeds() {
    return first().reports().size();
  }

  private Repeats first() {
    return atEqualLink(runs.getFirst().report().policy());
  }

  private Repeats at(String policy, double linkScale) {
    return new Repeats(of(policy).filter(report -> report.linkScale() == linkScale).toList());
  }

  private Stream<Report> of(String policy) {
    return reports().stream().filter(report -> report.policy().equals(policy));
  }

  private Table equalLink() {
    Table table =
        new Table(
            "policy",
            "worst 5%",
            "mean",
            "turning",
            "worst 5%, 110 x 96",
            "turn base",
            "wasted",
            "stalled");
    for (String policy : policies()) {
      Repeats own = atEqualLink(policy);
      table.row(
          policy,
          cell("%.2f", own.mean(Measure.WORST5::of)),
          cell("%.2f", own.mean(Measure.MEAN::of)),
          cell("%.2f", own.mean(Measure.TURN::of)),
          cell("%.2f", own.mean(quality -> quality.wideView().worst5Db())),
          percent(own.mean(quality -> quality.view().turnBaseShare())),
          percent(own.mean(Quality::wastedShare)),
          cell("%.1f s", own.mean(Quality::stallS)));
    }
    return table;
  }

  private Table gaps() {
    List<String> heads = new ArrayList<>();
    Stream.of(Measure.values()).forEach(measure -> heads.addAll(List.of(measure.label(), "link")));
    Table table = new Table(Repeats.row("policy", heads));
    for (String policy : policies().subList(1, policies().size())) {
      List<String> cells = new ArrayList<>();
      for (Measure measure : Measure.values()) {
        Spread gap = atEqualLink(policy).above(first(), measure);
        BreakEven even = breakEven(policy, measure);
        cells.add(cell("%+.2f", gap == null ? null : gap.mean()));
        cells.add(even == null ? "-" : even.text());
      }
      table.row(Repeats.row(policy, cells));
    }
    return table;
  }

  private Table spreads() {
    List<String> heads = new ArrayList<>(Spread.HEADS);
    Spread.HEADS.forEach(head -> heads.add("gap: " + head));
    Table table = new Table(Repeats.row("policy", heads));
    for (String policy : policies()) {
      Repeats own = atEqualLink(policy);
      List<String> cells = new ArrayList<>(Spread.cells(own.spread(Measure.WORST5::of)));
      cells.addAll(Spread.cells(own.above(first(), Measure.WORST5)));
      table.row(Repeats.row(policy, cells));
    }
    return table;
  }
}
