package com.lumendome.state.placement.upgrade;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.placement.WarmOrder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An order of release 0.6.1, for one show.
 *
 * @param edges ids of edges, {@code site:ID}, {@code *} for all, and other labels with a colon that
 *     no longer matter
 */
public record LabelledOrder(
    String show,
    List<String> edges,
    long givenMs,
    long fromMs,
    long byMs,
    double mbps,
    boolean replace) {
  private static final String SITE = "site:";

  public LabelledOrder {
    Json.requirePresent(show, edges);
    Digest.parse(show);
    if (!(mbps >= 0 && mbps <= WarmOrder.MAX_MBPS)) {
      throw new BadInputException("a warming's rate is at most 1,000,000 Mbps, and not negative");
    }
  }

  /** The list that this order leaves, as that release computes it. */
  public List<LabelledOrder> addTo(List<LabelledOrder> before, long nowMs) {
    return Stream.concat(
            before.stream()
                .filter(
                    it ->
                        nowMs - WarmOrder.RECENT.toMillis() <= it.byMs
                            && !(it.show.equals(show) && it.edges.equals(edges))),
            Stream.of(this))
        .toList();
  }

  /**
   * In the order in which they come into force, by which that release ranked those that replace.
   */
  public static Stream<WarmOrder> typed(List<LabelledOrder> all) {
    return all.stream()
        .sorted(Comparator.comparingLong(it -> Math.max(it.givenMs, it.fromMs)))
        .map(LabelledOrder::typed);
  }

  private WarmOrder typed() {
    List<String> labels = edges.contains("*") ? List.of() : edges;
    return new WarmOrder(
        List.of(show),
        labels.stream().filter(it -> !it.contains(":")).toList(),
        labels.stream()
            .filter(it -> it.startsWith(SITE))
            .map(it -> it.substring(SITE.length()))
            .toList(),
        givenMs,
        fromMs,
        byMs,
        mbps,
        replace);
  }
}
