package com.lumendome.lab.sim.media;

import com.lumendome.edge.cache.machine.CacheMachine;
import com.lumendome.edge.cache.machine.port.ExtentName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sharp tiles that each edge keeps for the fleet. All edges draw the same lots, so the first
 * that asks draws them for all. Any thread may use it.
 */
public final class KeptExtents {
  /** An extent of a show, which has its id in the scenario. */
  public record Kept(String show, int firstSegment) {}

  private final Map<String, PhantomShow> shows;
  private final Map<String, List<Kept>> byEdge = new HashMap<>();

  public KeptExtents(Map<String, PhantomShow> shows) {
    this.shows = shows;
  }

  public synchronized List<Kept> of(String edge, CacheMachine itsCache) {
    if (byEdge.isEmpty()) {
      shows.forEach((id, show) -> deal(id, show, itsCache));
    }
    return byEdge.getOrDefault(edge, List.of());
  }

  private void deal(String id, PhantomShow show, CacheMachine cache) {
    for (int first = 0; first < show.segments(); first += ExtentName.SEGMENTS) {
      for (String edge : cache.keepingEdges(show.id(), first)) {
        byEdge.computeIfAbsent(edge, _ -> new ArrayList<>()).add(new Kept(id, first));
      }
    }
  }
}
