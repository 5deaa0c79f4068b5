package com.lumendome.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.StrayNodes;
import com.lumendome.media.Excerpt;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The followers that have knocked at a member whose map lacks them. After a restore, they are the
 * nodes that were added since the backup, and may alone hold its later changes.
 */
final class Strays {
  /** How often a follower knocks while it has no source. */
  static final int KNOCK_MS = 500;

  private static final int LISTEN_MS = 2 * KNOCK_MS + 200;

  private static final int MOST = 1_000;

  private final LogHost host;
  private final Map<String, LogPosition> ends = new TreeMap<>();
  private final Map<String, Long> knockedMs = new TreeMap<>();
  private long listensUntilMs = Long.MAX_VALUE;

  Strays(LogHost host) {
    this.host = host;
    host.serve(LogCall.KNOCK, knock -> completedFuture(note(knock)));
    host.serve(StrayNodes.CALL, _ -> completedFuture(knocking()));
  }

  private boolean note(LogCall.Knock knock) {
    if (ends.size() < MOST && !host.everyNode().contains(knock.node())) {
      ends.put(Excerpt.of(knock.node()), knock.last());
      knockedMs.put(Excerpt.of(knock.node()), host.nowMs());
    }
    return true;
  }

  /** The time runs from the first call, when every node on the map has answered. */
  boolean hasListened() {
    listensUntilMs = Math.min(listensUntilMs, host.nowMs() + LISTEN_MS);
    return host.nowMs() >= listensUntilMs;
  }

  /** Those with a later copy of this log. A node that was removed has an earlier one. */
  List<String> aheadOf(LogPosition log) {
    return ends.entrySet().stream()
        .filter(end -> !end.getValue().isForeignTo(log) && end.getValue().compareTo(log) > 0)
        .map(Map.Entry::getKey)
        .filter(node -> !host.everyNode().contains(node))
        .toList();
  }

  /** Names those that still knock, since no revocation reaches them. */
  @Nullable String complaint() {
    StrayNodes knocking = knocking();
    return knocking.ids().isEmpty() ? null : knocking.complaint();
  }

  private StrayNodes knocking() {
    knockedMs
        .entrySet()
        .removeIf(
            it ->
                host.nowMs() - it.getValue() > LogHealth.QUIET_MS
                    || host.everyNode().contains(it.getKey()));
    return new StrayNodes(List.copyOf(knockedMs.keySet()));
  }
}
