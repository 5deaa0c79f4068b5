package com.lumendome.edge.server;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.steering.Reach;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.routing.FleetMap;
import com.lumendome.routing.Refuge;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/** What one site knows of the others. It is worked out here, and not on the site's thread. */
public final class SiteSurroundings {

  private final FleetMap map;
  private final Map<String, Reach.Entry> sites = new HashMap<>();
  private final Map<String, String> neighborUrls = new LinkedHashMap<>();
  private final List<String> siblings;
  private final List<Refuge> refuges;
  private final SteeringConfig steering;

  /** {@code urlOf} says where viewers reach each edge of the map. */
  public SiteSurroundings(
      String id,
      FleetMap map,
      UnaryOperator<String> urlOf,
      SteeringMode mode,
      OptionalInt maxGuests) {
    this.map = map;
    map.entries()
        .forEach(it -> sites.put(it.id(), new Reach.Entry(urlOf.apply(it.id()), it.neighbors())));
    FleetMap.Entry own =
        map.entries().stream().filter(it -> it.id().equals(id)).findAny().orElseThrow();
    own.neighbors().forEach(it -> neighborUrls.put(it, url(it)));
    siblings = own.place().machinesWith(id).without(id);
    refuges = map.refugesOf(id);
    steering = new SteeringConfig(mode, maxGuests, new Reach(sites));
  }

  /** Where viewers reach each neighbor, by site id. */
  public Map<String, String> neighborUrls() {
    return neighborUrls;
  }

  void tell(Site site) {
    site.sitesOfMachines(map::siteOf);
    site.siblings(siblings);
    site.neighbors(neighborUrls);
    site.refuges(refuges, this::url);
    site.steer(steering);
  }

  private String url(String edge) {
    return Objects.requireNonNull(sites.get(edge)).address();
  }
}
