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
  /** Notes the serial from which on all of an origin's tickets have a list of epochs. */
  private static final String NAMED_FROM = "epochs-named-by-";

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
    boolean forgotten = epochs.isEmpty() && state.noted(NAMED_FROM + ticket.issuer()) > 0;
    return ticket.inEpochs(forgotten ? List.of(Ancestry.NO_EPOCH) : epochs);
  }

  /** An origin's duty in the {@link AccessUpkeep}. */
  public static List<AccessChange> noteFirstNaming(ControlLog log, String origin) {
    AccessState state = log.part(AccessState.KIND);
    long serial = AccessState.serialAt(log.index());
    return state.noted(NAMED_FROM + origin) > 0 || state.epochOf(serial) == Ancestry.NO_EPOCH
        ? List.of()
        : List.of(AccessChange.noting(NAMED_FROM + origin, serial));
  }

  /**
   * Up to which serial this copy's entries are known to have come before the sale. That is less
   * than its own {@code serial} if a restore has lost the sale, or this copy lags.
   */
  static long precedingSerial(AccessState state, Ticket ticket, long serial) {
    if (ticket.epochs().isEmpty()) {
      long namedFrom = state.noted(NAMED_FROM + ticket.issuer());
      // Where nothing can be lost, a later serial is from an origin that is back on 0.6.0.
      return namedFrom == 0 || !LostSales.mayHaveBeenRestored(state)
          ? serial
          : Math.min(serial, namedFrom);
    }
    long preceding = 0;
    for (long epoch : ticket.epochs()) {
      preceding = Math.max(preceding, state.sharedUpTo(epoch, serial));
    }
    return preceding;
  }
}
