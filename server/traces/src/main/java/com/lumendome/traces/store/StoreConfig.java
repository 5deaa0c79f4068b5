package com.lumendome.traces.store;

import com.lumendome.traces.StoreGroups;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Which store this is.
 *
 * @param incarnation a random number, new at every start
 * @param mapViewerPrefix only viewers whose names start with this feed crowd maps
 * @param place its address and folder, which change when it is moved
 * @param lostGroup why its group must not begin from nothing, if it must not
 * @param addresses gives a store's address in the cluster file as it is now
 */
public record StoreConfig(
    String name,
    List<List<String>> groups,
    long incarnation,
    String mapViewerPrefix,
    String place,
    Optional<String> lostGroup,
    Function<String, Optional<String>> addresses) {
  /** For a simulation in which no store moves. */
  public StoreConfig(
      String name, List<List<String>> groups, long incarnation, String mapViewerPrefix) {
    this(name, groups, incarnation, mapViewerPrefix, name, Optional.empty(), _ -> Optional.empty());
  }

  /** As a status carries it. */
  long addressHash(String store) {
    return addresses.apply(store).map(StoreGroups::hash).orElse(0L);
  }
}
