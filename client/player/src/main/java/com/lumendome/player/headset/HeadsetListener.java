package com.lumendome.player.headset;

import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerException;

/**
 * Hears each change that a {@link HeadsetPlayer}'s getters show, in order, after they show it. A
 * listener may call the player.
 */
public interface HeadsetListener {
  /** The first call is for the state that the player starts in, and the last for its stop. */
  default void stateChanged(PlaybackState state) {}

  /** Comes once, when the first site has admitted the player. */
  default void showKnown(ShowInfo show) {}

  /** The frames, the show, the streams and the media are now this camera's. */
  default void cameraChanged(int camera) {}

  /**
   * It is unpublished, cannot be decoded, or finds no room at any site. The player stays with its
   * camera, or turns to 0.
   */
  default void cameraRefused(int camera, PlayerException why) {}

  /** A site has renewed the ticket, or the application has replaced it. Keep it for a restart. */
  default void ticketChanged(String ticket) {}

  /** The player has given up for good, and is about to report that it has stopped. */
  default void failed(PlayerException error) {}
}
