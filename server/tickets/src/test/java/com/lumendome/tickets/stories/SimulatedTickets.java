package com.lumendome.tickets.stories;

import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlView;
import com.lumendome.control.Outcome;
import com.lumendome.control.replica.LogReplica;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.Tickets;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.Precedence;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * Sells, revokes and judges tickets at the nodes of a {@link LogWorld}, with the sites' own judge.
 */
final class SimulatedTickets {
  private final LogWorld world;
  private final TicketIssuer issuer;
  private final Tickets checker;
  private final Instant now = Instant.now();

  SimulatedTickets(LogWorld world, Keys keys) {
    this.world = world;
    issuer = new TicketIssuer(keys, () -> now);
    checker = new Tickets(keys, () -> now);
  }

  static Keys keysIn(Path folder) throws IOException {
    return new Keys(LocalCluster.create(folder.resolve("cluster.yaml"), 1).settings().keys());
  }

  /** Empty if the origin cannot read the log. */
  Optional<TicketJudge.Admitted> sell(String viewer) {
    return sell(viewer, Ticket.Extras.NONE, SimulatedTickets::name);
  }

  /** The same for a sale that has taken its serial, and hears of more before it signs. */
  Optional<TicketJudge.Admitted> sell(String viewer, Runnable meanwhile) {
    return sell(
        viewer,
        Ticket.Extras.NONE,
        SimulatedTickets::name,
        () -> {
          meanwhile.run();
          return reads(world.log("o1"));
        });
  }

  TicketJudge.Admitted sellFor(Showing showing) {
    Ticket.Extras extras =
        new Ticket.Extras("", showing.name(), showing.startMs(), Optional.empty());
    return sell("ann", extras, SimulatedTickets::name).orElseThrow();
  }

  /** As release 0.6.0 does. */
  TicketJudge.Admitted sellWithoutEpochs(String viewer) {
    return sell(viewer, Ticket.Extras.NONE, (ticket, _) -> ticket).orElseThrow();
  }

  /** As release 0.6.1 does, if the viewer's revocations are all of the present epoch. */
  TicketJudge.Admitted sellInEpoch(String viewer, Ticket.Extras extras) {
    return sell(
            viewer,
            extras,
            (it, log) ->
                new Ticket(
                    it.viewer(),
                    it.show(),
                    it.keyId(),
                    it.issuer(),
                    it.opens(),
                    it.expires(),
                    it.viewerSerial(),
                    0,
                    false,
                    it.cluster(),
                    null,
                    List.of(log.part(AccessState.KIND).ancestry().nameOf(log.index()).epoch()),
                    extras,
                    null))
        .orElseThrow();
  }

  private static Ticket name(Ticket ticket, ControlLog log) {
    return Precedence.name(List.of(ticket), log).getFirst();
  }

  private Optional<TicketJudge.Admitted> sell(
      String viewer, Ticket.Extras extras, BiFunction<Ticket, ControlLog, Ticket> naming) {
    return sell(viewer, extras, naming, () -> true);
  }

  private Optional<TicketJudge.Admitted> sell(
      String viewer,
      Ticket.Extras extras,
      BiFunction<Ticket, ControlLog, Ticket> naming,
      BooleanSupplier goesOn) {
    LogReplica log = world.log("o1");
    if (!reads(log)) {
      return Optional.empty();
    }
    long serial = AccessState.serialAt(log.index());
    Ticket ticket =
        new Ticket(
            viewer,
            Digest.ZERO,
            issuer.keyId(),
            "o1",
            Ticket.OPEN,
            now.plusSeconds(60),
            serial,
            0,
            false,
            log.clusterId(),
            null,
            List.of(),
            extras,
            null);
    return goesOn.getAsBoolean()
        ? Optional.of(judge(log).admit(issuer.sign(naming.apply(ticket, log))))
        : Optional.empty();
  }

  Outcome revoke(String viewer) {
    return world.finish(
        new AccessChange.Revocation(List.of(RevocationKey.of(viewer))).proposeTo(world.log("o1")));
  }

  /** Empty if the ticket plays. A site that has not caught up sends the viewer on. */
  Optional<Denial.Kind> show(String site, TicketJudge.Admitted ticket) {
    LogReplica log = world.log(site);
    Optional<Denial.Kind> said = judge(log).objection(ticket).map(Denial::kind);
    if (said.equals(Optional.of(Denial.Kind.SITE)) && reads(log)) {
      said = judge(log).objection(ticket, true).map(Denial::kind);
    }
    return log.caughtUp() ? said : Optional.of(Denial.Kind.SITE);
  }

  /** Whether a revocation in this copy ends the ticket. */
  boolean endsAt(ControlView copy, TicketJudge.Admitted ticket) {
    return copy.part(AccessState.KIND).revocationOf(ticket.ticket(), ticket.revocationKeys()) > 0;
  }

  private boolean reads(LogReplica log) {
    return world.finish(log.read().handle((_, failure) -> failure == null));
  }

  private TicketJudge judge(ControlLog log) {
    return new TicketJudge(checker, log, _ -> Optional.of(now), Optional.of(now));
  }
}
