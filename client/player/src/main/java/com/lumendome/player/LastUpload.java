package com.lumendome.player;

import static java.util.stream.Collectors.toCollection;

import com.lumendome.media.Digest;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the rest of a superseded player's trace. It uploads on a standby, which takes no place and
 * so cannot disturb the player that has won.
 */
final class LastUpload {
  /** A site that saves nothing for so long is left for the next. One of 0.6.0 never answers. */
  private static final long PATIENCE_US = 3_000_000;

  private static final int MOST_SITES = 4;

  private final TraceUploader uploader;
  private final Connections.Opener opener;
  private final ArrayDeque<String> untried;
  private Dialer.@Nullable Connection socket;
  private boolean ready;
  private long leaveAtUs;

  LastUpload(Stream<String> sites, TraceUploader uploader, Connections.Opener opener) {
    this.uploader = uploader;
    this.opener = opener;
    untried = sites.distinct().limit(MOST_SITES).collect(toCollection(ArrayDeque::new));
  }

  void tick(long nowUs) {
    if (uploader.pending() == 0) {
      close();
    } else if (nowUs >= leaveAtUs) {
      hangUp();
    }
    if (socket == null && !untried.isEmpty()) {
      Hello hello = opener.hello(0, Hello.Need.NEWCOMER, nowUs);
      // Without HEDGE, a site of 0.6.0 would count an upload as a bad message.
      socket =
          opener.dial(
              untried.remove(), hello.with(Set.of(Ability.STANDBY, Ability.HEDGE, Ability.UPLOAD)));
      leaveAtUs = nowUs + PATIENCE_US;
      uploader.resendAll();
    } else if (socket != null && ready) {
      uploader.send(socket, nowUs);
    }
  }

  /** Returns the chunk that is now known to be saved, if any. */
  Optional<Digest> receive(Dialer.Connection from, SiteMessage message, long nowUs) {
    if (from.equals(socket)) {
      ready |= message instanceof SiteMessage.Ready;
      if (message instanceof SiteMessage.Receipt receipt && uploader.receipt(receipt, nowUs)) {
        leaveAtUs = nowUs + PATIENCE_US;
        return Optional.of(receipt.chunk());
      }
    }
    return Optional.empty();
  }

  void closed(Dialer.Connection ended) {
    if (ended.equals(socket)) {
      hangUp();
    }
  }

  boolean isOver() {
    return socket == null && untried.isEmpty();
  }

  void close() {
    untried.clear();
    hangUp();
  }

  private void hangUp() {
    if (socket != null) {
      socket.close();
    }
    socket = null;
    ready = false;
  }
}
