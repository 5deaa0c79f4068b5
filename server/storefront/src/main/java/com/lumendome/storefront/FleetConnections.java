package com.lumendome.storefront;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.state.map.MapState;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.Couriers;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.peers.Membership;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An origin's connections to every origin and site, for as long as the map and its keys last. */
final class FleetConnections implements AutoCloseable {
  /** For the refunds that are under way on replaced connections. */
  private static final int GRACE_S = 60;

  private record Made(
      Membership membership, MapEdition map, OperatorClient client, Couriers couriers) {}

  private final Inquiry inquiry;
  private @Nullable Made made;

  FleetConnections(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  /** After {@link Inquiry#catchUp}, they reach every machine that may be serving. */
  synchronized Couriers couriers() {
    Membership membership = inquiry.node().membership();
    MapEdition map = MapState.in(inquiry.log()).latest();
    Made last = made;
    if (last != null && last.membership.equals(membership) && last.map.equals(map)) {
      return last.couriers;
    }
    ClusterFile cluster = inquiry.cluster();
    OperatorClient client = inquiry.client(cluster, AccessClient.SILENCE);
    made = new Made(membership, map, client, new Couriers(cluster, client));
    if (last != null) {
      CompletableFuture.delayedExecutor(GRACE_S, TimeUnit.SECONDS).execute(last.client::close);
    }
    return made.couriers;
  }

  @Override
  public synchronized void close() {
    if (made != null) {
      made.client.close();
    }
  }
}
