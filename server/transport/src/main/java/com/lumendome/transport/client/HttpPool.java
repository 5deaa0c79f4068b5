package com.lumendome.transport.client;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one node. A request gets one to itself while there are few. Beyond that it is
 * pipelined: to a far node, hundreds of handshakes cost more than sharing does, and a connection
 * that is kept busy keeps its TCP window open.
 */
public final class HttpPool {
  /** The 120 sites of a fleet then stay within what an origin accepts. */
  public static final int USUAL_MOST = 96;

  private static final int MOST_BULK = 64;

  /** Each kind of request may always have this many, or it could pile up on one. */
  private static final int LEAST_OF_A_KIND = 32;

  /** One connection, from when it is dialed. */
  static final class Connection {
    final CompletableFuture<Channel> ready;

    // Guarded by the pool.
    private int requests;
    private boolean bulk;

    private Connection(CompletableFuture<Channel> ready) {
      this.ready = ready;
    }
  }

  /** How a request came by its connection. */
  enum Use {
    NEW,
    IDLE,
    SHARED
  }

  record Lease(Connection connection, Use use) {}

  /** The one that was given back last comes first. Guarded by this. */
  private final SequencedSet<Connection> idle = new LinkedHashSet<>();

  private final Set<Connection> busy = new LinkedHashSet<>();
  private final Supplier<CompletableFuture<Channel>> dialer;

  HttpPool(Supplier<CompletableFuture<Channel>> dialer) {
    this.dialer = dialer;
  }

  /** Whether a request joins one of the {@code alike} busy connections that carry its kind. */
  public static boolean shares(boolean bulk, int alike, int busy, int idle) {
    return (bulk && alike >= MOST_BULK)
        || (idle == 0 && busy >= USUAL_MOST && alike >= LEAST_OF_A_KIND);
  }

  /** Bulk requests share connections only with each other, and always leave some to the rest. */
  synchronized Lease take(boolean bulk) {
    Connection shortest = null;
    int alike = 0;
    for (Connection connection : busy) {
      if (connection.bulk == bulk) {
        alike++;
        shortest =
            shortest == null || connection.requests < shortest.requests ? connection : shortest;
      }
    }
    if (shortest != null && shares(bulk, alike, busy.size(), idle.size())) {
      shortest.requests++;
      return new Lease(shortest, Use.SHARED);
    }
    Use use = idle.isEmpty() ? Use.NEW : Use.IDLE;
    Connection own = idle.isEmpty() ? new Connection(dialer.get()) : idle.removeFirst();
    own.bulk = bulk;
    own.requests = 1;
    busy.add(own);
    if (use == Use.NEW) {
      own.ready.whenComplete((channel, _) -> forgetWhenClosed(own, channel));
    }
    return new Lease(own, use);
  }

  /** A request has ended, in whatever way. A connection that is still being dialed is kept too. */
  synchronized void giveBack(Connection connection) {
    if (--connection.requests == 0 && busy.remove(connection)) {
      idle.addFirst(connection);
    }
  }

  synchronized void closeIdle() {
    List<Connection> closing = List.copyOf(idle);
    idle.clear();
    closing.forEach(connection -> connection.ready.thenAccept(Channel::close));
  }

  synchronized void forget(Connection connection) {
    busy.remove(connection);
    idle.remove(connection);
  }

  private void forgetWhenClosed(Connection connection, @Nullable Channel channel) {
    if (channel == null) {
      forget(connection);
    } else {
      channel.closeFuture().addListener(_ -> forget(connection));
    }
  }
}
