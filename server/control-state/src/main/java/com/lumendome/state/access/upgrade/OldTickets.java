package com.lumendome.state.access.upgrade;

import com.lumendome.control.history.Ancestry;
import com.lumendome.keys.Ticket;
import com.lumendome.state.access.AccessState;
import java.util.List;

/**
 * Orders a ticket of release 0.6.1 or earlier, which may open a year after the upgrade, and an
 * entry from before the gate. A later entry follows every such ticket.
 *
 * <p>A ticket of 0.6.1 names the epochs of its sale and of the entries that it follows. One of
 * 0.6.0 names none, so 0.6.1 noted at which serials each origin may have run that release.
 */
public final class OldTickets {
  private static final String UPGRADED_AT = "epochs-named-by-";

  /** These two span all of an origin's returns to 0.6.0, and the times between them. */
  private static final String BACK_FROM = "epochs-unnamed-from-";

  private static final String BACK_UNTIL = "epochs-unnamed-until-";

  /** If this is past the span, the return has not ended. */
  private static final String SEEN_BACK_AT = "epochs-unnamed-at-";

  private OldTickets() {}

  /** What a site of 0.6.1 needs of a ticket that follows the entries of these serials. */
  public static List<Long> epochsOf(AccessState state, List<Long> serials) {
    return serials.stream()
        .filter(serial -> serial > 0)
        .map(state::epochOf)
        .filter(epoch -> epoch != Ancestry.NO_EPOCH)
        .distinct()
        .toList();
  }

  /**
   * Up to which serial this copy's entries are known to have come before the sale. That is less
   * than the ticket's own {@code serial} if a restore has lost the sale, or this copy lags.
   */
  public static long precedingSerial(AccessState state, Ticket ticket, long serial) {
    if (!ticket.epochs().isEmpty()) {
      return ticket.epochs().stream()
          .mapToLong(epoch -> state.sharedUpTo(epoch, serial))
          .max()
          .orElseThrow();
    }
    String origin = ticket.issuer();
    long upgradedAt = state.noted(UPGRADED_AT + origin);
    long until = state.noted(BACK_UNTIL + origin);
    boolean inReturn =
        state.noted(BACK_FROM + origin) <= serial
            && (serial <= until || state.noted(SEEN_BACK_AT + origin) > until);
    return inReturn || upgradedAt == 0 ? serial : Math.min(serial, upgradedAt);
  }
}
