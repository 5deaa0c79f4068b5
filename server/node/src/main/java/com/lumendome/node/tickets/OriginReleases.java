package com.lumendome.node.tickets;

import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.history.Ancestry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Notes in the log at which serials each origin may have run release 0.6.0, whose tickets name no
 * epochs: up to its upgrade, and during a later return to that release. Such a ticket with any
 * other serial is from a log that a restore has lost. Any thread may use it.
 */
public final class OriginReleases {
  private static final String UPGRADED_AT = "epochs-named-by-";

  /** These two span all of an origin's returns, which are rare, and the times between them. */
  private static final String BACK_FROM = "epochs-unnamed-from-";

  private static final String BACK_UNTIL = "epochs-unnamed-until-";

  /** If this is past the span, the return has not ended. */
  private static final String SEEN_BACK_AT = "epochs-unnamed-at-";

  private final Map<String, Long> seenNamingAt = new ConcurrentHashMap<>();
  private final Map<String, Long> seenOldAt = new ConcurrentHashMap<>();

  /** At some time after the log had reached the index, the origin ran such a release. */
  public void saw(String origin, boolean namesEpochs, long index) {
    (namesEpochs ? seenNamingAt : seenOldAt).put(origin, AccessState.serialAt(index));
  }

  /** The duty of every origin and site in the {@link AccessUpkeep}. */
  public List<AccessChange> noteReturns(AccessState state) {
    Map<String, KeyUse> notes = new HashMap<>();
    seenOldAt.forEach(
        (origin, serial) -> {
          long upgradedAt = state.noted(UPGRADED_AT + origin);
          long until = state.noted(BACK_UNTIL + origin);
          if (upgradedAt > 0 && serial > Math.max(upgradedAt, until) && !isBack(state, origin)) {
            notes.put(SEEN_BACK_AT + origin, KeyUse.noting(serial));
            long from = seenNamingAt.getOrDefault(origin, 0L);
            if (until == 0 && from <= serial) {
              notes.put(BACK_FROM + origin, KeyUse.noting(from));
            }
          }
        });
    return notes.isEmpty() ? List.of() : List.of(new AccessChange.Sales(notes, 0));
  }

  /** The origin's own duty. */
  public static List<AccessChange> noteUpgrade(ControlLog log, String origin) {
    AccessState state = log.part(AccessState.KIND);
    long serial = AccessState.serialAt(log.index());
    if (isBack(state, origin)) {
      return List.of(AccessChange.noting(BACK_UNTIL + origin, serial));
    }
    return wasUpgraded(state, origin) || state.epochOf(serial) == Ancestry.NO_EPOCH
        ? List.of()
        : List.of(AccessChange.noting(UPGRADED_AT + origin, serial));
  }

  static boolean wasUpgraded(AccessState state, String origin) {
    return state.noted(UPGRADED_AT + origin) > 0;
  }

  /** As {@link SaleEpochs#precedingSerial}, for a ticket of this origin that names no epochs. */
  static long precedingSerial(AccessState state, String origin, long serial, long heardUpTo) {
    long until = isBack(state, origin) ? heardUpTo : state.noted(BACK_UNTIL + origin);
    boolean inReturn = state.noted(BACK_FROM + origin) <= serial && serial <= until;
    return inReturn || !wasUpgraded(state, origin)
        ? serial
        : Math.min(serial, state.noted(UPGRADED_AT + origin));
  }

  private static boolean isBack(AccessState state, String origin) {
    return state.noted(SEEN_BACK_AT + origin) > state.noted(BACK_UNTIL + origin);
  }
}
