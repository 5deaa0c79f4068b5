package com.lumendome.config;

import java.util.List;
import java.util.stream.Stream;

/**
 * The edges that are one site, behind one link.
 *
 * @param ids their node ids, of which one may be the site's own
 */
public record SiteMachines(String site, List<String> ids) {
  /** A viewer must be told of all the others, in a list of 16 neighbors. */
  public static final int MAX = 16;

  public SiteMachines {
    ids = List.copyOf(ids);
  }

  /** A site of one edge, which has its id. */
  public static SiteMachines alone(String site) {
    return new SiteMachines(site, List.of(site));
  }

  public int count() {
    return ids.size();
  }

  public List<String> without(String machine) {
    return ids.stream().filter(id -> !id.equals(machine)).toList();
  }

  /** Where one machine's viewers go if it fails: to the others, and then to the neighbor sites. */
  public List<String> neighborsOf(String machine, Stream<SiteMachines> neighborSites) {
    return Stream.concat(without(machine).stream(), neighborSites.flatMap(it -> it.ids.stream()))
        .toList();
  }
}
