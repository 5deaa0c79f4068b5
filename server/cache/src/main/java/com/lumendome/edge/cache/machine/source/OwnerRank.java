package com.lumendome.edge.cache.machine.source;

/**
 * In what office a site is asked for a part of a show. It may wait only for an owner of a higher
 * rank, so no request goes in a circle, even while sites disagree on who the owners are. Requests
 * carry the ordinal.
 */
public enum OwnerRank {
  /** The site wants the part for itself. */
  NONE,
  /** Among the machines of one site. */
  SITE,
  REGION,
  /** It hands one of a crowd's tiles to every region, which is too much for the segment's owner. */
  TILE,
  /** The one that asks the stores and origins. */
  FLEET,
  /** No owner at all: the asker has found no other source. */
  LAST_RESORT;

  /** A site that states none, as in version 0.5.0, asks only as its last resort. */
  public static OwnerRank stated(int ordinal) {
    return ordinal > 0 && ordinal < values().length ? values()[ordinal] : LAST_RESORT;
  }

  public boolean isAbove(OwnerRank other) {
    return compareTo(other) > 0;
  }
}
