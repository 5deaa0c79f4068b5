package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.protocol.Experience;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last report that this site has taken of each recent viewing, of which the player may never
 * have heard. It holds no names. Any thread may call it.
 */
final class LastReports {
  /** As many as there can be open viewings, and about 9 MB. The oldest goes first. */
  private static final int MOST = Viewings.MAX_OPEN;

  record Last(int number, Experience total) {}

  private final LinkedHashMap<Long, Last> oldestFirst = new LinkedHashMap<>();

  /** The same at every site. */
  static long idOf(Viewings.Key key) {
    return Digest.of((key.show() + " " + key.viewing() + " " + key.viewer()).getBytes(UTF_8))
        .word0();
  }

  /** Returns the one before. An older one changes nothing. */
  synchronized @Nullable Last take(ReportClaim claim) {
    long id = idOf(claim.key());
    Last before = oldestFirst.get(id);
    if (before == null || before.number() < claim.number()) {
      oldestFirst.putLast(id, new Last(claim.number(), claim.total()));
    }
    if (oldestFirst.size() > MOST) {
      oldestFirst.pollFirstEntry();
    }
    return before;
  }

  /** For each viewing's id, the total of the last report, if it came before that number. */
  synchronized Map<Long, Experience> before(Map<Long, Integer> numbers) {
    Map<Long, Experience> totals = new HashMap<>();
    numbers.forEach(
        (id, number) -> {
          Last last = oldestFirst.get(id);
          if (last != null && last.number() < number) {
            totals.put(id, last.total());
          }
        });
    return totals;
  }
}
