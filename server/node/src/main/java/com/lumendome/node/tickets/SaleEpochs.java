package com.lumendome.node.tickets;

import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.history.Ancestry;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.showings.Showings;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders a sale and the log's entries across a restore, which uses serials again. A ticket names
 * the {@link Ancestry epochs} of its sale and of each entry that it must be seen to follow. All of
 * an earlier epoch came before the sale, and a backup that has the entry knows that epoch.
 */
public final class SaleEpochs {
  private SaleEpochs() {}

  /** For a ticket that is being sold. */
  public static Ticket name(Ticket ticket, ControlLog log) {
    AccessState state = log.part(AccessState.KIND);
    Showings showings = log.part(Showings.KIND);
    List<Long> serials = new ArrayList<>(List.of(ticket.viewerSerial()));
    serials.addAll(state.revocationsBefore(RevocationKey.covering(ticket)));
    showings
        .named(ticket.extras().showing())
        .ifPresent(showing -> serials.add(AccessState.serialAt(showings.indexOf(showing))));
    List<Long> epochs =
        serials.stream()
            .filter(serial -> serial > 0)
            .map(serial -> state.epochOf(Math.min(serial, ticket.viewerSerial())))
            .filter(epoch -> epoch != Ancestry.NO_EPOCH)
            .distinct()
            .toList();
    // A snapshot from a node of 0.6.0 takes the epochs from an origin that has known them.
    boolean forgotten = epochs.isEmpty() && OriginReleases.wasUpgraded(state, ticket.issuer());
    return ticket.inEpochs(forgotten ? List.of(Ancestry.NO_EPOCH) : epochs);
  }

  /**
   * Up to which serial this copy's entries are known to have come before the sale. That is less
   * than its own {@code serial} if a restore has lost the sale, or this copy lags.
   */
  static long precedingSerial(AccessState state, Ticket ticket, long serial, long heardUpTo) {
    if (ticket.epochs().isEmpty()) {
      return OriginReleases.precedingSerial(state, ticket.issuer(), serial, heardUpTo);
    }
    long preceding = 0;
    for (long epoch : ticket.epochs()) {
      preceding = Math.max(preceding, state.sharedUpTo(epoch, serial));
    }
    return preceding;
  }
}
