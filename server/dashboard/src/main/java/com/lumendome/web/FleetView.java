package com.lumendome.web;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteMachines;
import com.lumendome.config.SiteSpec;
import com.lumendome.routing.FleetMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /api/fleet}. Times count from the dashboard's start.
 *
 * @param viewers of all sites, each counted once
 * @param backends origins, registrars and trace stores
 * @param events the newest first
 */
record FleetView(
    long nowMs,
    double byteScale,
    int viewers,
    List<Site> sites,
    List<Backend> backends,
    List<Event> events,
    List<SteeringWatch.News> steeringNews,
    Selected selected) {

  /**
   * One edge.
   *
   * @param troubleAtMs when the latest of its troubles began
   * @param stalls whether its viewers stall for over 1% of their time
   * @param baseMisses over all of the site's restarts that the dashboard has seen
   * @param turnDeg as in {@link Sample}, and so is {@code riseDeg}
   * @param takeovers the viewers that it has taken in from each neighbor that went silent
   * @param away its viewers that are guests at other sites
   */
  record Site(
      String id,
      Place place,
      Health health,
      @Nullable String note,
      List<String> warnings,
      @Nullable Long troubleAtMs,
      boolean stalls,
      @Nullable Now now,
      FillWatch.@Nullable Rates fill,
      ExperienceSums lastMinute,
      long baseMisses,
      int turnDeg,
      int riseDeg,
      List<Takeover> takeovers,
      List<SteeringFigures.Viewers> away) {}

  /**
   * Where the map puts an edge.
   *
   * @param machines of its site, which share the fill link
   * @param fillRate of that link each way, in bytes a second, if the site has one
   */
  record Place(String region, String site, int machines, @Nullable Double fillRate) {
    static Map<String, Place> allOf(ClusterFile cluster) {
      FleetMap map = FleetMap.of(cluster);
      Map<String, Place> places = new HashMap<>();
      for (SiteSpec edge : cluster.sites()) {
        Double fillRate =
            edge.place()
                .fillMbps()
                .map(mbps -> mbps * cluster.byteScaleAt(edge.id()) * 1e6 / 8)
                .orElse(null);
        places.put(
            edge.id(),
            new Place(
                map.regionOf(edge.id()),
                edge.machines().site(),
                edge.machines().count(),
                fillRate));
      }
      return places;
    }
  }

  /** {@link Figures} without the map. */
  record Now(
      int viewers,
      int trying,
      SteeringFigures steering,
      int capacity,
      double linkRate,
      double baseRate,
      double grantedRate,
      double price,
      @Nullable Double clearingMs,
      long baseMisses) {

    static Now of(Figures f) {
      return new Now(
          f.viewers(),
          f.trying(),
          f.steering(),
          f.capacity(),
          f.linkRate(),
          f.baseRate(),
          f.grantedRate(),
          f.price(),
          f.clearingMs(),
          f.baseMisses());
    }
  }

  record Takeover(String from, int viewers) {}

  record Backend(
      String id, String role, Health health, @Nullable String note, List<String> warnings) {}

  /** Something happened to a node that had so many viewers, and left it in that health. */
  record Event(long atMs, String node, Kind kind, Health health, int viewers) {
    enum Kind {
      /** It was not up when the dashboard first asked. */
      @JsonProperty("found")
      FOUND,
      @JsonProperty("changed")
      CHANGED,
      /** It ended after a drain had moved all its viewers. */
      @JsonProperty("stopped")
      STOPPED,
      @JsonProperty("restarted")
      RESTARTED,
      @JsonProperty("added")
      ADDED,
      @JsonProperty("removed")
      REMOVED,
      @JsonProperty("firework")
      FIREWORK
    }
  }

  /** {@code machines} are the edges of its site, with itself. */
  record Selected(
      String id,
      SiteMachines machines,
      List<Neighbor> neighbors,
      @Nullable Figures figures,
      List<Sample> history) {}

  /** A neighbor's viewers at each of its samples, up to now; 0 while it is silent. */
  record Neighbor(String id, List<Integer> viewers) {}
}
