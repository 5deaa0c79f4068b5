package com.lumendome.state.placement;

import com.lumendome.host.Json;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * An order, with what the log knew when it took it.
 *
 * @param index that of its entry
 * @param serials those of its shows in the catalogue, by which a site knows one that has been
 *     unpublished since
 */
public record StandingOrder(long index, WarmOrder order, Map<String, Long> serials) {
  public StandingOrder {
    Json.requirePresent(order, serials);
    serials = Collections.unmodifiableMap(new TreeMap<>(serials));
  }

  StandingOrder without(String show) {
    return new StandingOrder(
        index,
        order.withShows(order.shows().stream().filter(it -> !it.equals(show)).toList()),
        serials);
  }
}
