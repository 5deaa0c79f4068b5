package com.lumendome.lab.viewer;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.Viewport;
import com.lumendome.player.Frame;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches one player from outside: what it is fed, sends, receives and displays. Connections are
 * numbered from 0, and times never go back.
 */
public interface PlayerObserver {
  default void dialed(int connection, String site, Hello hello, long nowUs) {}

  default void sent(int connection, ViewerMessage message, long nowUs) {}

  /** Comes just before the player is handed the message. */
  default void arrived(int connection, SiteMessage message, long nowUs) {}

  /** The crowd has handed a bid to its socket so much later than it was due. */
  default void sentLate(int connection, int bid, long lateUs) {}

  /** The beat that arrives next may have lain in its socket for so long. */
  default void readLate(long mostUs) {}

  default void closed(int connection, long nowUs) {}

  /** The last piece to arrive has completed a segment's base layer. */
  default void baseReady(List<Tile> tiles, long nowUs) {}

  default void saved(Digest chunk, long nowUs) {}

  /** Comes just before the player is fed the pose. */
  default void posed(Pose pose, long nowUs) {}

  /**
   * A frame was due.
   *
   * @param frame null if the player had nothing to show
   */
  default void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {}

  /** Before its first frame, the player has gone back from where it was opened, for a showing. */
  default void placed(long positionUs, long nowUs) {}

  default void paused(boolean paused, long nowUs) {}

  /** The last call. It names when the viewer stopped watching, which may be a moment ago. */
  default void left(long leftUs) {}

  /**
   * Where the head points during a frame.
   *
   * @param turning whether that is at least 60 degrees from where it pointed 1.5 s before
   */
  record Gaze(Pose pose, Viewport viewport, boolean turning) {}
}
