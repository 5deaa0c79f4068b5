package com.lumendome.tickets;

import com.lumendome.control.ControlLog;
import com.lumendome.keys.NewerKeyException;
import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.Tickets;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.tickets.Denial.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides who may watch, from what a node knows. It waits for no other node.
 *
 * @param timeAt an origin's time, if it has been heard
 * @param slowestTime the earliest of those clocks, for a ticket that names none of them
 * @param passTime the same, or else the registrars' time, which only a pass may go by
 */
public record TicketJudge(
    Tickets tickets,
    ControlLog log,
    Function<String, Optional<Instant>> timeAt,
    Optional<Instant> slowestTime,
    Optional<Instant> passTime,
    SaleReads reads) {
  /** One that shares no reads with another. */
  public TicketJudge(
      Tickets tickets,
      ControlLog log,
      Function<String, Optional<Instant>> timeAt,
      Optional<Instant> slowestTime) {
    this(tickets, log, timeAt, slowestTime, slowestTime, new SaleReads(log));
  }

  /**
   * A ticket that was let in. It is judged again four times a second, so it keeps what that needs.
   *
   * @param ticket as it holds for the show that is watched, which may be a twin or another camera
   *     of the one {@code sold}
   * @param signed the ticket as an origin signed it
   * @param passed whether it came in a pass
   * @param toExpiry from when it was checked; below 0 for a pass whose ticket has expired
   */
  public record Admitted(
      Ticket ticket,
      Ticket sold,
      String signed,
      boolean passed,
      Duration toExpiry,
      List<Digest> revocationKeys,
      List<String> showIds) {
    /** The same ticket for another of its shows, which ends with any of those that are named. */
    public Admitted watching(Digest camera, Digest encoding) {
      return new Admitted(
          sold.watching(encoding),
          sold,
          signed,
          passed,
          toExpiry,
          revocationKeys,
          Stream.of(sold.show(), camera, encoding).map(Digest::toString).distinct().toList());
    }

    /** From when it was checked. */
    public Duration toEnd() {
      return toExpiry.plus(Duration.between(sold.expires(), sold.ends()));
    }
  }

  /** Does the work of checking a pass, so that the JVM has compiled it before a failover. */
  public static void rehearse(Tickets tickets) {
    tickets.rehearse();
    Ticket ticket =
        new Ticket("v", Digest.ZERO, "", "", Ticket.OPEN, Instant.EPOCH, 0, 0, false, "", null);
    String secret = RevocationKey.covering(ticket).getFirst().toString();
    String pass = Pass.seal(secret.repeat(8), ticket, secret);
    if (Pass.parse(pass).filter(parsed -> parsed.isSealedWith(secret)).isEmpty()) {
      throw new IllegalStateException("a pass does not fit its own seal");
    }
  }

  /** Takes a ticket or a pass. Throws {@link Denial}. */
  public Admitted admit(String text) {
    return admit(text, false);
  }

  /**
   * The same for a viewer who may prefer the ticket's twin, and gets it unless it is unpublished.
   */
  public Admitted admit(String text, boolean prefersTwin) {
    return admit(text, 0, prefersTwin);
  }

  /** The same for one of the ticket's cameras. */
  public Admitted admit(String text, int camera, boolean prefersTwin) {
    return admit(text, camera, prefersTwin, Duration.ZERO);
  }

  /** The same for one that this node has kept waiting, and which may have expired meanwhile. */
  public Admitted admit(String text, int camera, boolean prefersTwin, Duration waited) {
    Admitted admitted = choose(verify(text), camera, prefersTwin);
    // First what holds on any clock, so that nobody waits for a ticket that will not work.
    Optional<Denial> objection =
        objection(admitted)
            .flatMap(
                first ->
                    first.kind() == Kind.SITE && reads.areDoneFor(admitted.ticket)
                        ? objection(admitted, true)
                        : Optional.of(first))
            .or(() -> untimely(admitted, waited));
    if (objection.isPresent()) {
      throw objection.get().of(admitted.sold);
    }
    return admitted;
  }

  /** Why a viewing must end, other than its time. */
  public Optional<Denial> objection(Admitted admitted) {
    return objection(admitted, false);
  }

  /**
   * The same, where {@code hasRead} says that the log was read after the ticket came. A sale that
   * this copy lacks even then was lost in a restore.
   */
  public Optional<Denial> objection(Admitted admitted, boolean hasRead) {
    Ticket ticket = admitted.ticket;
    // Read first, since the copy may move on meanwhile.
    long heardUpTo = AccessState.serialAt(log.index());
    String cluster = log.clusterId();
    AccessState state = log.part(AccessState.KIND);
    if (hasEnded(ticket.keyId())) {
      return Optional.of(new Denial(Kind.TICKET, "the ticket's key is retired", ticket));
    }
    long serial = state.serialOf(ticket, cluster);
    boolean heardOfSale = hasRead || (!cluster.isEmpty() && serial <= heardUpTo);
    long revoked = state.revocationOf(ticket, admitted.revocationKeys);
    if (revoked > 0) {
      return Optional.of(
          heardOfSale || serial < revoked
              ? new Denial(Kind.TICKET, "the ticket has been revoked", ticket, revoked)
              : new Denial(
                  Kind.SITE, "this site has not heard of the ticket's sale yet", ticket, revoked));
    }
    // After the revocations, of which the floor takes the place.
    long floor = state.horizon().floor();
    if (serial < floor) {
      return Optional.of(new Denial(Kind.TICKET, "the ticket expired long ago", ticket, floor));
    }
    ShowEntry show =
        admitted.showIds.stream()
            .map(log.part(ShowCatalogue.KIND)::listing)
            .filter(ShowEntry::unpublished)
            .findFirst()
            .orElse(null);
    if (show == null) {
      return cancellation(ticket, heardOfSale && log.caughtUp());
    }
    boolean namesItsPast = ticket.follows() != null || !ticket.epochs().isEmpty();
    return Optional.of(
        ticket.showSerial() <= show.serial() || (heardOfSale && namesItsPast)
            ? new Denial(Kind.SHOW, "the show has been unpublished", ticket)
            : new Denial(Kind.SITE, "this site has not heard yet that the show is back", ticket));
  }

  /** Whether nothing that this key or its secret has signed counts any more. */
  public boolean hasEnded(String keyId) {
    return !tickets.hasKey(keyId) || log.part(AccessState.KIND).keys().rulesOut(keyId, tickets);
  }

  public Optional<Showing> showingOf(Ticket ticket) {
    return log.part(Showings.KIND)
        .named(ticket.extras().showing())
        .filter(showing -> showing.startMs() == ticket.extras().startMs());
  }

  private Optional<Denial> cancellation(Ticket ticket, boolean heardOfSale) {
    if (ticket.extras().showing().isEmpty()
        || showingOf(ticket)
            .filter(showing -> Precedence.followsScheduling(ticket, showing, log))
            .isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        heardOfSale
            ? new Denial(Kind.TICKET, "the showing has been cancelled", ticket)
            : new Denial(Kind.SITE, "this site has not heard of the showing yet", ticket));
  }

  /** Empty if the secret has not come yet. */
  public Optional<String> pass(Admitted admitted) {
    return secret(admitted.ticket).map(key -> Pass.seal(admitted.signed, admitted.sold, key));
  }

  private Admitted choose(Admitted admitted, int number, boolean prefersTwin) {
    List<Terms.Camera> cameras = admitted.sold.cameras();
    if (number < 0 || number >= cameras.size()) {
      throw new Denial(Kind.TICKET, "the ticket has no camera " + number, admitted.sold);
    }
    Terms.Camera camera = cameras.get(number);
    ShowCatalogue catalogue = log.part(ShowCatalogue.KIND);
    return admitted.watching(
        camera.show(),
        camera
            .twin()
            .filter(twin -> prefersTwin && !catalogue.listing(twin.toString()).unpublished())
            .orElse(camera.show()));
  }

  private Admitted verify(String text) {
    try {
      Optional<Pass> pass = Pass.parse(text);
      String signed = pass.map(Pass::ticket).orElse(text);
      Ticket sold = tickets.verifySignature(signed);

      if (pass.isPresent()) {
        String secret =
            secret(sold)
                .orElseThrow(
                    () -> new Denial(Kind.SITE, "this site cannot check passes yet", sold));
        if (!pass.get().isSealedWith(secret)) {
          throw new BadInputException("the pass's signature is wrong");
        }
      } else if (tickets.isForPassesOnly(sold.keyId())
          || log.part(AccessState.KIND).keys().isRetired(sold.keyId())) {
        throw new Denial(Kind.TICKET, "the ticket's key is retired", sold);
      }
      return new Admitted(
          sold,
          sold,
          signed,
          pass.isPresent(),
          Duration.between(timeOf(sold.issuer()), sold.expires()),
          RevocationKey.covering(sold),
          List.of(sold.show().toString()));
    } catch (BadInputException e) {
      throw new Denial(Kind.TICKET, String.valueOf(e.getMessage()));
    } catch (NewerKeyException e) {
      throw new Denial(Kind.SITE, String.valueOf(e.getMessage()));
    }
  }

  private Instant timeOf(String origin) {
    return timeAt.apply(origin).or(() -> passTime).orElseGet(tickets::now);
  }

  private Optional<Denial> untimely(Admitted admitted, Duration waited) {
    Ticket ticket = admitted.ticket;
    Instant now = ticket.expires().minus(admitted.toExpiry);
    // A ticket of version 0.2 names no origin.
    boolean sure = ticket.issuer().isEmpty() || timeAt.apply(ticket.issuer()).isPresent();
    try {
      if (!admitted.passed) {
        checkWindow(ticket, now, waited);
        if (!sure) {
          checkWithoutIssuersClock(ticket, waited);
        }
      } else if (!sure && passTime.isEmpty()) {
        throw new BadInputException("the pass may be good");
      } else if (!now.isBefore(ticket.ends())) {
        throw new BadInputException("the ticket's viewing ended at " + ticket.ends());
      }
      return Optional.empty();
    } catch (BadInputException e) {
      String cause = String.valueOf(e.getMessage());
      if (sure && now.isBefore(ticket.opens())) {
        return Optional.of(Denial.early(cause, ticket, Duration.between(now, ticket.opens())));
      }
      return Optional.of(
          sure
              ? new Denial(Kind.TICKET, cause, ticket)
              : new Denial(
                  Kind.SITE, cause + ", but this site has not heard its origin's clock", ticket));
    }
  }

  /** Any one clock may be wrong, so another origin's and this site's must both allow it. */
  private void checkWithoutIssuersClock(Ticket ticket, Duration waited) {
    if (slowestTime.isEmpty()) {
      throw new BadInputException("the ticket may be good");
    }
    checkWindow(ticket, tickets.now(), waited);
  }

  /** It is enough that the ticket was valid at one moment of its wait. */
  private static void checkWindow(Ticket ticket, Instant now, Duration waited) {
    Instant firstChance = Collections.max(List.of(now.minus(waited), ticket.opens()));
    ticket.checkWindow(Collections.min(List.of(now, firstChance)));
  }

  private Optional<String> secret(Ticket ticket) {
    return Optional.of(log.part(AccessState.KIND).use(ticket.keyId()).passSecret())
        .filter(key -> !key.isEmpty());
  }
}
