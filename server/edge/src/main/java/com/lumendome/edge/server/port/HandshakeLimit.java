package com.lumendome.edge.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.monitoring.ViewerMeters.Cut;
import com.lumendome.transport.http.RequestHeads;
import com.lumendome.transport.peers.ConnectionBudget;
import com.lumendome.transport.peers.PortBounds;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Future;

/**
 * Bounds the connections that have yet to show a ticket, in number and in time. When it is full the
 * oldest goes, so that connections which say nothing cannot keep a viewer out.
 */
final class HandshakeLimit {
  private final ViewerLimits limits;
  private final ViewerMeters meters;

  /** Each one's timeout. Guarded by this. */
  private final SequencedMap<Channel, Future<?>> waiting = new LinkedHashMap<>();

  private final ConnectionBudget unfinished =
      new ConnectionBudget(PortBounds.REQUEST_BYTES, it -> turnAway(it, Cut.TOO_MANY_HANDSHAKES));

  HandshakeLimit(ViewerLimits limits, ViewerMeters meters) {
    this.limits = limits;
    this.meters = meters;
  }

  synchronized void arrive(Channel channel) {
    if (waiting.size() >= limits.handshakes()) {
      turnAway(waiting.firstEntry().getKey(), Cut.TOO_MANY_HANDSHAKES);
    }
    Runnable timeout = () -> turnAway(channel, Cut.SLOW_HANDSHAKE);
    long waitMs = limits.handshakeTime().toMillis();
    waiting.put(channel, channel.eventLoop().schedule(timeout, waitMs, MILLISECONDS));
    channel.closeFuture().addListener(_ -> forget(channel));
  }

  void requestBegins(Channel channel) {
    unfinished.hold(channel, RequestHeads.HEAP_BYTES);
  }

  void requestEnds(Channel channel) {
    unfinished.release(channel);
  }

  /** Counts a connection as a viewer's, unless there are too many or it was turned away. */
  synchronized boolean pass(Channel channel) {
    if (meters.connections.get() >= limits.connections() || !forget(channel)) {
      return false;
    }
    meters.connections.incrementAndGet();
    channel.closeFuture().addListener(_ -> meters.connections.decrementAndGet());
    return true;
  }

  private synchronized boolean forget(Channel channel) {
    requestEnds(channel);
    Future<?> timeout = waiting.remove(channel);
    if (timeout != null) {
      timeout.cancel(false);
    }
    return timeout != null;
  }

  private void turnAway(Channel channel, Cut cut) {
    if (forget(channel)) {
      meters.count(cut);
      channel.close();
    }
  }
}
