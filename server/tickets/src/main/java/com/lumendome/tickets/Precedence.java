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

  /** For the tickets of one sale, which differ only in their viewers. */
  public static List<Ticket> name(List<Ticket> sale, ControlView log) {
    AccessState state = log.part(AccessState.KIND);
    Showings showings = log.part(Showings.KIND);
    long serial = sale.getFirst().viewerSerial();
    Optional<Long> scheduling =
        showings
            .named(sale.getFirst().extras().showing())
            .map(showings::indexOf)
            // It may have been cancelled and scheduled again since the order was read.
            .filter(index -> AccessState.serialAt(index) <= serial);
    List<List<Digest>> keys = sale.stream().map(RevocationKey::covering).toList();
    List<Ticket.Follows> follows =
        state.followedNow(keys, scheduling.map(state::idAt).stream().toList());
    boolean pastGate = log.has(Format.OF_0_7);
    List<Ticket> named = new ArrayList<>();
    for (int i = 0; i < sale.size(); i++) {
      Ticket ticket = sale.get(i).following(follows.get(i));
      if (!pastGate) {
        // Until the gate, any site may run release 0.6.1.
        List<Long> serials =
            List.of(
                serial,
                Math.min(serial, state.revocationSerial(keys.get(i))),
                scheduling.map(AccessState::serialAt).orElse(0L));
        ticket = ticket.inEpochs(OldTickets.epochsOf(state, serials));
      }
      named.add(ticket);
    }
    return named;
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
