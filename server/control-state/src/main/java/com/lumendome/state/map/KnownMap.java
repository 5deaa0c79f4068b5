package com.lumendome.state.map;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.client.LocalFolders;
import com.lumendome.keys.Privilege;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cluster as an operator's command must see it. Its map is the committed one if the control log
 * can be read, or else the newest that any node runs on, or else the file's. Calls block.
 *
 * @param edition the map that was heard of, if any
 * @param heard whether any node has answered
 * @param doubt why the cluster may have an origin or a site that this lacks. A command that speaks
 *     of every node must not succeed then
 * @param usedSites the sites that have run and are not forgotten, if the log has told them
 */
public record KnownMap(
    ClusterFile cluster,
    MapEdition edition,
    boolean heard,
    Optional<String> doubt,
    Optional<Set<String>> usedSites) {
  private static final Duration BRIEFLY = Duration.ofSeconds(2);

  /** A registrar tries to read the log for 3 s, which outlasts an election. */
  private static final Duration PATIENTLY = Duration.ofSeconds(5);

  /** For a command that goes on in spite of a doubt. */
  public static KnownMap newest(ClusterFile own, Path file) {
    return find(own, file, BRIEFLY);
  }

  /** For a command that fails on a doubt, and so takes longer to clear one. */
  public static KnownMap committed(ClusterFile own, Path file) {
    KnownMap map = find(own, file, PATIENTLY);
    if (map.doubt.isPresent() || !map.heard) {
      return map;
    }
    try (OperatorClient client = new OperatorClient(own, Privilege.METRICS, BRIEFLY)) {
      return new KnownMap(
          map.cluster, map.edition, true, ControlClient.strays(client, own), map.usedSites);
    }
  }

  /** The cluster, if there is no doubt. {@code undone} says what the command has not done. */
  public ClusterFile orRefuse(String undone) throws IOException {
    if (doubt.isPresent()) {
      throw new IOException(undone + ", since " + doubt.get());
    }
    return cluster;
  }

  private static KnownMap find(ClusterFile own, Path file, Duration silence) {
    OperatorClient client;
    try {
      client = new OperatorClient(own, Privilege.METRICS, silence);
    } catch (BadInputException lacksKeys) {
      // Whoever needs those keys says so.
      return inDoubt(own, MapEdition.NONE, false, lacksKeys);
    }
    try (client) {
      return of(
          own,
          file,
          NodePoll.any(
              own.registrarGroups().getFirst(),
              id -> client.get(id, MapQuestions.COMMITTED, MapQuestions.Committed.class)));
    } catch (IOException unread) {
      return fromNodes(own, file, unread);
    }
  }

  /** Until the log has a whole map, this file may be another than the registrar's. */
  private static KnownMap of(ClusterFile own, Path file, MapQuestions.Committed log) {
    ClusterFile cluster = own.under(log.map(), file);
    List<String> lacking = new ArrayList<>(log.nodes());
    cluster.members().forEach(node -> lacking.remove(node.id()));
    Optional<String> doubt =
        lacking.isEmpty()
            ? Optional.empty()
            : Optional.of(
                "the cluster has nodes that this file lacks, and that were not asked: %s. Put them into the file"
                    .formatted(String.join(", ", lacking)));
    return new KnownMap(cluster, log.map(), true, doubt, Optional.of(log.usedSites()));
  }

  /** The nodes that a newer map adds may run on a newer one still. */
  private static KnownMap fromNodes(ClusterFile own, Path file, IOException unread) {
    ClusterFile cluster = own;
    MapEdition edition = MapEdition.NONE;
    boolean heard = false;
    for (int asked = -1; cluster.mapVersion() > asked; ) {
      asked = cluster.mapVersion();
      Optional<MapEdition> newest = newestInForce(cluster);
      heard |= newest.isPresent();
      if (newest.isPresent() && newest.get().version() > asked) {
        edition = newest.get();
        cluster = own.withMap(edition, file);
      }
    }
    return hasNeverHadALog(cluster)
        ? new KnownMap(cluster, edition, heard, Optional.empty(), Optional.of(Set.of()))
        : inDoubt(cluster, edition, heard, unread);
  }

  private static Optional<MapEdition> newestInForce(ClusterFile cluster) {
    try (OperatorClient client = new OperatorClient(cluster, Privilege.METRICS, BRIEFLY)) {
      return NodePoll.ask(cluster.members(), id -> MapClient.inForceAt(client, id)).stream()
          .map(NodePoll.Answer::value)
          .filter(Objects::nonNull)
          .max(Comparator.comparingInt(MapEdition::version));
    }
  }

  /** Only on one machine can that be seen. A folder may be of a node that this file lacks. */
  public static boolean hasNeverHadALog(ClusterFile cluster) {
    File[] folders = cluster.settings().data().toFile().listFiles();
    return cluster.mapVersion() == 0
        && cluster.members().stream()
            .allMatch(
                node ->
                    node.address().isLoopback()
                        && new LocalFolders(cluster).isBlank(node.id(), Map.of()))
        && (folders == null
            || Stream.of(folders).noneMatch(folder -> new File(folder, "control/log").exists()));
  }

  private static KnownMap inDoubt(
      ClusterFile cluster, MapEdition edition, boolean heard, Exception cause) {
    String doubt =
        "the cluster's map cannot be read, so an origin or a site may have been missed (%s)"
            .formatted(cause.getMessage());
    return new KnownMap(cluster, edition, heard, Optional.of(doubt), Optional.empty());
  }
}
