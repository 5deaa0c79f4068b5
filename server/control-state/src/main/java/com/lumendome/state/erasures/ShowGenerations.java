package com.lumendome.state.erasures;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What deletes have done to one show's {@link Generations}.
 *
 * @param counted the last generation that a release up to 0.7 gave the show
 * @param begun what {@link ShowEras#generation} becomes once all that is closed is erased
 * @param opened the generation that the last close began, in the run {@code openedIn}
 * @param closed by {@link Generations#nameOf name}, those that take no more chunks, erased or not
 * @param closingEras the {@link ShowEras eras} that are closed, and not yet erased
 * @param erasedIn the run of the last erasure, or -1
 */
public record ShowGenerations(
    int counted,
    int begun,
    int opened,
    int openedIn,
    Set<Integer> closed,
    Set<Integer> erased,
    Set<String> closingEras,
    int erasedIn) {
  static final ShowGenerations UNTOUCHED =
      new ShowGenerations(0, 0, 0, -1, Set.of(), Set.of(), Set.of(), -1);

  public ShowGenerations {
    closed = Collections.unmodifiableSet(new TreeSet<>(closed));
    erased = Collections.unmodifiableSet(new TreeSet<>(erased));
    closingEras = Collections.unmodifiableSet(new TreeSet<>(closingEras));
  }
}
