package com.lumendome.lab.sim;

import com.lumendome.protocol.ConnectionCost;
import com.lumendome.transport.client.HttpPool;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A site's HTTP connections to one origin, as the round trips that each answer takes. They are
 * opened and shared as by a node's own client, and each is held to TCP's window.
 */
final class ConnectionPool {
  /** Linux's: ten segments, and half of the largest send buffer. */
  private static final int FIRST_WINDOW_BYTES = 14_480;

  private static final int LARGEST_WINDOW_BYTES = 2 << 20;

  private static final int PACKET_BYTES = 1_448;

  /** CUBIC's. */
  private static final double KEPT_AFTER_LOSS = 0.7;

  /** An idle sender halves its window after each of these, plus the round trip. */
  private static final long TIMEOUT_US = 200_000;

  final class Connection {
    private int requests;
    private boolean bulk;
    private int windowBytes = FIRST_WINDOW_BYTES;

    /** Where slow start ends. A loss lowers it, and idling does not raise it again. */
    private int thresholdBytes = LARGEST_WINDOW_BYTES;

    // The latest round of TCP: when its bytes arrive, and how many it has.
    private long roundAtUs;
    private long roundBytes;

    private Connection(long nowUs) {
      roundAtUs = nowUs + (ConnectionCost.HANDSHAKE_ROUND_TRIPS + 1) * rttUs;
    }

    /** When an answer is whole that could have come at {@code atUs} if nothing held it back. */
    long wholeAtUs(long bytes, long atUs) {
      if (atUs >= roundAtUs + rttUs) {
        long halvings = Math.min(Integer.SIZE - 1, (atUs - roundAtUs) / (TIMEOUT_US + rttUs));
        nextRound(atUs);
        windowBytes = Math.clamp(FIRST_WINDOW_BYTES, windowBytes >> halvings, windowBytes);
      }
      for (roundBytes += bytes; roundBytes > windowBytes; ) {
        long leftBytes = roundBytes - windowBytes;
        nextRound(roundAtUs + rttUs);
        roundBytes = leftBytes;
      }
      return Math.max(atUs, roundAtUs);
    }

    void lost() {
      thresholdBytes = Math.max(2 * PACKET_BYTES, (int) (windowBytes * KEPT_AFTER_LOSS));
      windowBytes = thresholdBytes;
    }

    private void nextRound(long atUs) {
      long sentBytes = Math.min(roundBytes, windowBytes);
      windowBytes =
          Math.clamp(
              2 * sentBytes,
              windowBytes,
              Math.clamp(windowBytes + PACKET_BYTES, thresholdBytes, LARGEST_WINDOW_BYTES));
      roundAtUs = atUs;
      roundBytes = 0;
    }
  }

  private final Deque<Connection> idle = new ArrayDeque<>();
  private final Set<Connection> busy = new LinkedHashSet<>();
  private final long rttUs;

  ConnectionPool(long rttUs) {
    this.rttUs = rttUs;
  }

  Connection take(boolean bulk, long nowUs) {
    List<Connection> alike =
        rttUs == 0 ? List.of() : busy.stream().filter(other -> other.bulk == bulk).toList();
    Connection taken =
        HttpPool.shares(bulk, alike.size(), busy.size(), idle.size())
            ? Collections.min(alike, Comparator.comparingInt(other -> other.requests))
            : Objects.requireNonNullElseGet(idle.pollFirst(), () -> new Connection(nowUs));
    taken.bulk = bulk;
    taken.requests++;
    busy.add(taken);
    return taken;
  }

  void release(Connection connection) {
    if (--connection.requests == 0 && busy.remove(connection)) {
      idle.addFirst(connection);
    }
  }

  /** A request on it has failed. */
  void close(Connection connection) {
    busy.remove(connection);
  }
}
