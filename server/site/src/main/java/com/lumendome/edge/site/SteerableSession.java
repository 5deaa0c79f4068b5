package com.lumendome.edge.site;

import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.steering.Residence;
import com.lumendome.edge.steering.Steerable;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage.MoveTo;
import com.lumendome.protocol.SiteMessage.Standing;

/** A session, as steering sees it. */
record SteerableSession(Session session) implements Steerable {
  /** A head that has not outrun its bid for this long is not in a turn. */
  private static final long CALM_US = 1_000_000;

  /** A player bids four times a second. One that has missed two may be on its way elsewhere. */
  private static final long HEARD_US = 600_000;

  /** More than a player wants in hand to follow, and less than the fullest site leaves it. */
  private static final int IN_HAND_MS = 3_000;

  /** The gap in grants and the tiles that a move wastes take some seconds to pay back. */
  private static final int LEFT_TO_WATCH_MS = 5_000;

  @Override
  public String viewer() {
    return session.viewer;
  }

  @Override
  public Digest show() {
    return session.show;
  }

  @Override
  public Residence residence() {
    return session.residence();
  }

  @Override
  public boolean wasRouted() {
    return session.hello.can(Ability.ROUTED);
  }

  @Override
  public boolean isPastCapacity() {
    AdmissionState.Ground ground = session.place().ground;
    return ground == AdmissionState.Ground.UNCONFIRMED || ground == AdmissionState.Ground.STRANDED;
  }

  @Override
  public boolean roams() {
    return session.hello.can(Ability.ROAM);
  }

  @Override
  public double baseRate() {
    return session.place().baseBytesPerSecond;
  }

  @Override
  public double usableRate() {
    return session.clock.paused() ? 0 : session.usableRate.inBaseRates() * baseRate();
  }

  @Override
  public double shownRate() {
    return session.bid() == null ? 0 : session.bid().link().bytesPerSecond();
  }

  @Override
  public int roundTripMs() {
    // A hello's figure is of the path to another site.
    return session.bid() == null ? 0 : session.bid().link().roundTripMs();
  }

  @Override
  public double level(long nowUs) {
    return session.clock.silentUs(nowUs) >= HEARD_US ? Double.NaN : session.levelInView();
  }

  @Override
  public int maxLevel() {
    return session.bid() == null ? Grid.TOP_LEVEL : session.bid().maxLevel();
  }

  @Override
  public boolean mayMove(long nowUs) {
    // Only a seat that is held can be handed over.
    // Until its base layer has begun, a player is still looking for a site.
    return session.standing() == Standing.SEATED
        && session.stream() != null
        && session.stream().base.started()
        && (session.hello.can(Ability.STEER) || session.hello.can(Ability.INVITED))
        && !session.askedToLeave()
        && session.clock.silentUs(nowUs) < HEARD_US
        && inHandMs() >= IN_HAND_MS
        && (session.playhead().waitMs() > 0 || nowUs - session.turnedAtUs() > CALM_US);
  }

  @Override
  public boolean watchesOn() {
    return session.stream() != null
        && !session.clock.paused()
        && maxLevel() > Grid.BASE_LEVEL
        && session.stream().segments * Grid.SEGMENT_MS - session.playhead().positionMs()
            >= LEFT_TO_WATCH_MS;
  }

  @Override
  public void askToMove(String address) {
    session.outbox.addNotice(new MoveTo(address));
    session.prompt();
  }

  /** By the player's own report: how long it could go on without more base layer. */
  private int inHandMs() {
    Playhead playhead = session.playhead();
    return playhead.baseFrom() * Grid.SEGMENT_MS
        - playhead.positionMs()
        + Math.max(0, playhead.waitMs());
  }
}
