package com.lumendome.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A site's HTTP connections to one origin, as the round trips that each request costs. A request
 * takes the connection that was used last, or opens one, and its answer is held to TCP's window.
 */
final class ConnectionPool {
  /** TCP's and TLS's. */
  private static final int HANDSHAKE_ROUND_TRIPS = 2;

  /** Linux's: ten segments, and half of the largest send buffer. */
  private static final int FIRST_WINDOW_BYTES = 14_480;

  private static final int LARGEST_WINDOW_BYTES = 2 << 20;

  /** An idle sender halves its window after each of these, plus the round trip. */
  private static final long TIMEOUT_US = 200_000;

  private static final long CLOSED_AFTER_US = 45_000_000;

  /** One connection, from a request until it is {@link #release}d. */
  static final class Connection {
    private int windowBytes = FIRST_WINDOW_BYTES;
    private int handshakes = HANDSHAKE_ROUND_TRIPS;
    private long usedAtUs;

    /** Beyond the one that every request takes. */
    int furtherRoundTrips(long bytes) {
      int roundTrips = handshakes;
      handshakes = 0;
      for (long left = bytes; left > 0; ) {
        int sent = (int) Math.min(left, windowBytes);
        left -= sent;
        roundTrips += left > 0 ? 1 : 0;
        windowBytes = Math.clamp(2L * sent, windowBytes, LARGEST_WINDOW_BYTES);
      }
      return roundTrips;
    }
  }

  private final Deque<Connection> idle = new ArrayDeque<>();
  private final long rttUs;

  ConnectionPool(long rttUs) {
    this.rttUs = rttUs;
  }

  Connection take(long nowUs) {
    Connection last = idle.pollFirst();
    if (last == null || nowUs - last.usedAtUs > CLOSED_AFTER_US) {
      idle.clear();
      return new Connection();
    }
    long halvings = Math.min(Integer.SIZE - 1, (nowUs - last.usedAtUs) / (TIMEOUT_US + rttUs));
    last.windowBytes = Math.max(FIRST_WINDOW_BYTES, last.windowBytes >> halvings);
    return last;
  }

  void release(Connection connection, long nowUs) {
    connection.usedAtUs = nowUs;
    idle.addFirst(connection);
  }
}
