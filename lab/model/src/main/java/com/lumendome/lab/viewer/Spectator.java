package com.lumendome.lab.viewer;

import com.lumendome.player.PlayerException;
import org.jspecify.annotations.Nullable;

/** A viewer as a crowd drives it. Call {@link #advance} at {@link #wakeAtUs} until it has left. */
public interface Spectator {
  long NEVER = Long.MAX_VALUE;

  /** When {@link #advance} is next needed. A message from a socket may bring that forward. */
  long wakeAtUs();

  void advance(long nowUs);

  /** While true, the viewer's sockets should not be read. Ask again after each advance. */
  boolean backlogged(long nowUs);

  /** Why its player gave up, if it did. The remaining frames then score as not shown. */
  default @Nullable PlayerException failure() {
    return null;
  }

  /** How much media has failed its player's check. */
  default int rejected() {
    return 0;
  }
}
