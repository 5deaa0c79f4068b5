package com.lumendome.bench.nginx;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Source;
import com.lumendome.edge.cache.StoreSources;
import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.server.feeding.FeedingWire;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Role;
import com.lumendome.node.fleet.FleetMap;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A real, empty cache, asked at each tick for what a site with a showing would ask of it. */
final class ColdSite implements AutoCloseable {
  /** Room for the base layer that is fetched in the background, and for few sharp tiles. */
  private static final long DISK_BYTES = 16 << 20;

  /** Each stands for its part of the site's viewers. */
  private static final int MOST_PLAYED = 20;

  /** A viewer's turn comes once in so many ticks. */
  private static final int TURNS = 4;

  /**
   * Viewers join at random within {@code spreadMs}, and play from the show's start. A site with
   * none is to be warmed.
   */
  record Audience(Digest show, int viewers, int spreadMs, double byteScale) {}

  private final StoreSources http = new StoreSources();
  private final List<ColdViewer> played = new ArrayList<>();
  private final Cache cache;
  private final Digest show;
  private final long tickBytes;
  private @Nullable Node node;
  private volatile OwnerFailure failure = OwnerFailure.NONE;
  private long bookedMs;
  private int ticks;

  ColdSite(Path folder, List<URI> stores, URI origin, Audience audience, ColdViewer.Shown shown) {
    show = audience.show();
    Random random = new Random(folder.getFileName().toString().hashCode());
    int count = Math.min(audience.viewers(), MOST_PLAYED);
    while (played.size() < count) {
      long joinsAtMs = random.nextInt(audience.spreadMs() + 1);
      played.add(new ColdViewer(random, joinsAtMs, audience.viewers() / count, shown));
    }
    double linkBytesPerSecond = 1.25e9 * audience.byteScale();
    tickBytes = (long) (linkBytesPerSecond * LinkBudget.PAYLOAD_SHARE * LinkBudget.TICK_US / 1e6);
    long diskBytes = audience.viewers() == 0 ? 1L << 40 : DISK_BYTES;
    long memoryBytes = (long) (400e6 * audience.byteScale()) + (16 << 20);
    cache =
        new Cache(
            List.of(folder),
            new CacheLimits(memoryBytes, 8 << 20, diskBytes, 2_000, linkBytesPerSecond),
            Runnable::run,
            new SimpleMeterRegistry(),
            new HealthPort() {});
    cache.useShare(() -> linkBytesPerSecond / Math.max(1, audience.viewers()));
    cache.useStores(http.sources(stores));
    cache.useOrigins(Map.of("origin", http.source(origin)));
  }

  /**
   * Makes it a node of the cluster, which fetches from the others and feeds them, as an edge does.
   *
   * @return connects it to the others. Two that dialed each other at once would take twice the
   *     files
   */
  Runnable join(Path clusterFile, String id, double byteScale) throws IOException {
    node = new Node(clusterFile, id, Role.EDGE);
    ClusterFile cluster = node.cluster();
    FeedingFleet fleet =
        FeedingFleet.of(id, FleetMap.of(cluster), edge -> cluster.site(edge).linkMbps(), byteScale);
    FeedingWire wire =
        node.own(
            new FeedingWire(
                node,
                (request, urgency, reply) ->
                    failure.of(cache::serve).serve(request, urgency, reply)));
    node.start();
    Map<String, Source> others = wire.sources(fleet.otherNodes());
    return () -> {
      others.values().stream()
          .map(it -> it.ping().exceptionallyCompose(_ -> it.ping()))
          .toList()
          .forEach(CompletableFuture::join);
      cache.useSites(fleet, others);
    };
  }

  void failOthers(OwnerFailure how) {
    failure = how;
    if (how == OwnerFailure.CRASHED && node != null) {
      played.clear();
      node.close();
    }
  }

  /** Completes with why it has failed, if it has. */
  CompletableFuture<Optional<Answer.Failed>> warm() {
    CompletableFuture<Optional<Answer.Failed>> ended = new CompletableFuture<>();
    cache.place(
        new PlacementJob(
            show, PlacementJob.Kind.ORDERED, 0, Double.POSITIVE_INFINITY, ended::complete));
    return ended;
  }

  /** Viewers are taken to buy all that they can, which leaves other sites the least. */
  void bookLink(long ms) {
    long bytes = tickBytes * (ms - bookedMs) * 1_000 / LinkBudget.TICK_US;
    bookedMs = ms;
    long leftBytes = bytes - cache.peerShare().takeBeforeSale(bytes);
    cache.peerShare().takeUnsold(played.isEmpty() ? leftBytes : 0);
  }

  /** {@code ms} counts from the first join. */
  void tick(long ms, int segments) {
    TileSource.Show open = cache.show(show);
    if (open == null || open.gone()) {
      cache.prepare(show, 0);
      return;
    }
    for (int i = ticks++ % TURNS; i < played.size(); i += TURNS) {
      played.get(i).tick(open, ms, segments);
    }
  }

  long fetchedBytes() {
    return cache.fetchedBytes();
  }

  @Override
  public void close() {
    if (node != null) {
      node.close();
    }
    cache.close();
    http.close();
  }
}
