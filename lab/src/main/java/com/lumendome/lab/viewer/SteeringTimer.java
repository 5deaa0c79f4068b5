package com.lumendome.lab.viewer;

import com.lumendome.edge.site.Site;
import com.lumendome.lab.report.Scores;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts a viewer's planned moves, and times the gap in its grants. The old site may grant until
 * its first tick after the connection's end reaches it, and the new one from the tick of its first
 * beat that says seated. Both are placed on the viewer's clock by the least delayed recent beat.
 */
final class SteeringTimer implements Witness {
  /** Sites' clocks may run this much slower than the viewer's. */
  private static final double DRIFT = 0.01;

  private static final long NONE = Long.MIN_VALUE;

  private static final class Visit {
    final String site;
    final long oneWayUs;
    final boolean invited;
    long beatSiteUs = NONE;

    /** When the site stamped its last beat, on the viewer's clock. */
    long beatUs;

    Visit(String site, long oneWayUs, boolean invited) {
      this.site = site;
      this.oneWayUs = oneWayUs;
      this.invited = invited;
    }
  }

  private final Scores scores;
  private final String home;
  private final ToLongFunction<String> roundTripUs;
  private final Map<Integer, Visit> visits = new HashMap<>();
  private @Nullable Visit playing;
  private long leftUs;
  private long mayGrantUntilUs = NONE;
  private int moves;

  SteeringTimer(Scores scores, String home, ToLongFunction<String> roundTripUs) {
    this.scores = scores;
    this.home = home;
    this.roundTripUs = roundTripUs;
  }

  /** Counts a viewer-second for the site at which the viewer is a guest, if it is one. */
  void scored(double db) {
    if (playing != null && playing.invited && !playing.site.equals(home)) {
      scores.site(playing.site).guestSeconds().second(db);
    }
  }

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    visits.put(
        connection, new Visit(site, roundTripUs.applyAsLong(site) / 2, hello.can(Ability.INVITED)));
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    Visit visit = visits.get(connection);
    if (visit != null && message instanceof ViewerMessage.Bid && !visit.equals(playing)) {
      left(nowUs);
      if (visit.invited && playing != null) {
        scores.steering().moved(++moves, nowUs);
        mayGrantUntilUs = tickAfter(playing, leftUs + playing.oneWayUs);
      }
      playing = visit;
    }
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    if (message instanceof Beat beat && visits.containsKey(connection)) {
      Visit visit = visits.get(connection);
      long latestUs = nowUs - visit.oneWayUs;
      visit.beatUs =
          visit.beatSiteUs == NONE
              ? latestUs
              : Math.min(
                  latestUs,
                  visit.beatUs + (long) ((beat.siteUs() - visit.beatSiteUs) * (1 + DRIFT)));
      visit.beatSiteUs = beat.siteUs();
      if (mayGrantUntilUs != NONE && visit.equals(playing) && beat.standing() == Standing.SEATED) {
        scores.steering().grantGap(visit.beatUs - mayGrantUntilUs);
        mayGrantUntilUs = NONE;
      }
    }
  }

  @Override
  public void closed(int connection, long nowUs) {
    Visit visit = visits.remove(connection);
    if (visit != null && visit.equals(playing)) {
      leftUs = nowUs;
    }
  }

  @Override
  public void left(long nowUs) {
    if (mayGrantUntilUs != NONE) {
      scores.steering().neverGrantable();
      mayGrantUntilUs = NONE;
    }
  }

  private static long tickAfter(Visit visit, long atUs) {
    return visit.beatUs + Math.ceilDiv(atUs - visit.beatUs, Site.TICK_US) * Site.TICK_US;
  }
}
