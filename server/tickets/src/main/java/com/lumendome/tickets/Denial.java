package com.lumendome.tickets;

import com.lumendome.keys.Ticket;
import com.lumendome.transport.http.HttpError;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Why a viewer may not watch here, in words fit for the viewer. */
public final class Denial extends RuntimeException {
  /** What is at fault. */
  public enum Kind {
    TICKET,
    /** The ticket is good, but not open yet. */
    EARLY,
    SHOW,
    /** This site cannot tell, and another may. */
    SITE
  }

  private final Kind kind;
  private final long serial;
  private Duration untilOpen = Duration.ZERO;
  private transient @Nullable Ticket ticket;

  public Denial(Kind kind, String cause) {
    this(kind, cause, null);
  }

  /** Takes the ticket if its signature was right. */
  public Denial(Kind kind, String cause, @Nullable Ticket ticket) {
    this(kind, cause, ticket, 0);
  }

  Denial(Kind kind, String cause, @Nullable Ticket ticket, long serial) {
    super(cause, null, false, false);
    this.kind = kind;
    this.ticket = ticket;
    this.serial = serial;
  }

  /** Of the revocation that is the cause, or of the latest that was dropped; or else 0. */
  public long serial() {
    return serial;
  }

  /** Whose it is. Anybody could have made up a ticket for which this is empty. */
  public Optional<Ticket> ticket() {
    return Optional.ofNullable(ticket);
  }

  /** It names the ticket as it was sold, whichever codec was asked for. */
  Denial of(Ticket sold) {
    ticket = sold;
    return this;
  }

  static Denial early(String cause, Ticket ticket, Duration untilOpen) {
    Denial denial = new Denial(Kind.EARLY, cause, ticket);
    denial.untilOpen = untilOpen;
    return denial;
  }

  /** Zero unless it is {@link Kind#EARLY}. */
  public Duration untilOpen() {
    return untilOpen;
  }

  public HttpError overHttp() {
    return new HttpError(kind == Kind.SITE ? 503 : 403, String.valueOf(getMessage()));
  }

  public Kind kind() {
    return kind;
  }
}
