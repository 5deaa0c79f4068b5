package com.lumendome.player.headset;

import java.nio.ByteBuffer;

/**
 * Opens WebSockets for a player. {@link OkHttpTransport} is the default, and an application may
 * supply another, such as one over Cronet. No method may block. The player has up to three sockets
 * open, and does all timing out and trying again itself.
 */
public interface Transport {
  /**
   * Starts to connect, and reports a failure to the listener. The URL holds the viewer's ticket, so
   * do not log it or follow a redirect. Turn Nagle's algorithm off, since it would delay bids. Race
   * TCP connects as {@link OkHttpTransport} does, or a lost SYN can make a start late.
   */
  Socket open(String url, Listener listener);

  /** One WebSocket. The player calls it on one thread. */
  interface Socket {
    /** Sends one binary message. It is called only after a message has been received. */
    void send(byte[] message);

    /** Ends the connection or the attempt, after a last try at what has not been sent. */
    void close();

    /**
     * Whether it is known that not even TCP has connected yet. A transport that can tell lets a
     * player whose first site is down start 300 ms sooner.
     */
    default boolean isUnreached() {
      return false;
    }
  }

  /** Hears one WebSocket, on any thread, one call at a time. */
  interface Listener {
    /**
     * Takes one whole binary message, and keeps the buffer. It waits while the player is behind,
     * which slows the site down, so do not call it on a thread that draws.
     */
    void received(ByteBuffer message);

    /** The connection has ended or could not be made. The cause may be shown to the viewer. */
    void closed(String cause);
  }
}
