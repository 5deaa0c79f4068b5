package com.lumendome.edge.site.load;

/**
 * What the viewer port does with a new connection, before it has cost a TLS handshake.
 *
 * @param behind the site's CPU is not enough for the viewers that it has
 * @param redirects it is short of CPU, it is behind or in a rush, and a neighbor would take a
 *     newcomer. A site that was only paused serves those that waited for it, since they may know no
 *     other
 */
public record PortRule(boolean behind, boolean redirects) {
  public static final PortRule OPEN = new PortRule(false, false);

  /** A player dials elsewhere soon after this, and both sites would pay for a handshake. */
  private static final long STALE_US = 250_000;

  /** Whether connections stay in the kernel's queue, in order of arrival, which costs nothing. */
  public boolean holds() {
    return behind && !redirects;
  }

  /** Whether one that has queued for so long is closed, so that its viewer tries the neighbor. */
  public boolean turnsAway(long queuedUs) {
    return redirects && (behind || queuedUs >= STALE_US);
  }
}
