package com.lumendome.state.map;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.KeptMap;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.client.ControlClient;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets the cluster's map for a process that is no running node. Calls block. */
public final class MapClient {
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private static final Duration FOUNDING_PAUSE = Duration.ofMillis(250);
  private static final int FOUNDING_LOOKS = 80;
  private static final String NOT_ON_THE_MAP =
      "the cluster's map has no node '%s'. To add one, put it into the file and run 'lumen map apply'";
  private static final Logger LOG = LoggerFactory.getLogger(MapClient.class);

  private MapClient() {}

  public static MapState.Editions ask(OperatorClient client, String node) throws IOException {
    return client.get(node, MapQuestions.PATH, MapState.Editions.class);
  }

  /** The log's maps, past the gate. It waits for the first, which a registrar founds at once. */
  public static MapState.Editions committed(ControlClient log) throws IOException {
    log.require(Format.OF_0_7, "work on the map");
    for (int look = 0; look < FOUNDING_LOOKS; look++) {
      ControlView state = log.view(MapState.KIND);
      if (MapState.in(state).latest().isWhole()) {
        return MapState.in(state);
      }
      LockSupport.parkNanos(FOUNDING_PAUSE.toNanos());
    }
    throw new IOException("no registrar has founded the cluster's map; see 'lumen status'");
  }

  /** The map that is to replace {@code held}, or else that. Each turn asks another node. */
  public static MapEdition latest(
      OperatorClient client, ClusterFile cluster, int turn, MapEdition held) throws IOException {
    String source = MapQuestions.sourceAt(turn, cluster);
    Optional<MapState.Editions> told =
        MapQuestions.read(client.call(source, "GET", MapQuestions.unless(held), new byte[0]));
    if (told.isPresent() && told.get().general().replaces(held)) {
      return told.get().general();
    }
    if (told.isPresent() && told.get().lack(held)) {
      MapState.Editions now = client.get(source, MapQuestions.CURRENT, MapState.Editions.class);
      return now.lack(held) ? now.general() : held;
    }
    return held;
  }

  /** What a node runs on, whether that is from the log or from its file. */
  public static MapEdition inForceAt(OperatorClient client, String node) throws IOException {
    return client.get(node, MapQuestions.IN_FORCE, MapEdition.class);
  }

  /** The cluster on which a node of this machine starts. */
  public static ClusterFile forNode(ClusterFile own, String id, Path file) {
    return own.under(atStart(own, id, file), file);
  }

  /**
   * The node's kept map, or a later one, for which it asks with its own certificate. One that only
   * the cluster's map can list waits here until the cluster answers.
   */
  public static MapEdition atStart(ClusterFile own, String id, Path file) {
    MapEdition kept = KeptMap.of(own, id).read();
    ClusterFile known = own.under(kept, file);
    Optional<Member> self = known.find(id);
    if (known.registrarIds().getFirst().contains(id)) {
      return kept;
    }
    OperatorClient client;
    try {
      client = OperatorClient.asNode(known, id, SILENCE);
    } catch (BadInputException lacksKeys) {
      // Whoever needs those keys says so.
      known.member(id);
      return kept;
    }
    try (client) {
      NodePoll.Question<MapEdition> question =
          source -> {
            MapEdition told = ask(client, source).forNode(id);
            return told.replaces(kept) ? told : kept;
          };
      MapEdition latest =
          self.isPresent()
              ? newestTold(id, known, question, kept)
              : awaitMapWith(id, known, question, it -> own.under(it, file));
      if (own.under(latest, file).find(id).isEmpty()) {
        throw new BadInputException(NOT_ON_THE_MAP.formatted(id));
      }
      return latest;
    }
  }

  /** One registrar may be cut off and lag, so it waits for a second while any node may answer. */
  private static MapEdition newestTold(
      String id, ClusterFile known, NodePoll.Question<MapEdition> question, MapEdition kept) {
    Map<String, MapEdition> told = new ConcurrentHashMap<>();
    Set<String> denying = ConcurrentHashMap.newKeySet();
    NodePoll.first(
        MapQuestions.sources(known),
        source -> {
          unlessRefused(question, source)
              .ifPresentOrElse(it -> told.put(source, it), () -> denying.add(source));
          return areMostRegistrars(told.keySet(), known);
        });
    if (kept.version() == 0 && areMostRegistrars(denying, known)) {
      throw new BadInputException(NOT_ON_THE_MAP.formatted(id));
    }
    return told.values().stream().max(Comparator.comparingLong(MapEdition::index)).orElse(kept);
  }

  private static boolean areMostRegistrars(Set<String> nodes, ClusterFile cluster) {
    List<String> registrars = cluster.registrarIds().getFirst();
    return 2 * registrars.stream().filter(nodes::contains).count() > registrars.size();
  }

  /** One node may lag, so only most of the registrars can say that there is no such map. */
  private static MapEdition awaitMapWith(
      String id,
      ClusterFile known,
      NodePoll.Question<MapEdition> question,
      Function<MapEdition, ClusterFile> read) {

    for (int round = 1; !Thread.currentThread().isInterrupted(); round++) {
      Set<String> denying = ConcurrentHashMap.newKeySet();
      try {
        return NodePoll.any(
            MapQuestions.sources(known),
            source -> {
              Optional<MapEdition> told =
                  unlessRefused(question, source).filter(it -> read.apply(it).find(id).isPresent());
              if (told.isEmpty()) {
                denying.add(source);
              }
              return told.orElseThrow(() -> new IOException(source + " does not know it"));
            });
      } catch (IOException none) {
        if (areMostRegistrars(denying, known)) {
          throw new BadInputException(NOT_ON_THE_MAP.formatted(id));
        }
        if (Integer.bitCount(round) == 1) {
          LOG.warn(
              "the cluster file has no node '{}', which waits for the cluster's map: {}",
              id,
              none.getMessage());
        }
        LockSupport.parkNanos(SILENCE.toNanos());
      }
    }
    throw new IllegalStateException(id + " was interrupted while it waited for the cluster's map");
  }

  /** A node refuses a caller that its map does not list. */
  private static Optional<MapEdition> unlessRefused(
      NodePoll.Question<MapEdition> question, String source)
      throws IOException, InterruptedException {
    try {
      return Optional.of(question.ask(source));
    } catch (HttpError e) {
      if (e.status() != 401 && e.status() != 403) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
