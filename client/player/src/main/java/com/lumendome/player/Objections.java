package com.lumendome.player;

import com.lumendome.player.failover.BaseSearch;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sites' refusals of the ticket, the show or the player's messages. One site may be stale or
 * faulty, so the player stops only when the sites that it can reach agree.
 */
public final class Objections {
  /** A site that objects to a bid welcomes the player first, so a welcome alone proves little. */
  private static final long SERVED_US = 1_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** By address, so no larger than the sites. */
  private final Set<String> objectors = new HashSet<>();

  private @Nullable PlayerException latest;
  private long sinceUs = NEVER;
  private long unservedAtUs;

  public void add(String address, PlayerException objection, long nowUs) {
    objectors.add(address);
    latest = objection;
    sinceUs = Math.min(sinceUs, nowUs);
  }

  /** Whether an objection waits for the other sites' word. */
  public boolean pending() {
    return sinceUs != NEVER;
  }

  /** Whether the last was to the ticket, and so holds for every camera. */
  public boolean concernTheTicket() {
    return latest != null && latest.kind() == PlayerException.Kind.BAD_TICKET;
  }

  /**
   * Why to stop, or null to go on.
   *
   * @param served whether some site has welcomed the player, and still speaks
   */
  public @Nullable PlayerException verdict(boolean served, int sites, long nowUs) {
    if (!served) {
      unservedAtUs = nowUs;
      // Every other site is asked within the time to resume.
      return objectors.size() >= sites || nowUs - BaseSearch.RESUME_US >= sinceUs ? latest : null;
    }
    if (nowUs - unservedAtUs >= SERVED_US) {
      clear();
    }
    return null;
  }

  public void clear() {
    sinceUs = NEVER;
    objectors.clear();
  }
}
