package com.lumendome.player;

import com.lumendome.media.Grid;

/** The playhead. It moves only through segments that can be displayed, so none is ever skipped. */
final class PlayClock {
  private final TileBuffer buffer;

  /** When the first picture is due. */
  private final long dueAtUs;

  private long positionUs;

  /** The moment that {@code positionUs} belongs to; in the future before a scheduled start. */
  private long atUs;

  private boolean paused;

  /** Waiting for media after a seek is not a stall. */
  private boolean seeking;

  private boolean siteIsShortOfCpu;
  private long playedUs;
  private long stalledUs;
  private int stalls;

  /** Whether the playhead has not moved since the last stall began. */
  private boolean stalling;

  PlayClock(TileBuffer buffer, long positionUs, long startAtUs) {
    this.buffer = buffer;
    this.positionUs = positionUs;
    this.atUs = startAtUs;
    this.dueAtUs = startAtUs;
    buffer.moveTo(segment());
  }

  void advance(long nowUs) {
    while (!paused && !ended() && atUs < nowUs) {
      long readyAtUs = Math.min(movesAtUs(), nowUs);
      if (readyAtUs > atUs) {
        if (!seeking) {
          stalledUs += readyAtUs - atUs;
          stalls += stalling ? 0 : 1;
          stalling = true;
        }
        atUs = readyAtUs;
      } else {
        long stepUs = Math.min(nowUs - atUs, Grid.SEGMENT_US - positionUs % Grid.SEGMENT_US);
        positionUs += stepUs;
        atUs += stepUs;
        seeking = false;
        playedUs += stepUs;
        stalling = false;
        buffer.moveTo(segment());
      }
    }
  }

  /** The time until now passes with no play and no stall. */
  void holdUntil(long nowUs) {
    atUs = Math.max(atUs, nowUs);
  }

  /** Says whether the playing site may be slow with the next segment. */
  void siteIsShortOfCpu(boolean isShort) {
    siteIsShortOfCpu = isShort;
  }

  /** How far the position is ahead of the time. It is steady while the playhead moves. */
  long leadUs() {
    return positionUs - atUs;
  }

  /** Moves the start of a playhead that has yet to move. */
  void startAt(long startAtUs) {
    atUs = startAtUs;
  }

  /** Has the next advance gain or lose up to this much: one part in so many of its time at most. */
  void slew(long gainUs, int parts, long nowUs) {
    long mostUs = (nowUs - atUs) / parts;
    if (!paused && !ended() && mostUs > 0 && movesAtUs() <= atUs - mostUs) {
      atUs -= Math.max(-mostUs, Math.min(mostUs, gainUs));
    }
  }

  void pause() {
    paused = true;
  }

  void resume(long nowUs) {
    if (paused) {
      paused = false;
      holdUntil(nowUs);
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
    return atUs <= nowUs && (paused ? buffer.readyAtUs() : movesAtUs()) <= nowUs;
  }

  PlaybackState state(long nowUs) {
    if (ended()) {
      return PlaybackState.ENDED;
    } else if (paused) {
      return PlaybackState.PAUSED;
    } else if (showing(nowUs)) {
      return PlaybackState.PLAYING;
    } else if (!buffer.knowsShow()) {
      return PlaybackState.CONNECTING;
    }
    return playedUs > 0 && !seeking ? PlaybackState.STALLED : PlaybackState.WAITING;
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

  long playedUs() {
    return playedUs;
  }

  int stalls() {
    return stalls;
  }

  boolean stalling() {
    return stalling;
  }

  long stalledUs() {
    return stalledUs;
  }

  /**
   * When the playhead can move. After a seek into a segment it also waits for the next one, which a
   * slow link could not bring in what is left of this. So does a start whose segment has come too
   * late anyway, at a site that is short of CPU.
   */
  private long movesAtUs() {
    boolean cameLate = buffer.readyAtUs() - Grid.DECODE_US > dueAtUs;
    boolean overdue = siteIsShortOfCpu && playedUs == 0 && stalling && cameLate;
    boolean needsNext =
        (overdue || (seeking && positionUs % Grid.SEGMENT_US > 0))
            && segment() + 1 < buffer.segments();
    return Math.max(buffer.readyAtUs(), needsNext ? buffer.nextReadyAtUs() : Long.MIN_VALUE);
  }
}
