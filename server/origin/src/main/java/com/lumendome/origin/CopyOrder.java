package com.lumendome.origin;

import com.lumendome.media.Digest;
import com.lumendome.node.tickets.SharedAccess;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells whether the stored copy of a show came before its unpublishing or after it. A stamp and a
 * serial may come from two clocks, so their order alone proves neither. Any thread may use it.
 */
final class CopyOrder {
  enum Verdict {
    BEFORE,
    AFTER,
    /** The copy is neither deleted nor sold. */
    UNKNOWN
  }

  private record Reading(long serial, long stamp) {}

  private final UnpublishMarks marks;
  private final SharedAccess access;
  private final ArrivingCopies arriving;

  /** The first stamp that this process read after it had learned of each unpublishing. */
  private final Map<Digest, Reading> firstRead = new ConcurrentHashMap<>();

  /** The serial of each show's latest unpublishing that the operator sent to this very process. */
  private final Map<String, Long> toldDirectly = new ConcurrentHashMap<>();

  CopyOrder(UnpublishMarks marks, SharedAccess access, ArrivingCopies arriving) {
    this.marks = marks;
    this.access = access;
    this.arriving = arriving;
  }

  /** The command is running now, so the copy that is there came before it. */
  void toldDirectly(String id, long serial) {
    toldDirectly.merge(id, serial, Math::max);
  }

  /** {@code BEFORE} also if there is no copy. */
  Verdict of(Digest show, long serial) throws IOException {
    String id = show.toString();
    boolean told = toldDirectly.getOrDefault(id, 0L) >= serial;
    long stamp = marks.stampOf(id);
    Reading first =
        firstRead.merge(
            show, new Reading(serial, stamp), (old, now) -> old.serial >= serial ? old : now);
    boolean wasThere = stamp == first.stamp;
    if (stamp >= serial) {
      return !wasThere || marks.latest(show) >= serial ? Verdict.AFTER : Verdict.UNKNOWN;
    }
    if (stamp == 0) {
      boolean stale =
          (told && marks.latest(show) < serial)
              || (!arriving.awaitsStamp(show) && marks.stampOf(id) == 0);
      return stale ? Verdict.BEFORE : Verdict.UNKNOWN;
    }
    if (told && wasThere) {
      access.merge(SeenStamps.UNPUBLISHED.note(id, stamp));
    }
    return SeenStamps.UNPUBLISHED.has(access.rules(), id, stamp) ? Verdict.BEFORE : Verdict.UNKNOWN;
  }
}
