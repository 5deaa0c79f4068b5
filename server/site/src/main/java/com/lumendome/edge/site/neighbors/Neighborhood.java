package com.lumendome.edge.site.neighbors;

import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What viewers are told of the room at the sites that they would move to. */
public final class Neighborhood {
  /** Viewers are told of a smaller change only when a site fills up or opens. */
  private static final double NEWS_FACTOR = 1.25;

  private final NeighborWatch watch;
  private Map<String, String> addresses = Map.of();
  private Neighbors told = new Neighbors(List.of());
  private int version;

  public Neighborhood(Map<String, String> addresses, NeighborWatch watch) {
    this.watch = watch;
    change(addresses);
    update(false);
  }

  public void change(Map<String, String> latest) {
    addresses = new TreeMap<>(latest);
    watch.change(latest.keySet());
  }

  public Neighbors message() {
    return told;
  }

  /** Changes whenever {@link #message} does. */
  public int version() {
    return version;
  }

  /** Takes whether the site cannot reach its registrars. */
  public void update(boolean cutOff) {
    List<Neighbor> latest =
        addresses.entrySet().stream()
            .limit(Neighbors.MAX)
            .map(site -> new Neighbor(site.getValue(), watch.placesAt(site.getKey(), cutOff)))
            .toList();
    boolean news = latest.size() != told.sites().size();
    for (int i = 0; !news && i < latest.size(); i++) {
      news = differ(latest.get(i), told.sites().get(i));
    }
    if (news) {
      told = new Neighbors(latest);
      version++;
    }
  }

  private static boolean differ(Neighbor one, Neighbor other) {
    return !one.address().equals(other.address())
        || Math.max(one.room(), other.room()) > NEWS_FACTOR * Math.min(one.room(), other.room());
  }
}
