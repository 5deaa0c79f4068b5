package com.lumendome.edge.cache.machine.peers;

import com.lumendome.edge.cache.machine.port.Answer;

/** Takes the answer for another site, on the cache's thread. */
public interface PeerReply {
  /** Comes once. Unless it is a failure, its bytes must wait to be allowed. */
  void begin(Answer answer);

  /** Comes at every tick until all is allowed, and so shows that the cache does not hang. */
  default void stillWaits() {}

  /** So many more of its {@link Answer#bytes} may leave now. All are allowed in the end. */
  default void allow(long bytes) {}
}
