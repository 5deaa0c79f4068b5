package com.lumendome.edge.site.session;

import com.lumendome.media.Grid;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;

/**
 * Keeps players from multiplying the load on sources that all sites share. A player whose site
 * waits for a base layer asks the next site, which would fetch it again and make everybody wait
 * longer. So while the sources are crowded and every neighbor is well, such a viewer gets only what
 * is at hand at first. If its own site delivers meanwhile, nothing is fetched twice.
 */
public final class SecondSourceGate {
  /** A viewer that only its own network has cut off from home must not wait for ever. */
  private static final long HOLD_US = 4_000_000;

  /** A player asks a second site with 2 s in hand. With more, it has another reason to come. */
  private static final int THIN_BUFFER_MS = 3_000;

  private boolean closed;

  /** Takes whether the sources are crowded while every neighbor is well. */
  public void close(boolean now) {
    closed = now;
  }

  /** The base layer that a viewer had in hand when it called. */
  public static int bufferedMs(Hello hello) {
    return hello.playhead().baseFrom() * Grid.SEGMENT_MS - hello.playhead().positionMs();
  }

  public boolean mayFetchFor(Session session, long nowUs) {
    return !closed
        || session.hello.need() == Hello.Need.NEWCOMER
        || session.hello.can(Ability.STEER) // this is its home
        || bufferedMs(session.hello) > THIN_BUFFER_MS
        || nowUs - session.openedAtUs >= HOLD_US;
  }
}
