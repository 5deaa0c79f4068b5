package com.lumendome.bench.nginx;

import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.server.feeding.FeedingWire.Answerer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** How a site fails the sites that fetch from it. Unless it has crashed, it answers pings. */
enum OwnerFailure {
  NONE,
  CRASHED,
  HUNG,
  SLOW,
  /** It answers with another segment's bytes. */
  WRONG_BYTES;

  private static final long SLOW_MS = 1_200;

  static OwnerFailure inTurn(int turn) {
    return values()[1 + turn % (values().length - 1)];
  }

  Answerer of(Answerer sound) {
    return switch (this) {
      case NONE -> sound;
      case CRASHED, HUNG -> (_, _, _) -> {};
      case SLOW ->
          (request, urgency, reply) ->
              CompletableFuture.delayedExecutor(SLOW_MS, TimeUnit.MILLISECONDS)
                  .execute(() -> sound.serve(request, urgency, reply));
      case WRONG_BYTES ->
          (request, urgency, reply) -> sound.serve(mistaken(request), urgency, reply);
    };
  }

  private static PeerRequest mistaken(PeerRequest request) {
    int segment = request.segment() ^ 1;
    return switch (request) {
      case PeerRequest.ForShowFiles files -> files;
      case PeerRequest.ForHead head ->
          new PeerRequest.ForHead(head.show(), segment, head.withBase());
      case PeerRequest.ForPieces it ->
          new PeerRequest.ForPieces(it.show(), segment, it.which(), it.bytes());
    };
  }
}
