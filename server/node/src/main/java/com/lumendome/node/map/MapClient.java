package com.lumendome.node.map;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.KeptMap;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.config.Member;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.ops.NodePoll;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets the cluster's map for a process that is no running node. Calls block. */
public final class MapClient {
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private MapClient() {}

  public static MapState.Editions ask(OperatorClient client, String node) throws IOException {
    return client.get(node, MapFeed.PATH, MapState.Editions.class);
  }

  /** The map that is to replace {@code held}, or else that. Each turn asks another node. */
  public static MapEdition latest(
      OperatorClient client, ClusterFile cluster, int turn, MapEdition held) throws IOException {
    return MapFeed.read(
        client.call(MapFeed.sourceAt(turn, cluster), "GET", MapFeed.unless(held), new byte[0]),
        held);
  }

  /** What a node runs on, whether that is from the log or from its file. */
  public static MapEdition inForceAt(OperatorClient client, String node) throws IOException {
    return client.get(node, MapFeed.IN_FORCE, MapEdition.class);
  }

  /** The first answer of any node that has the log. */
  public static Optional<MapState.Editions> askAround(OperatorClient client, ClusterFile cluster) {
    AtomicReference<MapState.@Nullable Editions> answer = new AtomicReference<>();
    return NodePoll.first(
            MapFeed.sources(cluster), id -> answer.compareAndSet(null, ask(client, id)))
        .map(_ -> answer.get());
  }

  /** The cluster on which a node of this machine starts. */
  public static ClusterFile forNode(ClusterFile own, String id, Path file) {
    return own.under(atStart(own, id, file), file);
  }

  /**
   * The node's kept map, or a later one. It asks, with its own certificate, where the map may have
   * added or moved it: if its file does not list it, or the cluster is known to have a map.
   */
  public static MapEdition atStart(ClusterFile own, String id, Path file) {
    MapEdition kept = KeptMap.of(own, id).read();
    ClusterFile known = own.under(kept, file);
    Optional<Member> self = known.find(id);
    if (self.isPresent() && (known.mapVersion() == 0 || !self.get().role().isOnTheMap())) {
      return kept;
    }
    MapEdition latest =
        withClient(() -> OperatorClient.asNode(known, id, SILENCE), known)
            .map(editions -> editions.forNode(id))
            .filter(edition -> edition.replaces(kept))
            .orElse(kept);
    if (own.under(latest, file).find(id).isEmpty()) {
      throw new BadInputException(
          latest.version() > own.mapVersion()
              ? "the cluster's map %d has no node '%s'".formatted(latest.version(), id)
              : "the cluster file has no node '%s', and no node gave it a later map".formatted(id));
    }
    return latest;
  }

  private static Optional<MapState.Editions> withClient(
      Supplier<OperatorClient> opener, ClusterFile cluster) {
    try (OperatorClient client = opener.get()) {
      return askAround(client, cluster);
    } catch (BadInputException lacksKeys) {
      // Whoever needs those keys says so.
      return Optional.empty();
    }
  }
}
