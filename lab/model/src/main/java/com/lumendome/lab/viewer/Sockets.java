package com.lumendome.lab.viewer;

import com.lumendome.player.Dialer;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;

/**
 * The network under a simulated viewer, real or virtual. It acts at once: the viewer has already
 * waited out its own round trips. Every call, in both directions, is on the viewer's thread.
 */
public interface Sockets {
  /** Starts to connect. The receiver must not be called from within this call. */
  Dialer.Connection dial(String address, String ticket, Hello hello, Receiver receiver);

  /** Whether the network applies the viewer's own link and round trip, which it then leaves out. */
  default boolean includeOwnLink() {
    return false;
  }

  /** While a receiver is being called: the longest that its message can have lain unread. */
  default long unreadUs() {
    return 0;
  }

  /** Takes what comes out of one socket. After a call, look at the viewer's wake time again. */
  interface Receiver {
    /** The viewer keeps the message, payload included, for as long as it likes. */
    void received(SiteMessage message, long nowUs);

    /** The connection ended, or could not be made. */
    void closed(long nowUs);
  }
}
