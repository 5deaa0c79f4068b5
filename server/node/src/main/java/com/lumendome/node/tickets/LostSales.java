package com.lumendome.node.tickets;

import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.history.LogPosition;
import com.lumendome.node.keys.TicketKeys;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A log that was restored may have lost the record of its last sales, whose tickets may open a year
 * later. These duties of the {@link AccessUpkeep} record the worst that could have been sold.
 */
final class LostSales {
  /** Stands for tickets of any key, in a record that only keeps revocations. */
  private static final String ANY_KEY = "lost-sales";

  private static final String UNSURE_AT = ANY_KEY + "-before";
  private static final String KEPT_BY = ANY_KEY + "-kept-by-";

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

  /** For a member. Tells the origins that the log began from disks that may have been images. */
  static Function<AccessState, List<AccessChange>> noteUnsureStart(
      BooleanSupplier startedUnsure, LongSupplier index) {
    AtomicLong startIndex = new AtomicLong();
    return state -> {
      startIndex.compareAndSet(0, index.getAsLong());
      return startedUnsure.getAsBoolean() && state.noted(UNSURE_AT) < startIndex.get()
          ? List.of(AccessChange.noting(UNSURE_AT, startIndex.get()))
          : List.of();
    };
  }

  /**
   * For an origin: keeps the keys with which it could have signed, once for each rebuild or unsure
   * start. A key that was already replaced at the last one has signed nothing since. If it were
   * kept again, a cluster that reboots each year would never retire it.
   */
  static List<AccessChange> keepKeys(
      ControlLog log, String origin, Collection<String> keyIds, String signsWith, Instant now) {
    long lossIndex = lastLossIndex(log);
    AccessState state = log.part(AccessState.KIND);
    if (state.noted(KEPT_BY + origin) >= lossIndex) {
      return List.of();
    }
    KeyUse longest = new KeyUse("", now.plus(TicketHorizon.LONGEST_TO_EXPIRY).getEpochSecond());
    KeyUse done = KeyUse.noting(lossIndex);
    Map<String, KeyUse> uses = new HashMap<>(Map.of(KEPT_BY + origin, done));
    for (String id : keyIds) {
      String replacedNote = "replaced-" + id + "-at-" + origin;
      boolean replaced = TicketKeys.number(id) < TicketKeys.number(signsWith);
      if (!replaced || state.noted(replacedNote) == 0) {
        uses.put(idFor(id), longest);
      }
      if (replaced) {
        uses.put(replacedNote, done);
      }
    }
    return List.of(new AccessChange.Sales(uses, TicketHorizon.MOST_HOURS));
  }

  /** Not the key's own id, by which a key that still waits out its delay would sign at once. */
  static String idFor(String keyId) {
    return ANY_KEY + "-of-" + keyId;
  }

  /**
   * Adds to the record of expiries the keys that were made before the last restore, and that no
   * origin held at its start. An image of a whole disk puts an origin's keys back too.
   */
  static Map<String, Long> withLateKeys(Map<String, Long> expiriesS, Map<String, Instant> madeAt) {
    long keptUntilS =
        expiriesS.entrySet().stream()
            .filter(use -> use.getKey().startsWith(idFor("")))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(0);
    Instant restored = Instant.ofEpochSecond(keptUntilS).minus(TicketHorizon.LONGEST_TO_EXPIRY);
    Map<String, Long> all = new HashMap<>(expiriesS);
    madeAt.forEach(
        (id, made) -> {
          if (!made.isAfter(restored)) {
            all.putIfAbsent(idFor(id), keptUntilS);
          }
        });
    return all;
  }

  /** Until then the record does not tell how long the tickets of this origin's keys last. */
  static boolean keysAreKept(ControlLog log, String origin) {
    return log.part(AccessState.KIND).noted(KEPT_BY + origin) >= lastLossIndex(log);
  }

  private static long lastLossIndex(ControlLog log) {
    long rebuiltAt = log.index() / LogPosition.GENERATION * LogPosition.GENERATION;
    return Math.max(rebuiltAt, log.part(AccessState.KIND).noted(UNSURE_AT));
  }
}
