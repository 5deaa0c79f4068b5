package com.lumendome.edge.viewings;

import com.lumendome.config.SiteSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The other sites, by how likely a viewer is to have come from them. */
enum SiteRing {
  /** Viewers come from the sites that list this one, and return from those that it lists. */
  NEIGHBORS,

  /** A guest may move from one host to another. */
  THEIR_NEIGHBORS,

  /** A player may go to any site that it has ever heard of. */
  REST;

  List<String> around(String self, List<SiteSpec> sites) {
    Set<String> near = withNeighbors(Set.of(self), sites);
    Set<String> within = withNeighbors(near, sites);
    return sites.stream()
        .map(SiteSpec::id)
        .filter(id -> !id.equals(self))
        .filter(
            id ->
                this
                    == (near.contains(id)
                        ? NEIGHBORS
                        : within.contains(id) ? THEIR_NEIGHBORS : REST))
        .toList();
  }

  private static Set<String> withNeighbors(Set<String> some, List<SiteSpec> sites) {
    Set<String> more = new HashSet<>(some);
    for (SiteSpec site : sites) {
      if (some.contains(site.id())) {
        more.addAll(site.neighbors());
      } else if (site.neighbors().stream().anyMatch(some::contains)) {
        more.add(site.id());
      }
    }
    return more;
  }
}
