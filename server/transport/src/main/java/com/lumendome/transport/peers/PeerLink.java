package com.lumendome.transport.peers;

import com.lumendome.config.Member;
import com.lumendome.host.Causes;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer: its newest connection or, while there is none, a short queue. Dials only
 * while something waits. Attempts overlap, so a healed path is found within one dial period and a
 * slow path still gets its answer.
 */
final class PeerLink {
  /** For a message of whose leaving nobody is told. */
  static final Runnable UNWATCHED = () -> {};

  /** A handshake that takes longer may have been cut off, so another attempt joins it. */
  private static final long HANDSHAKE_PATIENCE_NS = 1_000_000_000;

  /** Every protocol above has asked again by then. */
  private static final long MAX_WAIT_NS = 1_000_000_000;

  /** Counted with each message, so that empty ones are bounded too. */
  private static final int OVERHEAD_BYTES = 64;

  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

  private record Waiting(byte[] message, Runnable gone, long sinceNs) {}

  private final String node;
  private final Network network;
  private final PeerLane lane;
  private final Consumer<Channel> greeting;
  private final Counter dropped;

  // Guarded by this: senders and network threads both come here.
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private int waitingBytes;
  private @Nullable Channel current;
  private @Nullable Channel shaking;
  private long shakingSinceNs;
  private boolean dialing;
  private boolean warned;
  private boolean lost;

  PeerLink(
      String node, Network network, PeerLane lane, Consumer<Channel> greeting, Counter dropped) {
    this.lane = lane;
    this.node = node;
    this.network = network;
    this.greeting = greeting;
    this.dropped = dropped;
  }

  /** Later, so that it runs under no lock. */
  static void report(Network network, Runnable gone) {
    if (!gone.equals(UNWATCHED)) {
      network.schedule(gone, 0);
    }
  }

  synchronized void send(byte[] message, Runnable gone) {
    if (current != null && current.isActive()) {
      write(current, message, gone);
      return;
    }
    if (waitingBytes >= SocketPeers.MAX_QUEUED_BYTES) {
      drop(gone);
      return;
    }
    waiting.add(new Waiting(message, gone, System.nanoTime()));
    waitingBytes += message.length + OVERHEAD_BYTES;
    if (!dialing) {
      dialing = true;
      network.schedule(this::dial, 0);
    }
  }

  /** An older connection stays open until it goes idle, because the peer may be sending on it. */
  synchronized void adopt(Channel channel) {
    current = channel;
    warned = false;
    if (lost) {
      lost = false;
      LOG.info("{} answers again", node);
    }
    while (!waiting.isEmpty()) {
      Waiting next = take();
      write(channel, next.message(), next.gone());
    }
  }

  synchronized void hangUp() {
    if (current != null) {
      current.close();
    }
  }

  private void write(Channel channel, byte[] message, Runnable gone) {
    if (!channel.isWritable() || channel.eventLoop().isShuttingDown()) {
      drop(gone);
    } else if (gone.equals(UNWATCHED)) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(message), channel.voidPromise());
    } else {
      // Written at once on the channel's own thread, it would pass those of other threads.
      channel
          .eventLoop()
          .execute(
              () ->
                  channel
                      .writeAndFlush(Unpooled.wrappedBuffer(message))
                      .addListener(_ -> report(network, gone)));
    }
  }

  private void drop(Runnable gone) {
    dropped.increment();
    report(network, gone);
  }

  private Waiting take() {
    Waiting first = waiting.remove();
    waitingBytes -= first.message().length + OVERHEAD_BYTES;
    return first;
  }

  private synchronized void dial() {
    long nowNs = System.nanoTime();
    while (!waiting.isEmpty() && nowNs - waiting.element().sinceNs() > MAX_WAIT_NS) {
      drop(take().gone());
      lose("it is silent");
    }
    dialing = !waiting.isEmpty();
    if (!dialing) {
      return;
    }
    if (needsAttempt()) {
      network
          .membership()
          .find(node)
          .ifPresent(
              target ->
                  network
                      .connect(target)
                      .whenComplete(
                          (channel, failure) -> {
                            if (failure == null) {
                              connected(channel, target);
                            } else {
                              lose(Causes.describe(failure));
                            }
                          }));
    }
    network.schedule(this::dial, lane.dialEveryMs);
  }

  /** Says so once, and only of a peer that was there. */
  private synchronized void lose(String why) {
    if (lane == PeerLane.CONTROL && !lost && current != null && !current.isActive()) {
      lost = true;
      LOG.info("lost {}: {}", node, why);
    }
  }

  private boolean needsAttempt() {
    boolean shakingHands =
        shaking != null
            && shaking.isActive()
            && System.nanoTime() - shakingSinceNs < HANDSHAKE_PATIENCE_NS;
    return !shakingHands && (current == null || !current.isActive());
  }

  private synchronized void connected(Channel channel, Member target) {
    if (!needsAttempt()) {
      channel.close();
      return;
    }
    shaking = channel;
    shakingSinceNs = System.nanoTime();
    network
        .secure(channel, target)
        .whenCompleteAsync((_, failure) -> secured(channel, failure), channel.eventLoop());
  }

  private synchronized void secured(Channel channel, @Nullable Throwable failure) {
    if (failure == null) {
      greeting.accept(channel);
      adopt(channel);
    } else if (failure instanceof SSLException && !warned) {
      warned = true;
      LOG.warn("no TLS connection to {}: {}", node, failure.getMessage());
    }
  }
}
