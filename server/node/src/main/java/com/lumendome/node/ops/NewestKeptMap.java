package com.lumendome.node.ops;

import com.lumendome.config.MapEdition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The map that a machine's nodes have come to. It goes back only with the nodes that kept it, as
 * they do if a restore has lost it, and not when they are removed or their copies are damaged.
 */
final class NewestKeptMap {
  private final Map<String, MapEdition> byNode = new HashMap<>();
  private MapEdition newest;

  NewestKeptMap(MapEdition first) {
    newest = first;
  }

  static MapEdition latest(Stream<MapEdition> editions) {
    return editions.max(Comparator.comparingLong(MapEdition::index)).orElse(MapEdition.NONE);
  }

  MapEdition among(Set<String> nodes, Function<String, MapEdition> keptBy) {
    byNode.keySet().retainAll(nodes);
    for (String id : nodes) {
      MapEdition kept = keptBy.apply(id);
      if (!kept.equals(MapEdition.NONE) && newest.equals(byNode.put(id, kept))) {
        newest = kept;
      }
    }
    newest = latest(Stream.concat(Stream.of(newest), byNode.values().stream()));
    return newest;
  }
}
