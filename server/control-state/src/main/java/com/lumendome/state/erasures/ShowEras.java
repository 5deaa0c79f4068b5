package com.lumendome.state.erasures;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The history of one show's traces. An <em>era</em> is the time between two deletes of them all. It
 * has a random name, so a backup can say which it holds, and no clock or counter has to decide
 * whether that was deleted since.
 *
 * @param generation rises with each delete. Up to release 0.7 chunks were saved in it
 * @param held the present era, and those that were restored into it
 * @param erased those that were deleted, here or in a cluster whose backup was restored here
 */
public record ShowEras(int generation, Set<String> held, Set<String> erased) {
  public ShowEras {
    held = Collections.unmodifiableSet(new TreeSet<>(held));
    erased = Collections.unmodifiableSet(new TreeSet<>(erased));
  }

  /** A show's first era is named by the cluster's id. */
  public static ShowEras first(String cluster) {
    return new ShowEras(0, Set.of(cluster), Set.of());
  }

  /**
   * Whether all that an earlier release saved of the show is deleted. The log decides a delete only
   * once no such release runs, and nothing has been restored since.
   */
  public boolean holdsNothingOld() {
    return generation >= Erasures.FIRST_GENERATION && held.size() == 1;
  }

  ShowEras deleted(int nextGeneration, String nextEra) {
    return new ShowEras(nextGeneration, Set.of(nextEra), union(erased, held));
  }

  ShowEras opening(String era) {
    return new ShowEras(generation, union(held, Set.of(era)), erased);
  }

  ShowEras erasing(Set<String> eras, int leastCount) {
    return new ShowEras(
        Math.max(generation, leastCount),
        held.stream().filter(era -> !eras.contains(era)).collect(Collectors.toSet()),
        union(erased, eras));
  }

  ShowEras restoring(Set<String> eras) {
    return new ShowEras(
        generation,
        union(held, eras.stream().filter(era -> !erased.contains(era)).toList()),
        erased);
  }

  ShowEras remembering(Set<String> eras) {
    return new ShowEras(generation, held, union(erased, eras));
  }

  ShowEras inGeneration(int imported) {
    return new ShowEras(Math.max(generation, imported), held, erased);
  }

  private static Set<String> union(Set<String> some, Collection<String> more) {
    return Stream.concat(some.stream(), more.stream()).collect(Collectors.toSet());
  }
}
