package com.lumendome.edge.cache;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The fetches of one layer that wait for their turn. Those that are needed now go first. */
final class Lane {
  static final int MAX_QUEUED = 16_384;

  /** A lane that is held back has an eighth of its usual fetches in flight. */
  private static final int HELD_BACK_SHARE = 8;

  private final SequencedSet<Fetch<?>> now = new LinkedHashSet<>();
  private final SequencedSet<Fetch<?>> ahead = new LinkedHashSet<>();
  private final int maxFetches;
  private final long maxBytes;
  private int fetches;
  private long bytes;

  /** Reading ahead may use half of what may be in flight, so that a miss rarely has to queue. */
  Lane(int maxFetches, long maxBytes) {
    this.maxFetches = maxFetches;
    this.maxBytes = maxBytes;
  }

  /** False if the queue is full. A fetch is added again when it comes to be needed now. */
  boolean add(Fetch<?> fetch) {
    SequencedSet<Fetch<?>> queue = fetch.need.now() ? now : ahead;
    if (queue.size() >= MAX_QUEUED) {
      return false;
    }
    // Left there, it would keep its bytes on the heap for as long as read-ahead is held up.
    ahead.remove(fetch);
    return queue.add(fetch);
  }

  boolean hasUrgent() {
    return !now.isEmpty();
  }

  /** The next fetch that may start, which counts as in flight until it has {@link #ended}. */
  @Nullable Fetch<?> take(boolean holdBack) {
    int share = holdBack ? HELD_BACK_SHARE : now.isEmpty() ? 2 : 1;
    SequencedSet<Fetch<?>> queue = now.isEmpty() ? ahead : now;
    if (queue.isEmpty() || fetches >= maxFetches / share || bytes >= maxBytes / share) {
      return null;
    }
    Fetch<?> fetch = queue.removeFirst();
    fetch.started = true;
    fetches++;
    bytes += fetch.part.length();
    return fetch;
  }

  void ended(Fetch<?> fetch) {
    fetches--;
    bytes -= fetch.part.length();
  }
}
