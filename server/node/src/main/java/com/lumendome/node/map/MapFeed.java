package com.lumendome.node.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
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
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.tickets.AccessState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps a running node on the cluster's latest map. */
public final class MapFeed {
  static final String PATH = "/v1/map";
  static final String IN_FORCE = PATH + "/in-force";
  static final String COMMITTED = PATH + "/committed";

  /** Answers like {@link #PATH}, but after a linearizable read. */
  static final String CURRENT = PATH + "/current";

  private static final int ASK_MS = 1_000;
  private static final int MOST_ORIGINS = 3;

  /**
   * What one copy of the log says after a linearizable read.
   *
   * @param nodes those that the answering node counts in, by that map or by a file that wins over
   *     it
   * @param usedSites see {@link AccessState#usedSites}
   */
  record Committed(MapEdition map, List<String> nodes, Set<String> usedSites) {}

  private MapFeed() {}

  /** For a node with a copy of the control log, which also answers those that have none. */
  public static void followLog(Node node, ControlLog log) {
    serveMapInForce(node);
    log.onChange(
        () ->
            known(log)
                .ifPresent(
                    told -> follow(node, told, () -> log.read().thenApply(_ -> MapState.in(log)))));
    node.routes()
        .get(COMMITTED, Access.METRICS, _ -> Response.json(committed(node, log)))
        .get(CURRENT, Access.NODE_OR_METRICS, _ -> Response.json(MapState.in(afterRead(log))))
        .get(
            PATH,
            Access.NODE_OR_METRICS,
            request -> {
              MapState.Editions editions =
                  known(log)
                      .orElseThrow(
                          () -> new HttpError(503, "it has not caught up with the control log"));
              return isHeld(editions.general(), request)
                  ? Response.bytes("application/json", new byte[0])
                  : Response.json(editions);
            });
  }

  /** For a node without one. It asks another of those that have one each second. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the node closes.
  public static void followOthers(Node node) {
    serveMapInForce(node);
    ScheduledExecutorService timer = Background.timer("map");
    node.own(timer::shutdownNow);
    AtomicInteger turn = new AtomicInteger();
    timer.scheduleWithFixedDelay(
        () -> ask(node, sourceAt(turn.getAndIncrement(), node.cluster())),
        ASK_MS,
        ASK_MS,
        TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A question that fails is followed by the next.
  private static void ask(Node node, String source) {
    Supplier<CompletableFuture<MapState.Editions>> current =
        () ->
            node.client()
                .get(source, CURRENT, ASK_MS)
                .thenApply(json -> Json.read(json, MapState.Editions.class));
    node.client()
        .get(source, unless(node.lastMapHeard()), ASK_MS)
        .thenAccept(json -> read(json).ifPresent(told -> follow(node, told, current)));
  }

  /**
   * A copy that lacks the node's map may only lag, so the node goes back on nothing less than a
   * linearizable read, which {@code current} begins.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The next news begins another read.
  private static void follow(
      Node node, MapState.Editions told, Supplier<CompletableFuture<MapState.Editions>> current) {
    node.hear(told.forNode(node.id()));
    MapEdition held = node.lastMapHeard();
    if (told.lack(held)) {
      current
          .get()
          .thenAccept(
              now -> {
                if (now.lack(held)) {
                  node.giveUpMap(held, now.forNode(node.id()));
                }
              });
    }
  }

  private static Optional<MapState.Editions> known(ControlLog log) {
    return log.caughtUp() ? Optional.of(MapState.in(log)) : Optional.empty();
  }

  private static ControlLog afterRead(ControlLog log) {
    try {
      log.read().join();
    } catch (CompletionException e) {
      throw new HttpError(503, Causes.describe(e));
    }
    return log;
  }

  private static Committed committed(Node node, ControlLog log) {
    // In this order, since a site is on the map before it runs.
    Set<String> used = Set.copyOf(afterRead(log).part(AccessState.KIND).usedSites());
    // A machine that an unconfirmed map has added may be serving already.
    MapEdition latest = MapState.in(log).latest();
    ClusterFile cluster = node.cluster().under(latest, node.cluster().settings().data());
    return new Committed(
        latest,
        cluster.members().stream().filter(it -> it.role().servesShows()).map(Member::id).toList(),
        used);
  }

  /** For commands, while the log cannot be read. */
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
    return PATH + "?unless=" + tag(held) + "&content=" + content(held);
  }

  /** Empty if the asker has the cluster's map. */
  static Optional<MapState.Editions> read(byte[] answer) {
    return answer.length == 0
        ? Optional.empty()
        : Optional.of(Json.read(answer, MapState.Editions.class));
  }

  /** A restored log may have another map at the same index. */
  private static boolean isHeld(MapEdition edition, Request request) {
    return request.query("unless").equals(Optional.of(tag(edition)))
        && request.query("content").equals(Optional.of(content(edition)));
  }

  private static String content(MapEdition edition) {
    return "%d-%.16s".formatted(edition.version(), Digest.of(edition.packed().getBytes(UTF_8)));
  }

  private static String tag(MapEdition edition) {
    return edition.index() == 0 ? "none" : edition.cluster() + "-" + edition.index();
  }
}
