package com.lumendome.player.failover;

import com.lumendome.player.Randomness;
import com.lumendome.player.connection.KnownSites;
import com.lumendome.player.connection.RetryTimer;
import com.lumendome.player.connection.SiteConnection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves that nothing forces: to where the playing site has steered the player, or back home. If one
 * fails, the player simply stays.
 */
final class VoluntaryMoves {
  /** A host keeps a place for this long. */
  private static final long LASTS_US = 3_000_000;

  // Only the player outlives every site's memory, so it bounds the moves away from home.
  private static final int STEERED_BURST = 6;
  private static final long STEERED_EVERY_US = 60_000_000;

  /** No site can see that the viewer's path to another is congested, which lasts for minutes. */
  private static final long SHUNNED_US = 300_000_000;

  private final KnownSites sites;

  /** When the player left each site that it still shuns. Each took it 1.5 s of trouble. */
  private final Map<String, Long> fledAtUs = new HashMap<>();

  private final RetryTimer homeTimer;
  private @Nullable String destination;
  private boolean invited;
  private long endsAtUs;

  /** At home, or a guest, whose host says when to go back. */
  private boolean placed = true;

  private long movedAtUs;

  /** When the whole burst of steered moves is available again. */
  private long restedAtUs = Long.MIN_VALUE / 2;

  VoluntaryMoves(KnownSites sites, Randomness random) {
    this.sites = sites;
    // Home has just failed the player, and is no choice any sooner.
    homeTimer = new RetryTimer(KnownSites.POOR_US, random);
  }

  @Nullable String destination() {
    return destination;
  }

  long triesHomeAtUs() {
    return placed ? Long.MAX_VALUE : homeTimer.dueAtUs();
  }

  boolean isInvited() {
    return invited;
  }

  void invite(String address, long nowUs) {
    fledAtUs.values().removeIf(atUs -> nowUs - atUs >= SHUNNED_US);
    boolean rested = restedAtUs <= nowUs + (STEERED_BURST - 1) * STEERED_EVERY_US;
    boolean allowed = address.equals(sites.home()) || (rested && !fledAtUs.containsKey(address));
    if (allowed && sites.knows(address)) {
      begin(address, true, nowUs);
    }
  }

  /** The player has left a living site that did not get the base layer to it. */
  void fled(String address, long nowUs) {
    fledAtUs.put(address, nowUs);
  }

  /** Begins a try for home, if one is due. */
  boolean isUnderWay(long nowUs) {
    if (destination != null && nowUs >= endsAtUs) {
      sites.failed(destination, nowUs);
      end();
    }
    if (destination == null && !placed && homeTimer.due(nowUs)) {
      if (sites.isPoor(sites.home(), nowUs)) {
        homeTimer.putOff(nowUs);
      } else {
        homeTimer.tried(nowUs);
        begin(sites.home(), false, nowUs);
      }
    }
    return destination != null;
  }

  /** The site at this address has refused or failed. */
  void turnedDown(String address) {
    destination = address.equals(destination) ? null : destination;
  }

  /** This address has led to the playing site. */
  void alreadyAt(String address) {
    placed |= address.equals(sites.home());
    turnedDown(address);
  }

  void end() {
    destination = null;
  }

  void moved(SiteConnection playing, long nowUs) {
    boolean home = playing.address.equals(sites.home());
    if (playing.isInvited() && !home) {
      restedAtUs = Math.max(restedAtUs, nowUs) + STEERED_EVERY_US;
    }
    // A home that keeps failing soon after each return is tried more and more rarely.
    if (placed && nowUs - movedAtUs >= homeTimer.waitUs()) {
      homeTimer.restart(nowUs);
    } else {
      homeTimer.putOff(nowUs);
    }
    placed = home || playing.isInvited();
    movedAtUs = nowUs;
    end();
  }

  private void begin(String address, boolean byInvitation, long nowUs) {
    destination = address;
    invited = byInvitation;
    endsAtUs = nowUs + LASTS_US;
  }
}
