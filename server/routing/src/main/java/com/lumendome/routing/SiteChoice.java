package com.lumendome.routing;

import java.util.Comparator;

/**
 * What the {@link Router} makes of one site, for one viewer.
 *
 * @param viewers as the site last said
 * @param onTheirWay those whom this node has sent there since
 * @param detourMs how much longer the round trip is than to the nearest site that could be chosen
 * @param price as it will be with those viewers, and no lower than an idle site's
 * @param holds see {@link HeldShows}
 * @param cost that price, raised for the detour and for what the site lacks of the show
 */
public record SiteChoice(
    String site,
    State state,
    int viewers,
    int onTheirWay,
    double detourMs,
    double price,
    double holds,
    double cost) {
  static final Comparator<SiteChoice> BEST_FIRST =
      Comparator.comparing(SiteChoice::state).thenComparingDouble(SiteChoice::cost);

  /** A site is chosen only if none is in an earlier state. */
  public enum State {
    OPEN,
    /** It is full, draining or cut off. */
    CLOSED,
    SILENT
  }
}
