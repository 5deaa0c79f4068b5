package com.lumendome.player;

/** What a player is doing, as a viewer would see it. A change of site does not change it. */
public enum PlaybackState {
  /** No site has admitted the player yet. */
  CONNECTING,
  /**
   * For the scheduled start, or for the first picture at the start or after a seek. A player that
   * is ahead of its showing waits too, and keeps its picture.
   */
  WAITING,
  PLAYING,
  PAUSED,
  /** Play has been interrupted, because the next second of the show has not arrived. */
  STALLED,
  /** At the end of the show. A seek plays on. */
  ENDED,
  /** The player is closed, or has failed for good. */
  STOPPED
}
