package com.lumendome.player;

import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerMessage;

/**
 * How a {@link Player} reaches sites. No call blocks or calls back into the player: what a
 * connection delivers is handed later to {@link Player#receive} and {@link Player#closed}.
 */
public interface Dialer {
  /** The most that a TLS record holds. */
  int TLS_RECORD_BYTES = 16_384;

  /**
   * A dial makes at least this many attempts at a TCP connection, over the addresses of the site's
   * name in turn, and keeps the first that succeeds. TCP alone takes 1 s to repeat a lost SYN.
   */
  int ATTEMPTS = 4;

  /** The next attempt begins after this long, as in RFC 8305. */
  int ATTEMPT_GAP_MS = 250;

  /** Starts to connect. The player sends nothing on the connection until the site has answered. */
  Connection dial(String address, String ticket, Hello hello);

  /** The same for one of the ticket's cameras. Only a player that is given several needs it. */
  default Connection dial(String address, String ticket, int camera, Hello hello) {
    if (camera != 0) {
      throw new UnsupportedOperationException("this dialer cannot name a camera");
    }
    return dial(address, ticket, hello);
  }

  /** One WebSocket. */
  interface Connection {
    void send(ViewerMessage message);

    void close();

    /** Whether it is known that not even TCP has connected yet. */
    default boolean isUnreached() {
      return false;
    }

    /** How many bytes reach the player only together: a record with TLS, and otherwise 0. */
    default int recordBytes() {
      return 0;
    }
  }
}
