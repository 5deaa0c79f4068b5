package com.lumendome.tickets;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.history.Ancestry;
import com.lumendome.transport.client.OperatorClient;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * As {@link AccessClient#confirm}, for many revocations at once. They share each node's connection
 * and requests, so their rate does not fall as the fleet grows. Any thread may use it.
 */
public final class Couriers {
  /** A node's requests are this far apart for each node, so all come to 4,000 a second at most. */
  private static final Duration PAUSE_A_NODE = Duration.ofNanos(250_000);

  /** A stray node knocks twice a second for as long as it runs. */
  private static final Duration STRAYS_FRESH = Duration.ofMillis(500);

  private final AccessClient nodes;
  private final Duration pause;
  private final Map<String, Courier> byNode = new ConcurrentHashMap<>();
  private CompletableFuture<Optional<String>> strays =
      CompletableFuture.completedFuture(Optional.empty());
  private long straysAskedNs = System.nanoTime() - STRAYS_FRESH.toNanos();

  public Couriers(ClusterFile cluster, OperatorClient client) {
    nodes = new AccessClient(cluster, client);
    pause = PAUSE_A_NODE.multipliedBy(cluster.origins().size() + cluster.sites().size());
  }

  /** It blocks. */
  public AccessClient.Delivery confirm(Ancestry.EntryName upTo, long index) {
    CompletableFuture<Optional<String>> doubt = strays();
    return nodes
        .gather(
            asked ->
                asked.stream().map(node -> courierTo(node).confirm(upTo, index)).toList().stream()
                    .map(CompletableFuture::join)
                    .toList())
        .unless(doubt.join());
  }

  private Courier courierTo(Member node) {
    return byNode.computeIfAbsent(node.id(), _ -> new Courier(nodes, node, pause));
  }

  private synchronized CompletableFuture<Optional<String>> strays() {
    if (strays.isDone() && System.nanoTime() - straysAskedNs >= STRAYS_FRESH.toNanos()) {
      straysAskedNs = System.nanoTime();
      strays =
          CompletableFuture.supplyAsync(
              () -> ControlClient.strays(nodes.client(), nodes.cluster()),
              Thread::startVirtualThread);
    }
    return strays;
  }
}
