package com.lumendome.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogHost;
import com.lumendome.media.Excerpt;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The followers that have knocked at a member whose map lacks them. After a restore, they are the
 * nodes that were added since the backup, and may alone hold its later changes.
 */
final class Strays {
  /** A follower that has no source knocks about once a second. */
  private static final int LISTEN_MS = 1_500;

  private static final int MOST = 1_000;

  private final LogHost host;
  private final long startedMs;
  private final Map<String, LogPosition> ends = new TreeMap<>();

  Strays(LogHost host) {
    this.host = host;
    startedMs = host.nowMs();
    host.serve(LogCall.KNOCK, knock -> completedFuture(note(knock)));
  }

  private boolean note(LogCall.Knock knock) {
    if (ends.size() < MOST && !host.everyNode().contains(knock.node())) {
      ends.put(Excerpt.of(knock.node()), knock.last());
    }
    return true;
  }

  boolean hasListened() {
    return host.nowMs() - startedMs >= LISTEN_MS;
  }

  /** Those with a later copy of this log. A node that was removed has an earlier one. */
  List<String> aheadOf(LogPosition log) {
    return ends.entrySet().stream()
        .filter(end -> !end.getValue().isForeignTo(log) && end.getValue().compareTo(log) > 0)
        .map(Map.Entry::getKey)
        .filter(node -> !host.everyNode().contains(node))
        .toList();
  }
}
