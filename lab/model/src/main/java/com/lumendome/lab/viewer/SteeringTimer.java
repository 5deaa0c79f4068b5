package com.lumendome.lab.viewer;

import com.lumendome.edge.site.link.TickLength;
import com.lumendome.lab.report.SteeringTally.Kind;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts a viewer's planned moves, and times the gap in its grants. The old site may grant until
 * its first tick after the connection's end reaches it, and the new one from the tick of its first
 * beat that says seated.
 */
final class SteeringTimer implements PlayerObserver {
  private static final long NONE = Long.MIN_VALUE;

  private static final class Visit {
    final String site;
    final long oneWayUs;
    final boolean invited;
    SiteClock clock = new SiteClock();
    long beatSiteUs;

    Visit(String site, long oneWayUs, boolean invited) {
      this.site = site;
      this.oneWayUs = oneWayUs;
      this.invited = invited;
    }
  }

  private final Stage stage;
  private final Scenario.Viewer viewer;
  private final List<String> neighbors;
  private final Map<Integer, Visit> visits = new HashMap<>();
  private @Nullable Visit playing;
  private long leftUs;
  private long mayGrantUntilUs = NONE;
  private int moves;

  SteeringTimer(Stage stage, Scenario.Viewer viewer) {
    this.stage = stage;
    this.viewer = viewer;
    neighbors = stage.scenario().site(viewer.site()).neighbors();
  }

  /** Counts a viewer-second for steering, and for the site at which the viewer is a guest. */
  void scored(double db) {
    if (!neighbors.isEmpty()) {
      stage.scores().steering().second(db);
    }
    if (playing != null && playing.invited && !playing.site.equals(viewer.site())) {
      stage.scores().site(playing.site).guestSeconds().second(db);
    }
  }

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    visits.put(
        connection,
        new Visit(
            site, stage.scenario().roundTripUs(viewer, site) / 2, hello.can(Ability.INVITED)));
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    Visit visit = visits.get(connection);
    if (visit != null && message instanceof ViewerMessage.Bid && !visit.equals(playing)) {
      giveUpGap();
      if (visit.invited && playing != null) {
        stage.scores().steering().moved(kindOf(playing, visit), isFar(visit.site), ++moves, nowUs);
        mayGrantUntilUs = tickAfter(playing, leftUs + playing.oneWayUs);
      }
      playing = visit;
    }
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    if (message instanceof SiteMessage.Welcome welcome && visits.containsKey(connection)) {
      visits.get(connection).clock =
          stage.siteClocks().computeIfAbsent(welcome.incarnation(), _ -> new SiteClock());
    } else if (message instanceof Beat beat && visits.containsKey(connection)) {
      Visit visit = visits.get(connection);
      visit.clock.beat(beat.siteUs(), nowUs - visit.oneWayUs);
      visit.beatSiteUs = beat.siteUs();
      if (mayGrantUntilUs != NONE && visit.equals(playing) && beat.standing() == Standing.SEATED) {
        stage.scores().steering().grantGap(visit.clock.at(beat.siteUs()) - mayGrantUntilUs);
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
    giveUpGap();
    if (playing != null && stage.scenario().leaveUs(viewer) >= stage.endUs()) {
      stage.scores().steering().endedAt(playing.site);
    }
  }

  private boolean isFar(String site) {
    return !site.equals(viewer.site()) && !neighbors.contains(site);
  }

  private Kind kindOf(Visit from, Visit to) {
    if (to.site.equals(viewer.site())) {
      return Kind.HOME;
    }
    return from.site.equals(viewer.site()) ? Kind.FROM_HOME : Kind.ONWARD;
  }

  private void giveUpGap() {
    if (mayGrantUntilUs != NONE) {
      stage.scores().steering().neverGrantable();
      mayGrantUntilUs = NONE;
    }
  }

  private long tickAfter(Visit visit, long atUs) {
    long beatUs = visit.clock.at(visit.beatSiteUs);
    long tickUs = new TickLength(stage.scenario().site(visit.site).capacity()).us();
    return beatUs + Math.ceilDiv(atUs - beatUs, tickUs) * tickUs;
  }
}
