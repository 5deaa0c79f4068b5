package com.lumendome.transport.peers;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Connections that hold something of which there is only so much. Past that, those that have held
 * theirs longest are closed, so callers who stand still cannot keep out those who do not.
 */
public final class ConnectionBudget {
  private final long limit;
  private final Consumer<Channel> closer;

  // Guarded by this.
  private final SequencedMap<Channel, Long> held = new LinkedHashMap<>();
  private long total;

  public ConnectionBudget(long limit, Consumer<Channel> closer) {
    this.limit = limit;
    this.closer = closer;
  }

  /** Sets what a connection holds. Call it on the channel's thread, and release it at its close. */
  public void hold(Channel channel, long amount) {
    if (amount == 0) {
      release(channel);
    } else if (channel.isOpen()) {
      makeRoom(channel, amount).forEach(closer);
    }
  }

  public synchronized void release(Channel channel) {
    total -= requireNonNullElse(held.remove(channel), 0L);
  }

  /** Returns whether there was one. */
  boolean closeOldest() {
    Optional<Channel> oldest = takeOldest();
    oldest.ifPresent(closer);
    return oldest.isPresent();
  }

  private synchronized List<Channel> makeRoom(Channel channel, long amount) {
    total += amount - requireNonNullElse(held.put(channel, amount), 0L);
    List<Channel> toClose = new ArrayList<>();
    while (total > limit) {
      toClose.add(takeOldest().orElseThrow());
    }
    return toClose;
  }

  private synchronized Optional<Channel> takeOldest() {
    Optional<Channel> oldest = Optional.ofNullable(held.firstEntry()).map(Map.Entry::getKey);
    oldest.ifPresent(this::release);
    return oldest;
  }
}
