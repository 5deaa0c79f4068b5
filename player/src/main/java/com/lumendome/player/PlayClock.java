package com.lumendome.player;

import com.lumendome.media.Grid;

/** The playhead. It moves only through segments that can be displayed, so none is ever skipped. */
final class PlayClock {
  private final TileBuffer buffer;
  private long positionUs;

  /** The moment that {@code positionUs} belongs to; in the future before a scheduled start. */
  private long atUs;

  private boolean paused;

  /** Waiting for media after a seek is not a stall. */
  private boolean seeking;

  private long stalledUs;

  PlayClock(TileBuffer buffer, long positionUs, long startAtUs) {
    this.buffer = buffer;
    this.positionUs = positionUs;
    this.atUs = startAtUs;
    buffer.moveTo(segment());
  }

  void advance(long nowUs) {
    while (!paused && !ended() && atUs < nowUs) {
      long readyAtUs = Math.min(buffer.readyAtUs(), nowUs);
      if (readyAtUs > atUs) {
        stalledUs += seeking ? 0 : readyAtUs - atUs;
        atUs = readyAtUs;
      } else {
        long stepUs = Math.min(nowUs - atUs, Grid.SEGMENT_US - positionUs % Grid.SEGMENT_US);
        positionUs += stepUs;
        atUs += stepUs;
        seeking = false;
        buffer.moveTo(segment());
      }
    }
  }

  void pause() {
    paused = true;
  }

  void resume(long nowUs) {
    if (paused) {
      paused = false;
      atUs = Math.max(atUs, nowUs);
    }
  }

  void seek(long toUs, long startAtUs) {
    positionUs = toUs;
    atUs = startAtUs;
    seeking = true;
    buffer.moveTo(segment());
  }

  long positionUs() {
    return positionUs;
  }

  int segment() {
    return (int) (positionUs / Grid.SEGMENT_US);
  }

  /** Whether the position is on screen: the start has come, and so has its base layer. */
  boolean showing(long nowUs) {
    return atUs <= nowUs && buffer.readyAtUs() <= nowUs;
  }

  /** How long until a scheduled start. */
  long waitUs(long nowUs) {
    return Math.max(0, atUs - nowUs);
  }

  boolean paused() {
    return paused;
  }

  boolean ended() {
    return segment() >= buffer.segments();
  }

  long stalledUs() {
    return stalledUs;
  }
}
