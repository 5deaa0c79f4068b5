package com.lumendome.player;

import com.lumendome.player.clock.PlayClock;
import com.lumendome.player.clock.ShowingClock;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.failover.Failover;
import java.util.List;

/**
 * What a screen with controls and messages needs beyond {@link PlayerStats}. It reads the player as
 * the last call left it, and changes nothing.
 */
public final class PlayerDetails {
  private final PlayClock clock;
  private final ShowingClock showing;
  private final Failover failover;

  PlayerDetails(PlayClock clock, ShowingClock showing, Failover failover) {
    this.clock = clock;
    this.showing = showing;
    this.failover = failover;
  }

  /** The stalls since play began, which leaves out a late start. */
  public int interruptions() {
    return clock.interruptions();
  }

  /** Whether the viewer has a picture, and is ahead of the showing, which it waits for. */
  public boolean isAheadOfShowing(long nowUs) {
    return showing.isWaitedFor(nowUs);
  }

  /** Whether the playhead is a showing's, and not the viewer's to move. */
  public boolean isLedByShowing(long nowUs) {
    return showing.leads(nowUs);
  }

  public boolean isShowingOver(long nowUs) {
    return showing.isOver(nowUs);
  }

  public Holdup holdup(long nowUs) {
    return failover.holdup(nowUs);
  }

  public String homeAddress() {
    return failover.sites().home();
  }

  /** Empty while no site plays. */
  public String playingAddress() {
    SiteConnection playing = failover.playing();
    return playing == null ? "" : playing.address;
  }

  /** Of all sites that the player has heard of, for {@link Player#recall}. */
  public List<String> knownAddresses() {
    return failover.sites().addresses();
  }
}
