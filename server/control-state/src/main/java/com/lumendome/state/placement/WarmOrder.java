package com.lumendome.state.placement;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One command's wish that sites hold whole shows. Times are on the wall clock, in ms since 1970.
 *
 * @param shows a title's versions. Where not all fit, the first are kept
 * @param edges the machines that it is for
 * @param sites likewise, with the machines that they get later. With neither, it is for all
 * @param givenMs when it was given. That says whose rate holds, and ranks nothing
 * @param fromMs when sites may begin
 * @param byMs when the shows are wanted. The earliest goes first
 * @param mbps the most that each site fetches for all of them together, or 0 for no limit
 * @param replace whether it may take the room of the orders before it in the log
 * @param spared the shows that are then the last to give way, the most watched first
 */
public record WarmOrder(
    List<String> shows,
    List<String> edges,
    List<String> sites,
    long givenMs,
    long fromMs,
    long byMs,
    double mbps,
    boolean replace,
    List<String> spared) {
  /** A show that was wanted within this time may yet be shown. Last night's may go. */
  public static final Duration RECENT = Duration.ofHours(12);

  public static final double MAX_MBPS = 1_000_000;

  /** More than a disk holds whole, as a rule. */
  public static final int MAX_SPARED = 32;

  public WarmOrder {
    Json.requirePresent(shows, edges, sites, spared);
    spared = spared.stream().limit(MAX_SPARED).toList();
    shows = shows.stream().map(show -> Digest.parse(show).toString()).distinct().toList();
    edges = List.copyOf(edges);
    sites = List.copyOf(sites);
    if (!(mbps >= 0 && mbps <= MAX_MBPS)) {
      throw new BadInputException("a warming's rate is at most 1,000,000 Mbps, and not negative");
    }
  }

  public WarmOrder(
      List<String> shows,
      List<String> edges,
      List<String> sites,
      long givenMs,
      long fromMs,
      long byMs,
      double mbps,
      boolean replace) {
    this(shows, edges, sites, givenMs, fromMs, byMs, mbps, replace, List.of());
  }

  /**
   * This order, sparing what these sites have seen watched most. Each site's ranking counts alike.
   */
  public WarmOrder sparing(Collection<WarmForecast> forecasts) {
    Map<String, Integer> points = new TreeMap<>();
    for (WarmForecast site : forecasts) {
      site.mostWatched()
          .forEach(
              show ->
                  points.merge(show, MAX_SPARED - site.mostWatched().indexOf(show), Integer::sum));
    }
    return new WarmOrder(
        shows,
        edges,
        sites,
        givenMs,
        fromMs,
        byMs,
        mbps,
        replace,
        points.entrySet().stream()
            .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList());
  }

  public boolean isFor(String edge, String site) {
    return (edges.isEmpty() && sites.isEmpty()) || edges.contains(edge) || sites.contains(site);
  }

  /** The last moment at which it holds. */
  public long untilMs() {
    return Math.min(Math.max(byMs, givenMs), Long.MAX_VALUE / 2) + RECENT.toMillis();
  }

  public WarmOrder withShows(List<String> others) {
    return new WarmOrder(others, edges, sites, givenMs, fromMs, byMs, mbps, replace, spared);
  }

  /** Whether it only says again what that order did, perhaps with another rate. */
  boolean repeats(WarmOrder earlier) {
    return shows.equals(earlier.shows)
        && edges.equals(earlier.edges)
        && sites.equals(earlier.sites)
        && replace == earlier.replace
        && fromMs == earlier.fromMs
        && (byMs == earlier.byMs || Math.max(byMs, earlier.byMs) <= givenMs);
  }

  WarmOrder wantedBy(long otherByMs) {
    return new WarmOrder(shows, edges, sites, givenMs, fromMs, otherByMs, mbps, replace, spared);
  }
}
