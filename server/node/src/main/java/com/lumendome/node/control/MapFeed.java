package com.lumendome.node.control;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.control.ControlLog;
import com.lumendome.host.Background;
import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.node.Node;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.map.MapQuestions;
import com.lumendome.state.map.MapState;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Keeps a running node on the cluster's latest map. */
public final class MapFeed {
  private static final int ASK_MS = 1_000;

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
        .get(MapQuestions.COMMITTED, Access.METRICS, _ -> Response.json(committed(node, log)))
        .get(
            MapQuestions.CURRENT,
            Access.NODE_OR_METRICS,
            _ -> Response.json(MapState.in(afterRead(log))))
        .get(
            MapQuestions.PATH,
            Access.NODE_OR_METRICS,
            request -> {
              MapState.Editions editions =
                  known(log)
                      .orElseThrow(
                          () -> new HttpError(503, "it has not caught up with the control log"));
              return MapQuestions.isHeld(editions.general(), request)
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
        () -> ask(node, MapQuestions.sourceAt(turn.getAndIncrement(), node.cluster())),
        ASK_MS,
        ASK_MS,
        TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A question that fails is followed by the next.
  private static void ask(Node node, String source) {
    Supplier<CompletableFuture<MapState.Editions>> current =
        () ->
            node.client()
                .get(source, MapQuestions.CURRENT, ASK_MS)
                .thenApply(json -> Json.read(json, MapState.Editions.class));
    node.client()
        .get(source, MapQuestions.unless(node.lastMapHeard()), ASK_MS)
        .thenAccept(json -> MapQuestions.read(json).ifPresent(told -> follow(node, told, current)));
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

  private static MapQuestions.Committed committed(Node node, ControlLog log) {
    // In this order, since a site is on the map before it runs.
    Set<String> used = Set.copyOf(afterRead(log).part(AccessState.KIND).usedSites());
    // A machine that an unconfirmed map has added may be serving already.
    MapEdition latest = MapState.in(log).latest();
    ClusterFile cluster = node.cluster().under(latest, node.cluster().settings().data());
    return new MapQuestions.Committed(
        latest,
        cluster.members().stream().filter(it -> it.role().servesShows()).map(Member::id).toList(),
        used);
  }

  /** For commands, while the log cannot be read. */
  private static void serveMapInForce(Node node) {
    node.routes()
        .get(
            MapQuestions.IN_FORCE,
            Access.METRICS,
            _ -> {
              ClusterFile cluster = node.cluster();
              String packed = MapEdition.pack(cluster);
              return Response.json(new MapEdition("", 0, cluster.mapVersion(), packed));
            });
  }
}
