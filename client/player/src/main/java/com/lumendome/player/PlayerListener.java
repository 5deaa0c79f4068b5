package com.lumendome.player;

import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import java.util.List;
import java.util.Optional;

/** Hears what a player does, on the player's thread. A listener must not call the player. */
public interface PlayerListener {
  /**
   * Why the application could not show this, if so. The player then fails before it has bid, so no
   * site takes its wait for a stall.
   */
  default Optional<String> whyUnplayable(Manifest manifest) {
    return Optional.empty();
  }

  /** A site has admitted the player, and sent the manifest that the ticket names. */
  default void welcomed(Manifest manifest) {}

  /**
   * Welcomes and media are of this camera from now on. If it is the one that is shown, they go on
   * from what is in hand.
   */
  default void fetching(int camera) {}

  /** Frames are of the camera that is being fetched, from now on. */
  default void showing(int camera) {}

  /** The player cannot have this camera, and is about to fetch another. */
  default void cameraRefused(int camera, PlayerException why) {}

  /** A segment's base layer has passed its check. */
  default void baseReady(List<Tile> tiles, long nowUs) {}

  /** A sharp tile has passed its check, and can be displayed 30 ms from now. */
  default void tileReady(Tile tile, long nowUs) {}

  /** Media failed its check and was thrown away. */
  default void rejected(String cause, long nowUs) {}

  /** This connection is now the one that the player plays from. */
  default void connected(Dialer.Connection connection, String site, long nowUs) {}

  /** A trace chunk waits for its receipt. An application may keep it for a later player. */
  default void queued(Digest chunk, int camera, byte[] bytes) {}

  /** A site has refused a trace chunk for good. */
  default void refused(Digest chunk) {}

  /** A trace chunk is on two machines. */
  default void saved(Digest chunk, long nowUs) {}

  /** The player has given up for good. */
  default void failed(PlayerException error) {}
}
