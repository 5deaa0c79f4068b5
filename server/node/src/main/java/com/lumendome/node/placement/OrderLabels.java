package com.lumendome.node.placement;

import com.lumendome.node.config.SiteSpec;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link WarmOrder#edges} holds: the ids of edges, and labels that no id can equal. Edges of
 * version 0.6.0 know no labels, so the ids are listed beside them.
 */
public final class OrderLabels {
  private static final String ALL = "*";
  private static final String SITE = "site:";

  static final List<String> OF_SHOWING = List.of(ALL, "for:showing");

  private OrderLabels() {}

  /** For these edges, and for the later machines of each site that is among them in full. */
  public static List<String> ofEdges(List<SiteSpec> edges) {
    List<String> ids = edges.stream().map(SiteSpec::id).toList();
    Stream<String> sites =
        edges.stream()
            .map(SiteSpec::machines)
            .filter(it -> ids.containsAll(it.ids()))
            .map(it -> SITE + it.site());
    return Stream.concat(ids.stream(), sites.distinct()).toList();
  }

  /**
   * The log keeps one order for each show and list of labels, in every version. So an order with
   * times of its own is labelled with them, and stands beside those for other times.
   *
   * @param labels none for all edges
   */
  public static List<String> withTimes(
      List<String> labels,
      List<SiteSpec> allEdges,
      @Nullable OffsetDateTime at,
      @Nullable OffsetDateTime by) {
    if (at == null && by == null) {
      return labels;
    }
    Stream<String> whom =
        labels.isEmpty()
            ? Stream.concat(Stream.of(ALL), allEdges.stream().map(SiteSpec::id))
            : labels.stream();
    return Stream.concat(whom, Stream.of("times:" + text(at) + "/" + text(by))).toList();
  }

  static boolean cover(List<String> labels, String edge, String site) {
    return labels.isEmpty() || Stream.of(ALL, edge, SITE + site).anyMatch(labels::contains);
  }

  private static String text(@Nullable OffsetDateTime time) {
    return time == null ? "" : time.toInstant().toString();
  }
}
