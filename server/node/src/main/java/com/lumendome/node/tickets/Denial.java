package com.lumendome.node.tickets;

import com.lumendome.node.keys.Ticket;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Why a viewer may not watch here, in words fit for the viewer. */
public final class Denial extends RuntimeException {
  /** What is at fault. */
  public enum Kind {
    TICKET,
    SHOW,
    /** This site cannot tell, and another may. */
    SITE
  }

  private final Kind kind;
  private final boolean awaitsWitness;
  private final transient @Nullable Ticket ticket;

  public Denial(Kind kind, String cause) {
    this(kind, cause, null);
  }

  /** Takes the ticket if its signature was right. */
  public Denial(Kind kind, String cause, @Nullable Ticket ticket) {
    this(kind, cause, ticket, false);
  }

  private Denial(Kind kind, String cause, @Nullable Ticket ticket, boolean awaitsWitness) {
    super(cause, null, false, false);
    this.awaitsWitness = awaitsWitness;
    this.kind = kind;
    this.ticket = ticket;
  }

  static Denial untilWitnessed(Ticket ticket) {
    return new Denial(
        Kind.SITE, "this site cannot tell yet if the ticket is revoked", ticket, true);
  }

  /** Whether it may lapse once another node has dated the sale; see {@link SaleDates}. */
  public boolean awaitsWitness() {
    return awaitsWitness;
  }

  /** Whose it is. Anybody could have made up a ticket for which this is empty. */
  public Optional<Ticket> ticket() {
    return Optional.ofNullable(ticket);
  }

  public Kind kind() {
    return kind;
  }
}
