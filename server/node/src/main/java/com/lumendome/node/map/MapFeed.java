package com.lumendome.node.map;

import com.lumendome.node.Background;
import com.lumendome.node.Causes;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.config.Member;
import com.lumendome.node.control.ControlLog;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Response;
import com.lumendome.node.tickets.AccessState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a running node on the cluster's latest map. */
public final class MapFeed {
  static final String PATH = "/v1/map";
  static final String IN_FORCE = PATH + "/in-force";
  static final String COMMITTED = PATH + "/committed";
  private static final int ASK_MS = 1_000;
  private static final int MOST_ORIGINS = 3;

  /**
   * What one copy of the log says after a linearizable read.
   *
   * @param nodes those that the answering node counts in, by that map or by a file that wins over
   *     it
   * @param usedSites see {@link AccessState#usedSites}. A registrar of 0.6.0 does not tell them
   */
  record Committed(MapEdition map, List<String> nodes, @Nullable Set<String> usedSites) {}

  private MapFeed() {}

  /** For a node with a copy of the control log, which also answers those that have none. */
  public static void followLog(Node node, ControlLog log) {
    serveMapInForce(node);
    log.onChange(() -> known(log).ifPresent(editions -> node.hear(editions.forNode(node.id()))));
    node.routes()
        .get(COMMITTED, Access.METRICS, _ -> Response.json(committed(node, log)))
        .get(
            PATH,
            Access.NODE_OR_METRICS,
            request -> {
              MapState.Editions editions =
                  known(log)
                      .orElseThrow(
                          () -> new HttpError(503, "it has not caught up with the control log"));
              return request.query("unless").equals(Optional.of(tag(editions.general())))
                  ? Response.bytes("application/json", new byte[0])
                  : Response.json(editions);
            });
  }

  /** For a node without one. It asks another of those that have one each second. */
  @SuppressWarnings("FutureReturnValueIgnored") // A question that fails is followed by the next.
  public static void followOthers(Node node) {
    serveMapInForce(node);
    ScheduledExecutorService timer = Background.timer("map");
    node.own(timer::shutdownNow);
    AtomicInteger turn = new AtomicInteger();
    timer.scheduleWithFixedDelay(
        () ->
            node.client()
                .get(
                    sourceAt(turn.getAndIncrement(), node.cluster()),
                    unless(node.lastMapHeard()),
                    ASK_MS)
                .thenAccept(json -> node.hear(read(json, node.lastMapHeard()))),
        ASK_MS,
        ASK_MS,
        TimeUnit.MILLISECONDS);
  }

  private static Optional<MapState.Editions> known(ControlLog log) {
    return log.caughtUp() ? Optional.of(MapState.in(log)) : Optional.empty();
  }

  private static Committed committed(Node node, ControlLog log) {
    try {
      log.read().join();
    } catch (CompletionException e) {
      throw new HttpError(503, Causes.describe(e));
    }
    // In this order, since a site is on the map before it runs.
    Set<String> used = Set.copyOf(log.part(AccessState.KIND).usedSites());
    // A machine that an unconfirmed map has added may be serving already.
    MapEdition latest = MapState.in(log).latest();
    ClusterFile cluster = node.cluster().under(latest, node.cluster().settings().data());
    return new Committed(
        latest,
        cluster.members().stream().filter(it -> it.role().isOnTheMap()).map(Member::id).toList(),
        used);
  }

  /** The first map is compared with this, which may come from a file. */
  private static void serveMapInForce(Node node) {
    node.routes()
        .get(
            IN_FORCE,
            Access.METRICS,
            _ -> {
              ClusterFile cluster = node.cluster();
              String packed = MapEdition.pack(cluster);
              return Response.json(new MapEdition("", 0, cluster.mapVersion(), packed));
            });
  }

  /** Origins answer while the registrars are down. */
  static List<Member> sources(ClusterFile cluster) {
    return Stream.concat(
            cluster.registrarGroups().getFirst().stream(),
            cluster.origins().stream().limit(MOST_ORIGINS))
        .toList();
  }

  static String sourceAt(int turn, ClusterFile cluster) {
    List<Member> sources = sources(cluster);
    return sources.get(Math.floorMod(turn, sources.size())).id();
  }

  /** A question whose answer is empty if the cluster's map is that one. */
  static String unless(MapEdition held) {
    return PATH + "?unless=" + tag(held);
  }

  static MapEdition read(byte[] answer, MapEdition held) {
    MapEdition told =
        answer.length == 0 ? held : Json.read(answer, MapState.Editions.class).general();
    return told.replaces(held) ? told : held;
  }

  private static String tag(MapEdition edition) {
    return edition.index() == 0 ? "none" : edition.cluster() + "-" + edition.index();
  }
}
