package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.keys.NewerKeyException;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.tickets.Denial.Kind;
import com.lumendome.node.tickets.SaleDates.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Decides who may watch, from what a node knows at one moment. It asks no other node.
 *
 * @param timeAt an origin's wall clock, if it has been heard
 * @param slowestTime the earliest of those clocks, for a ticket that names none of them
 * @param recalledTimeAt the bounds of an origin's time, if enough nodes recall its clock
 * @param mayGetWitness whether a run of an origin lives, so that a witness may yet date it
 */
public record TicketJudge(
    Tickets tickets,
    AccessRules rules,
    Function<String, Optional<Instant>> timeAt,
    Optional<Instant> slowestTime,
    Function<String, List<Instant>> recalledTimeAt,
    Predicate<String> mayGetWitness) {
  /**
   * A ticket that was let in.
   *
   * @param signed the ticket as an origin signed it
   * @param passed whether it came in a pass
   * @param toExpiry from when it was checked; below 0 for a pass whose ticket has expired
   */
  public record Admitted(
      Ticket ticket,
      String signed,
      boolean passed,
      Duration toExpiry,
      String viewerKey,
      String showId) {
    public Admitted(Ticket ticket, String signed, boolean passed, Duration toExpiry) {
      this(
          ticket,
          signed,
          passed,
          toExpiry,
          AccessRules.revocationKey(ticket.viewer()),
          ticket.show().toString());
    }

    /** Whether the viewer is revoked, or the show unpublished, by these rules. */
    public Optional<Denial> deniedBy(AccessRules rules) {
      return deniedBy(rules, _ -> false);
    }

    private Optional<Denial> deniedBy(AccessRules rules, Predicate<String> mayGetWitness) {
      long serial = rules.viewerSerial(viewerKey, showId);
      if (ticket.lookalikesCount()) {
        serial =
            Math.max(serial, rules.viewerSerial(AccessRules.viewerKey(ticket.viewer()), showId));
      }
      Verdict sale = SaleDates.order(ticket, serial, rules);
      if (sale != Verdict.AFTER) {
        return Optional.of(
            sale == Verdict.UNWITNESSED && mayGetWitness.test(ticket.run())
                ? Denial.untilWitnessed(ticket)
                : new Denial(Kind.TICKET, "the ticket has been revoked", ticket));
      }
      // A ticket that was sold after the show's return may come before the word of it.
      AccessRules.Listing listing = rules.listing(showId);
      if (listing.unpublished() && ticket.showSerial() <= listing.serial()) {
        return Optional.of(new Denial(Kind.SHOW, "the show has been unpublished", ticket));
      }
      return Optional.empty();
    }
  }

  /** Waits, just after the node has started, until it has caught up. */
  public static TicketJudge of(Tickets tickets, SharedAccess access) {
    return new TicketJudge(
        tickets,
        access.caughtUpRules(),
        access::timeAt,
        access.slowestOriginTime(),
        access::recalledTimeAt,
        access::livesUnwitnessed);
  }

  /** Does the work of checking a pass, so that the JVM has compiled it before a failover. */
  public static void rehearse(Tickets tickets) {
    tickets.rehearse();
    Ticket ticket =
        new Ticket("v", Digest.ZERO, "", "", Ticket.OPEN, Instant.EPOCH, 0, 0, false, "", null);
    String secret = AccessRules.viewerKey(ticket.viewer());
    String pass = Pass.seal(secret.repeat(8), ticket, secret);
    if (Pass.parse(pass).filter(parsed -> parsed.isSealedWith(secret)).isEmpty()) {
      throw new IllegalStateException("a pass does not fit its own seal");
    }
  }

  /** Takes a ticket or a pass. Throws {@link Denial}. */
  public Admitted admit(String text) {
    Admitted admitted;
    try {
      admitted = check(text);
    } catch (BadInputException e) {
      throw new Denial(Kind.TICKET, String.valueOf(e.getMessage()));
    } catch (NewerKeyException e) {
      throw new Denial(Kind.SITE, String.valueOf(e.getMessage()));
    }
    Optional<Denial> objection = objection(admitted);
    if (objection.isPresent()) {
      throw objection.get();
    }
    return admitted;
  }

  /** Why a viewing must end, other than its time. */
  public Optional<Denial> objection(Admitted admitted) {
    return tickets.hasKey(admitted.ticket.keyId())
        ? admitted.deniedBy(rules, mayGetWitness)
        : Optional.of(new Denial(Kind.TICKET, "the ticket's key is retired", admitted.ticket));
  }

  /** Empty if the secret has not come yet. */
  public Optional<String> pass(Admitted admitted) {
    return secret(admitted.ticket).map(key -> Pass.seal(admitted.signed, admitted.ticket, key));
  }

  private Admitted check(String text) {
    Optional<Pass> pass = Pass.parse(text);
    String signed = pass.map(Pass::ticket).orElse(text);
    Ticket ticket = tickets.verifySignature(signed);
    if (pass.isPresent()) {
      String secret =
          secret(ticket)
              .orElseThrow(
                  () -> new Denial(Kind.SITE, "this site cannot check passes yet", ticket));
      if (!pass.get().isSealedWith(secret)) {
        throw new BadInputException("the pass's signature is wrong");
      }
    }
    Optional<Instant> issuersTime = timeAt.apply(ticket.issuer());
    List<Instant> recalled =
        issuersTime.isEmpty() && pass.isEmpty() ? recalledTimeAt.apply(ticket.issuer()) : List.of();
    Instant now =
        recalled.isEmpty()
            ? issuersTime.or(() -> slowestTime).orElseGet(tickets::now)
            : recalled.getLast();
    try {
      if (pass.isEmpty()) {
        tickets.checkBeginning(ticket, now);
        if (!recalled.isEmpty()) {
          ticket.checkWindow(recalled.getFirst());
        } else if (issuersTime.isEmpty() && !ticket.issuer().isEmpty()) {
          checkWithoutIssuersClock(ticket);
        }
      } else if (!now.isBefore(ticket.ends())) {
        throw new BadInputException("the ticket's viewing ended at " + ticket.ends());
      }
    } catch (BadInputException e) {
      Denial untimely =
          issuersTime.isEmpty() && !ticket.issuer().isEmpty()
              ? new Denial(
                  Kind.SITE,
                  e.getMessage() + ", but this site has not heard its origin's clock",
                  ticket)
              : new Denial(Kind.TICKET, String.valueOf(e.getMessage()), ticket);
      // A revocation holds on any clock, and nobody should wait for such a ticket to open.
      throw new Admitted(ticket, signed, pass.isPresent(), Duration.ZERO)
          .deniedBy(rules, mayGetWitness)
          .orElse(untimely);
    }
    return new Admitted(ticket, signed, pass.isPresent(), Duration.between(now, ticket.expires()));
  }

  /** Any one clock may be wrong, so another origin's and this site's must both allow it. */
  private void checkWithoutIssuersClock(Ticket ticket) {
    if (slowestTime.isEmpty()) {
      throw new BadInputException("the ticket may be good");
    }
    ticket.checkWindow(tickets.now());
  }

  private Optional<String> secret(Ticket ticket) {
    return Optional.of(rules.keyUse(ticket.keyId()).passSecret()).filter(key -> !key.isEmpty());
  }
}
