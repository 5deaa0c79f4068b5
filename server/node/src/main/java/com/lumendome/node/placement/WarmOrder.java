package com.lumendome.node.placement;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * An order to hold a whole show. Times are on the wall clock, in ms since 1970.
 *
 * @param edges those that it is for, as {@link OrderLabels}; none for all, also those that are
 *     added later
 * @param givenMs when it was given, by which a site knows one that it has carried out
 * @param fromMs when sites may begin
 * @param byMs when the show is wanted. The earliest goes first
 * @param mbps the most that each site fetches for it, or 0 for no limit
 * @param replace whether it may push out shows that were warmed lately
 */
public record WarmOrder(
    String show,
    List<String> edges,
    long givenMs,
    long fromMs,
    long byMs,
    double mbps,
    boolean replace) {
  /**
   * A show that was warmed within this time has yet to be shown, as a rule. Last night's may go.
   */
  public static final Duration RECENT = Duration.ofHours(12);

  /** A command that waits begins the warming itself, once it has seen what each site holds. */
  public static final Duration HEAD_START = Duration.ofSeconds(5);

  public static final double MAX_MBPS = 1_000_000;

  public static final Comparator<WarmOrder> OLDEST_FIRST =
      Comparator.comparingLong(WarmOrder::sinceMs).thenComparingLong(WarmOrder::givenMs);

  public WarmOrder {
    Json.requirePresent(show, edges);
    Digest.parse(show);
    edges = List.copyOf(edges);
    if (!(mbps >= 0 && mbps <= MAX_MBPS)) {
      throw new BadInputException("a warming's rate is at most 1,000,000 Mbps, and not negative");
    }
  }

  /** What a site orders for itself. It is never in the log. */
  public static WarmOrder forShowing(String show, long fromMs, long startMs) {
    return new WarmOrder(show, OrderLabels.OF_SHOWING, fromMs, fromMs, startMs, 0, false);
  }

  /** When it comes into force, which says which of two orders is the later. */
  public long sinceMs() {
    return Math.max(givenMs, fromMs - HEAD_START.toMillis());
  }

  public boolean isLaterThan(WarmOrder other) {
    return OLDEST_FIRST.compare(this, other) > 0;
  }

  public boolean servesShowing() {
    return edges.equals(OrderLabels.OF_SHOWING);
  }

  /** Whether its command ordered that show too. */
  public boolean goesWith(String otherShow) {
    return OrderLabels.nameShow(edges, otherShow);
  }

  public boolean isFor(String edge, String site) {
    return OrderLabels.cover(edges, edge, site);
  }

  /** The last moment at which it holds. */
  public long untilMs() {
    return Math.min(byMs, Long.MAX_VALUE / 2) + RECENT.toMillis();
  }

  boolean isOver(long nowMs) {
    return nowMs - RECENT.toMillis() > byMs;
  }
}
