package com.lumendome.player.headset;

import com.lumendome.player.Frame;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerException;
import com.lumendome.player.PlayerStats;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * What the player's thread last published, for other threads to read.
 *
 * @param seeks how many seeks it had carried out
 */
record Snapshot(
    PlaybackState state,
    Optional<Frame> frame,
    PlayerStats stats,
    boolean prepared,
    boolean ended,
    Optional<String> trouble,
    Optional<ShowInfo> show,
    String ticket,
    Optional<PlayerException> failure,
    long seeks,
    long untilStartUs,
    int camera) {

  Snapshot failedWith(PlayerException error) {
    return new Snapshot(
        PlaybackState.STOPPED,
        Optional.empty(),
        stats,
        prepared,
        ended,
        trouble,
        show,
        ticket,
        Optional.of(error),
        seeks,
        0,
        camera);
  }

  /** Each call is a task of its own, so that a listener that throws misses no later one. */
  void tellChanges(Snapshot before, HeadsetListener listener, Executor executor) {
    if (show.isPresent() && !before.show.isPresent()) {
      executor.execute(() -> listener.showKnown(show.get()));
    }
    if (camera != before.camera) {
      executor.execute(() -> listener.cameraChanged(camera));
    }
    if (!ticket.equals(before.ticket)) {
      executor.execute(() -> listener.ticketChanged(ticket));
    }
    if (failure.isPresent() && !before.failure.isPresent()) {
      executor.execute(() -> listener.failed(failure.get()));
    }
    if (state != before.state) {
      executor.execute(() -> listener.stateChanged(state));
    }
  }
}
