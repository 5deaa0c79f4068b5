package com.lumendome.edge.cache.machine.port;

import com.lumendome.config.SiteMachines;
import com.lumendome.routing.FleetMap;
import java.util.List;
import java.util.function.Function;

/**
 * The edges that feed each other, as one of them sees it.
 *
 * @param hasFillLink whether it has a link for them, and so need not use the viewers'
 */
public record FeedingFleet(FleetEdge self, boolean hasFillLink, List<FleetEdge> others) {
  /**
   * Sites with tiles of another size play other shows, and are left out.
   *
   * @param linkMbps gives the viewers' link of an edge's whole site, before the {@code byteScale}
   */
  public static FeedingFleet of(
      String node, FleetMap map, Function<String, Double> linkMbps, double byteScale) {
    Function<FleetMap.Entry, FleetEdge> edge =
        it -> {
          SiteMachines machines = it.place().machinesWith(it.id());
          double mbps = it.place().fillMbps().orElseGet(() -> linkMbps.apply(it.id()));
          return new FleetEdge(
              it.id(), machines.site(), map.regionOf(it.id()), mbps * byteScale / machines.count());
        };
    FleetMap.Entry self =
        map.entries().stream().filter(it -> it.id().equals(node)).findAny().orElseThrow();
    return new FeedingFleet(
        edge.apply(self),
        self.place().fillMbps().isPresent(),
        map.entries().stream()
            .filter(it -> !it.equals(self) && it.realSize() == self.realSize())
            .map(edge)
            .toList());
  }

  public List<String> otherNodes() {
    return others.stream().map(FleetEdge::node).toList();
  }
}
