package com.lumendome.edge.viewings.archive;

import com.lumendome.protocol.SiteMessage.Reason;
import java.util.Locale;

/** Why a viewing has ended at a site. */
public enum Ending {
  /** It has not. Only a query shows such a record. */
  WATCHING,
  /** The viewer went at the end of the show. */
  FINISHED,
  /** The viewer closed the player before the end. */
  LEFT,
  /** The player said that it goes on at another site. */
  MOVED,
  /** The connection ended with no word. */
  DISCONNECTED,
  /** The site turned it away, and the viewer never played here. */
  REFUSED,
  /** The site took the viewer's place away. */
  EVICTED,
  BAD_TICKET,
  BAD_MESSAGE,
  UNKNOWN_SHOW,
  SUPERSEDED,
  IDLE;

  public static Ending of(Reason goodbye) {
    return switch (goodbye) {
      case FULL -> EVICTED;
      case BAD_TICKET -> BAD_TICKET;
      case BAD_MESSAGE -> BAD_MESSAGE;
      case UNKNOWN_SHOW -> UNKNOWN_SHOW;
      case SUPERSEDED -> SUPERSEDED;
      case IDLE -> IDLE;
    };
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
