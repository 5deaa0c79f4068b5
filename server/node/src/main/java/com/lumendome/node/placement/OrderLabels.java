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
  private static final String WITH = "with:";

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
    return adding(labels, allEdges, Stream.of("times:" + text(at) + "/" + text(by)));
  }

  /** Names the shows of one command, which replace others together. */
  public static List<String> withShows(
      List<String> labels, List<SiteSpec> allEdges, List<String> shows) {
    return shows.size() < 2
        ? labels
        : adding(labels, allEdges, shows.stream().map(it -> WITH + it));
  }

  static boolean nameShow(List<String> labels, String show) {
    return labels.contains(WITH + show);
  }

  static boolean cover(List<String> labels, String edge, String site) {
    return labels.isEmpty() || Stream.of(ALL, edge, SITE + site).anyMatch(labels::contains);
  }

  private static List<String> adding(
      List<String> labels, List<SiteSpec> allEdges, Stream<String> more) {
    Stream<String> whom =
        labels.isEmpty()
            ? Stream.concat(Stream.of(ALL), allEdges.stream().map(SiteSpec::id))
            : labels.stream();
    return Stream.concat(whom, more).toList();
  }

  private static String text(@Nullable OffsetDateTime time) {
    return time == null ? "" : time.toInstant().toString();
  }
}
