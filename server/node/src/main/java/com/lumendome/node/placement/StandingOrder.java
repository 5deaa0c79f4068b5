package com.lumendome.node.placement;

import com.lumendome.node.http.Json;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An order, with what the log knew when it took it.
 *
 * @param index that of its entry
 * @param spared for an order to replace, the ordered shows that the fleet had watched most, which
 *     are the last to give way
 * @param serials those of its shows in the catalogue, by which a site knows one that has been
 *     unpublished since
 */
public record StandingOrder(
    long index, WarmOrder order, List<String> spared, Map<String, Long> serials) {
  public StandingOrder {
    Json.requirePresent(order, spared, serials);
    serials = Collections.unmodifiableMap(new TreeMap<>(serials));
  }

  StandingOrder without(String show) {
    return new StandingOrder(
        index,
        order.withShows(order.shows().stream().filter(it -> !it.equals(show)).toList()),
        spared,
        serials);
  }
}
