package com.lumendome.player;

/** A failure that trying again will not cure. A site that is down or full is not one. */
public final class PlayerException extends RuntimeException {
  /** What went wrong. */
  public enum Kind {
    /** The ticket is malformed, forged or expired. Get another. */
    BAD_TICKET,
    /** The origins do not have the ticket's show. */
    UNKNOWN_SHOW,
    /** The same viewer has started to watch elsewhere. */
    SUPERSEDED,
    /** The site could not understand this player. */
    PROTOCOL,
    /** The player itself has failed; the exception's cause says how. */
    INTERNAL,
    /** The application has not said that it can decode this show's video. */
    UNSUPPORTED_CODEC,
    /** No site has room for a camera's larger base layer. It refuses a switch, and ends nothing. */
    NO_ROOM
  }

  private final Kind kind;

  public PlayerException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
