package com.lumendome.protocol;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.coding.BaseGops;

/**
 * Where a viewer is in the show at the moment that it sends this, and what it needs next.
 *
 * @param epoch changes when the site must forget what it has sent: after a seek or a bad base layer
 * @param positionMs the media position on screen, or the first one to be shown
 * @param waitMs how long until that position starts to move, or {@link #PAUSED}
 * @param baseFrom the first segment, from the key segment of the position's GOP on, whose base
 *     layer the viewer lacks
 */
public record Playhead(int epoch, int positionMs, int waitMs, int baseFrom) {
  public static final int PAUSED = -1;
  public static final int MAX_POSITION_MS = Manifest.MAX_SEGMENTS * Grid.SEGMENT_MS;

  public Playhead {
    if (positionMs < 0 || positionMs > MAX_POSITION_MS || waitMs < PAUSED) {
      throw new BadInputException(
          "a playhead cannot be at " + positionMs + " ms in " + waitMs + " ms");
    }
    if (baseFrom < Math.max(0, positionMs / Grid.SEGMENT_MS - BaseGops.MAX_SECONDS + 1)
        || baseFrom > Manifest.MAX_SEGMENTS) {
      throw new BadInputException(
          "a playhead at " + positionMs + " ms cannot need segment " + baseFrom);
    }
  }

  /** The segment that the position is in. */
  public int segment() {
    return positionMs / Grid.SEGMENT_MS;
  }

  public boolean paused() {
    return waitMs == PAUSED;
  }
}
