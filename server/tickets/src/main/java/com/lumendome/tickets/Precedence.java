package com.lumendome.tickets;

import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.access.upgrade.OldTickets;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Says which entries of the control log came before a ticket's sale. A restored log uses indexes
 * again, so a ticket names those that matter to it by their ids.
 */
public final class Precedence {
  private Precedence() {}

  /** For a ticket that is being sold. */
  public static Ticket name(Ticket ticket, ControlView log) {
    AccessState state = log.part(AccessState.KIND);
    Showings showings = log.part(Showings.KIND);
    List<Digest> keys = RevocationKey.covering(ticket);
    Optional<Long> scheduling =
        showings
            .named(ticket.extras().showing())
            .map(showings::indexOf)
            // It may have been cancelled and scheduled again since the order was read.
            .filter(index -> AccessState.serialAt(index) <= ticket.viewerSerial());
    List<Long> ids = new ArrayList<>(state.revocationIds(keys));
    scheduling.map(state::idAt).ifPresent(ids::add);
    // After the revocations, of which the floor takes the place.
    long floor = state.horizon().floor();
    Ticket named = ticket.following(new Ticket.Follows(ids, state.epochOf(floor), floor));
    if (log.has(Format.OF_0_7)) {
      return named;
    }
    // Until the gate, any site may run release 0.6.1.
    List<Long> serials =
        List.of(
            ticket.viewerSerial(),
            Math.min(ticket.viewerSerial(), state.revocationSerial(keys)),
            scheduling.map(AccessState::serialAt).orElse(0L));
    return named.inEpochs(OldTickets.epochsOf(state, serials));
  }

  /** Whether the ticket was sold for this scheduling of its showing, and not for an earlier one. */
  static boolean followsScheduling(Ticket ticket, Showing showing, ControlView log) {
    AccessState state = log.part(AccessState.KIND);
    long index = log.part(Showings.KIND).indexOf(showing);
    Ticket.Follows follows = ticket.follows();
    if (follows != null) {
      return ticket.cluster().equals(log.clusterId()) && follows.ids().contains(state.idAt(index));
    }
    return log.isBefore(Format.OF_0_7, index)
        && AccessState.serialAt(index)
            <= OldTickets.precedingSerial(state, ticket, state.serialOf(ticket, log.clusterId()));
  }
}
