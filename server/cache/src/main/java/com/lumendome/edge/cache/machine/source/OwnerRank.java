package com.lumendome.edge.cache.machine.source;

import java.util.stream.Stream;

/**
 * In what office a site is asked for a part of a show. It may wait only for an owner of a higher
 * rank, so no request goes in a circle, even while sites disagree on who the owners are. Requests
 * carry the {@link #number}.
 */
public enum OwnerRank {
  /** The site wants the part for itself. */
  NONE(0),
  /** Among the machines of one site. */
  SITE(1),
  REGION(2),
  /** It hands one of a crowd's tiles to every region, which is too much for the segment's owner. */
  TILE(3),
  /** The one that asks the stores and origins. */
  FLEET(4),
  /** No owner at all: the asker has found no other source. */
  LAST_RESORT(5);

  public final int number;

  OwnerRank(int number) {
    this.number = number;
  }

  /** A number that names no owner gets the rank that waits for nobody. */
  public static OwnerRank stated(int number) {
    return Stream.of(SITE, REGION, TILE, FLEET)
        .filter(it -> it.number == number)
        .findAny()
        .orElse(LAST_RESORT);
  }

  public boolean isAbove(OwnerRank other) {
    return compareTo(other) > 0;
  }
}
