package com.lumendome.node.tickets;

import com.lumendome.node.keys.TicketKeys;
import com.lumendome.node.keys.Tickets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A ticket key is retired by a change of files, which a node may miss, or lose in a restore. So the
 * nodes that have those files note it in the control log, in a form that release 0.6.0 keeps.
 */
public final class RetiredKeys {
  private static final String NOTE = "retired-";
  private static final String DROP_NOTE = "dropped-";
  private static final KeyUse NOTED = new KeyUse("", 1);

  private RetiredKeys() {}

  /** Whether the key may no longer sign. */
  public static boolean include(AccessState state, String keyId) {
    return state.use(NOTE + keyId).equals(NOTED);
  }

  /** Whether its tickets, passes and viewings have ended too, as those of a leaked key do. */
  static boolean isDropped(AccessState state, String keyId) {
    return state.use(DROP_NOTE + keyId).equals(NOTED);
  }

  /** A duty of the {@link AccessUpkeep}, for a node that holds these keys. */
  static List<AccessChange> notes(AccessState state, Tickets held) {
    List<String> ids = state.ticketKeyIds();
    Map<String, KeyUse> news = new HashMap<>();
    for (String id : ids) {
      boolean dropped = !held.hasKey(id) && !held.isNewer(id) && TicketKeys.areOfOneSeries(ids);
      if ((dropped || held.isForPassesOnly(id)) && !include(state, id)) {
        news.put(NOTE + id, NOTED);
      }
      // This note ends tickets for good, so another cluster's keys must not cause it.
      if (dropped && !isDropped(state, id) && holdsSuccessor(held, id, ids)) {
        news.put(DROP_NOTE + id, NOTED);
      }
    }
    return news.isEmpty() ? List.of() : List.of(new AccessChange.Sales(news, 0));
  }

  private static boolean holdsSuccessor(Tickets held, String keyId, List<String> known) {
    return known.stream()
        .anyMatch(id -> TicketKeys.number(id) > TicketKeys.number(keyId) && held.hasKey(id));
  }
}
