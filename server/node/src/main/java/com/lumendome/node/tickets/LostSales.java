package com.lumendome.node.tickets;

import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.history.LogPosition;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A log that was restored may have lost the record of its last sales, whose tickets may open a year
 * later. These duties of the {@link AccessUpkeep} record the worst that could have been sold.
 */
final class LostSales {
  /** Stands for tickets of any key, in a record that only keeps revocations. */
  private static final String ANY_KEY = "lost-sales";

  private LostSales() {}

  /**
   * For a member. A restore from disk images looks like a start of the whole cluster, so after each
   * such start the revocations are kept for the longest advance.
   */
  static Function<AccessState, List<AccessChange>> keepRevocations(BooleanSupplier startedCold) {
    AtomicBoolean kept = new AtomicBoolean();
    return state -> {
      if (state.horizon().covers(TicketHorizon.MOST_HOURS, 0)) {
        kept.set(true);
      }
      return kept.get() || !startedCold.getAsBoolean()
          ? List.of()
          : List.of(new AccessChange.Sales(Map.of(ANY_KEY, KeyUse.NONE), TicketHorizon.MOST_HOURS));
    };
  }

  /** For an origin: keeps the keys that could have signed, once in each new generation. */
  static List<AccessChange> keepKeys(ControlLog log, Collection<String> keyIds, Instant now) {
    if (keysAreKept(log)) {
      return List.of();
    }
    KeyUse longest = new KeyUse("", now.plus(TicketHorizon.LONGEST_TO_EXPIRY).getEpochSecond());
    Map<String, KeyUse> uses = new HashMap<>(Map.of(noteFor(log), longest));
    keyIds.forEach(id -> uses.put(idFor(id), longest));
    return List.of(new AccessChange.Sales(uses, TicketHorizon.MOST_HOURS));
  }

  /** Not the key's own id, by which a key that still waits out its delay would sign at once. */
  static String idFor(String keyId) {
    return ANY_KEY + "-of-" + keyId;
  }

  /** Until then the record does not tell how long a key's tickets last. */
  static boolean keysAreKept(ControlLog log) {
    return log.index() < LogPosition.GENERATION
        || log.part(AccessState.KIND).use(noteFor(log)).lastExpiryS() > 0;
  }

  /** The id under which the record notes that this was done. Release 0.6.0 keeps any id. */
  private static String noteFor(ControlLog log) {
    return ANY_KEY + "-" + log.index() / LogPosition.GENERATION;
  }
}
