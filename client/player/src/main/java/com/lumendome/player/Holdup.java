package com.lumendome.player;

import com.lumendome.protocol.SiteMessage.Slowness;

/**
 * How far the player has got with the sites, which explains a wait for the picture.
 *
 * @param site the id of the site that serves, or the address of the one that is waited at
 * @param slowness why the site that serves says that it is slow
 */
public record Holdup(Kind kind, String site, Slowness slowness) {
  /** The furthest that any connection has got. */
  public enum Kind {
    UNANSWERED,
    /** A site has answered, and does not have the show yet. */
    UNWELCOMED,
    /** A site has welcomed the player, and still speaks. */
    SERVED
  }
}
