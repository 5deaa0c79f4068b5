package com.lumendome.lab.compare;

import static com.lumendome.node.ops.Table.cell;
import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.lumendome.lab.compare.Comparison.Section;
import com.lumendome.lab.film.UntiledEncoder.Encoding;
import com.lumendome.node.ops.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** A comparison's runs by every {@link PictureMeasure}, and against any untiled stream. */
public record PictureComparison(List<Run> runs, Optional<UntiledRival> untiled) {
  /** One seed of one policy on one link. */
  public record Run(
      String policy, double linkScale, long seed, Map<PictureMeasure, Double> figures) {}

  /** The share of the link that a policy needs to match the untiled stream, if both have it. */
  public Optional<BreakEven> breakEven(String policy, PictureMeasure measure) {
    NavigableMap<Double, Double> curve = new TreeMap<>();
    byLink(policy)
        .forEach(
            (scale, figures) ->
                Optional.ofNullable(figures.get(measure))
                    .ifPresent(figure -> curve.put(scale, measure.inDb(figure))));
    return untiled
        .map(rival -> rival.figures().get(measure))
        .filter(_ -> !curve.isEmpty())
        .map(target -> BreakEven.of(curve, measure.inDb(target)));
  }

  /** Whether the policy has reached each of the untiled stream's figures, on some link. */
  boolean matches(String policy) {
    return Stream.of(PictureMeasure.values())
        .flatMap(measure -> breakEven(policy, measure).stream())
        .noneMatch(even -> even.bound() == BreakEven.Bound.MORE_THAN);
  }

  List<Section> sections() {
    List<String> policies = runs.stream().map(Run::policy).distinct().toList();
    Table figures = table();
    untiled.ifPresent(rival -> figures.row(row(UntiledRival.NAME, rival.figures())));
    policies.forEach(it -> figures.row(row(it, byLink(it).getOrDefault(1.0, Map.of()))));
    List<Section> sections = new ArrayList<>();
    sections.add(new Section("The picture on the same link (PSNR in dB, and SSIM)", figures));
    if (untiled.isPresent()) {
      Table shares = table();
      for (String policy : policies) {
        shares.row(row(policy, it -> breakEven(policy, it).map(BreakEven::text).orElse("-")));
      }
      Encoding stream = untiled.get().encoding();
      sections.add(
          new Section(
              "The link needed to match one untiled stream"
                  + cell(" (%d wide,", stream.width())
                  + cell(" %.2f Mbps of picture,", stream.bytesPerSecond() * 8 / 1e6)
                  + cell(" CRF %.1f)", stream.crf()),
              shares));
    }
    return sections;
  }

  static Map<PictureMeasure, Double> mean(List<Map<PictureMeasure, Double>> seeds) {
    return seeds.stream()
        .flatMap(figures -> figures.entrySet().stream())
        .collect(groupingBy(Map.Entry::getKey, averagingDouble(Map.Entry::getValue)));
  }

  private Map<Double, Map<PictureMeasure, Double>> byLink(String policy) {
    Map<Double, Map<PictureMeasure, Double>> means = new TreeMap<>();
    runs.stream()
        .filter(run -> run.policy().equals(policy))
        .collect(groupingBy(Run::linkScale, mapping(Run::figures, toList())))
        .forEach((scale, seeds) -> means.put(scale, mean(seeds)));
    return means;
  }

  private static Table table() {
    return new Table(row("policy", PictureMeasure::label));
  }

  private static String[] row(String policy, Map<PictureMeasure, Double> figures) {
    return row(policy, measure -> measure.text(figures.get(measure)));
  }

  private static String[] row(String first, Function<PictureMeasure, String> cells) {
    return Repeats.row(first, Stream.of(PictureMeasure.values()).map(cells).toList());
  }
}
