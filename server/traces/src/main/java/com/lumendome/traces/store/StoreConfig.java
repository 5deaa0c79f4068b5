package com.lumendome.traces.store;

import com.lumendome.traces.StoreGroups;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Which store this is.
 *
 * @param group it and its two peers, which stay the same until it restarts
 * @param incarnation a random number, new at every start
 * @param mapViewerPrefix only viewers whose names start with this feed crowd maps
 * @param place its address and folder, which change when it is moved
 * @param addresses gives a store's address in the map as it is now
 */
public record StoreConfig(
    String name,
    List<String> group,
    long incarnation,
    String mapViewerPrefix,
    String place,
    Function<String, Optional<String>> addresses) {
  /** For a simulation in which no store moves. */
  public StoreConfig(String name, List<String> group, long incarnation, String mapViewerPrefix) {
    this(name, group, incarnation, mapViewerPrefix, name, _ -> Optional.empty());
  }

  /** As a status carries it. */
  long addressHash(String store) {
    return addresses.apply(store).map(StoreGroups::hash).orElse(0L);
  }
}
