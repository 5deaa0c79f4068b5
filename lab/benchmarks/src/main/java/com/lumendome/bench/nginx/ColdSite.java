package com.lumendome.bench.nginx;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.StoreSources;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Digest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A real, empty cache, asked at each tick for what a site with a showing would ask of it. */
final class ColdSite implements AutoCloseable {
  /** Room for the base layer that is fetched in the background, and for few sharp tiles. */
  private static final long DISK_BYTES = 16 << 20;

  /** Each stands for its part of the site's viewers. */
  private static final int MOST_PLAYED = 20;

  /** A viewer's turn comes once in so many ticks. */
  private static final int TURNS = 4;

  /** Viewers join at random within {@code spreadMs}, and play from the show's start. */
  record Audience(Digest show, int viewers, int spreadMs, double byteScale) {}

  private final StoreSources http = new StoreSources();
  private final List<ColdViewer> played = new ArrayList<>();
  private final Cache cache;
  private final Digest show;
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
    long memoryBytes = (long) (400e6 * audience.byteScale()) + (16 << 20);
    cache =
        new Cache(
            List.of(folder),
            new CacheLimits(memoryBytes, 8 << 20, DISK_BYTES, 2_000, linkBytesPerSecond),
            Runnable::run,
            new SimpleMeterRegistry(),
            new HealthPort() {});
    cache.useShare(() -> linkBytesPerSecond / audience.viewers());
    cache.useStores(http.sources(stores));
    cache.useOrigins(Map.of("origin", http.source(origin)));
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
    cache.close();
    http.close();
  }
}
