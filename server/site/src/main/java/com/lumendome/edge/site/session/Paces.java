package com.lumendome.edge.site.session;

import com.lumendome.edge.site.load.Capacity;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Slowness;

/**
 * Tells the viewers that ask for it why the site is slow, so that they do not try every other. A
 * site that is short of CPU also has them bid and hear from it less often.
 */
public final class Paces {
  /** Fewer messages and dials may end the shortage, so they stay few for this long after it. */
  private static final long THRIFT_US = 5_000_000;

  private static final Pace THRIFTY =
      new Pace(Slowness.SHORT_OF_CPU, Pace.MAX_CALM_BID_MS, Pace.MAX_BEAT_MS);

  private final TileSource source;
  private boolean inCluster;
  private boolean cutOff;
  private boolean spare;
  private long thriftUntilUs = Long.MIN_VALUE;
  private Pace pace = Pace.USUAL;

  public Paces(TileSource source) {
    this.source = source;
  }

  /**
   * Chooses the pace that viewers are told.
   *
   * @param reachesCluster false for a site that is cut off, whose want of a source says nothing of
   *     other sites
   * @param reachesRegistrars if not, its late fetches are no sign of a queue that others share
   */
  public void tick(
      Capacity.Limit limit, boolean reachesCluster, boolean reachesRegistrars, long nowUs) {
    thriftUntilUs = limit == Capacity.Limit.CPU ? nowUs + THRIFT_US : thriftUntilUs;
    pace = nowUs < thriftUntilUs ? THRIFTY : Pace.USUAL;
    spare = limit != Capacity.Limit.NETWORK && pace.equals(Pace.USUAL);
    inCluster = reachesCluster;
    cutOff = !reachesRegistrars;
  }

  /** Whether the site has been short of CPU in the last seconds. */
  public boolean savesCpu() {
    return !pace.equals(Pace.USUAL);
  }

  /** By this the client knows that the site can hedge. */
  public void greet(Session session) {
    if (session.hedges) {
      isNews(session);
      session.outbox.sendNow(session.pace());
    }
  }

  /** For a viewer that gets no bursts. */
  public void tellNow(Session session) {
    if (isNews(session)) {
      session.outbox.sendNow(session.pace());
    }
  }

  /** A viewer that waits for its welcome gets no beats, and would dial a silent site again. */
  public void keepInTouch(Session session, long nowUs) {
    session.keptWaitingAtUs = nowUs;
    boolean due = nowUs - session.toldPaceAtUs >= session.pace().beatMs() * 1_000L;
    if (isNews(session) || (due && session.hedges)) {
      session.toldPaceAtUs = nowUs;
      session.outbox.sendNow(session.pace());
    }
    session.tellStartEarly(nowUs);
  }

  /** Uses a pressed viewer's wait, unless the site is short of CPU or network. */
  public void openWindow(Session session) {
    if (spare && session.hello.can(Ability.PADDING) && session.isPressed()) {
      session.outbox.openWindow();
    }
  }

  /** Adds any change to the burst that is about to leave, so that it costs no write. */
  public void addTo(Session session) {
    if (isNews(session)) {
      session.outbox.addNotice(session.pace());
    }
  }

  boolean areSourcesCrowded() {
    return source.isCrowded() && !cutOff;
  }

  private boolean isNews(Session session) {
    if (!session.hedges) {
      return false;
    }
    Slowness slowness = slownessFor(session);
    return session.keepPace(
        slowness == pace.slowness() ? pace : new Pace(slowness, pace.calmBidMs(), pace.beatMs()));
  }

  /**
   * A reason makes a player wait. A site that is cut off has most likely lost a late fetch, so it
   * gives none for that, even if it is short of CPU too.
   */
  private Slowness slownessFor(Session session) {
    if (inCluster && source.lacksSource(session.show)) {
      return Slowness.NO_SOURCE;
    }
    MediaSession stream = session.stream();
    if (pace.slowness() != Slowness.NONE) {
      return cutOff && stream != null && stream.awaitsFetch() ? Slowness.NONE : pace.slowness();
    }
    boolean queued =
        areSourcesCrowded()
            && session.hello.can(Ability.CROWDED)
            && (stream == null || stream.awaitsFetch());
    return queued ? Slowness.SOURCES_CROWDED : Slowness.NONE;
  }
}
