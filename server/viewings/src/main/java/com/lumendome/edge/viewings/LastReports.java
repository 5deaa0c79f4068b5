package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.protocol.Experience;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last reports that this site has taken of each recent viewing, of which the player may never
 * have heard. It holds no names. Any thread may call it.
 */
final class LastReports {
  /** A player reports at most twice a second, so it begins no more while a question is due. */
  static final int MOST_STAYS = 4;

  /** As many as there can be open viewings: 12 MB, or 30 MB if all hop. The oldest goes first. */
  private static final int MOST = Viewings.MAX_OPEN;

  record Last(int number, Experience total) {
    static final Last NONE = new Last(0, Experience.NONE);
  }

  private static final class Taken {
    /** The last report of each run of numbers, the oldest first. */
    final List<Last> stays = new ArrayList<>(1);

    /** The highest report that another site has asked about. It counts all that was not here. */
    int asked;
  }

  private final LinkedHashMap<Long, Taken> oldestFirst = new LinkedHashMap<>();

  /** The same at every site. */
  static long idOf(Viewings.Key key) {
    return Digest.of((key.show() + " " + key.viewing() + " " + key.viewer()).getBytes(UTF_8))
        .word0();
  }

  /** Returns the one before, or null if a later report, here or elsewhere, covers this one. */
  synchronized @Nullable Last take(ReportClaim claim) {
    Taken taken = touch(idOf(claim.key()));
    Last before = taken.stays.isEmpty() ? Last.NONE : taken.stays.getLast();
    if (claim.number() <= Math.max(before.number(), taken.asked)) {
      return null;
    }
    if (claim.number() == before.number() + 1) {
      taken.stays.remove(before);
    } else if (taken.stays.size() == MOST_STAYS) {
      taken.stays.removeFirst();
    }
    taken.stays.add(new Last(claim.number(), claim.total()));
    return before;
  }

  /**
   * Adds to the last report what this site has seen since, so that no later report counts it again.
   * False if that has been done, or a later report covers it.
   */
  synchronized boolean extend(ReportClaim seen) {
    Taken taken = touch(idOf(seen.key()));
    int at = taken.stays.size() - 1;
    boolean open =
        at >= 0
            && taken.stays.get(at).equals(new Last(seen.number(), seen.counted()))
            && taken.asked <= seen.number();
    if (open) {
      taken.stays.set(at, new Last(seen.number(), seen.total()));
    }
    return open;
  }

  /**
   * The last report before that number, for the site that has it. An earlier one that is read here
   * from now on is left to that site.
   */
  synchronized @Nullable Last handOver(long id, int number) {
    Taken taken = touch(id);
    taken.asked = Math.max(taken.asked, number);
    return taken.stays.reversed().stream()
        .filter(last -> last.number() < number)
        .findFirst()
        .orElse(null);
  }

  private Taken touch(long id) {
    Taken taken = Objects.requireNonNullElseGet(oldestFirst.get(id), Taken::new);
    oldestFirst.putLast(id, taken);
    if (oldestFirst.size() > MOST) {
      oldestFirst.pollFirstEntry();
    }
    return taken;
  }
}
