package com.lumendome.edge.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.lumendome.edge.site.Library;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A site's cache: a {@link Library} for its own thread, and futures for neighbors and the operator.
 * The futures end on the cache's thread, and fail with a {@link Refusal}.
 */
public final class Cache implements Library, AutoCloseable {
  /** One hashes about 1.5 GB a second. */
  private static final int VERIFIERS = 3;

  /** A show stays while the site holds it or any of its segments is in memory. */
  private final Map<Digest, CachedShow> shows =
      Caffeine.newBuilder().weakValues().<Digest, CachedShow>build().asMap();

  /** Briefly, since the show may be about to be published. */
  private final Map<Digest, Boolean> unknown =
      Caffeine.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(2))
          .<Digest, Boolean>build()
          .asMap();

  private final Set<Digest> opening = ConcurrentHashMap.newKeySet();
  private final CacheThread thread = new CacheThread();
  private final ExecutorService verifiers =
      Executors.newFixedThreadPool(VERIFIERS, new DefaultThreadFactory("cache-verify", true));
  private final Memory memory;
  private final Disk disk;
  private final Fetcher fetcher;
  private final Loader loader;
  private final Demand demand;

  /**
   * @param afterReaders runs a task once no payload that the site has been given so far is in use
   */
  public Cache(Path folder, CacheLimits limits, Executor afterReaders, MeterRegistry meters)
      throws IOException {
    memory = new Memory(limits, task -> afterReaders.execute(() -> thread.execute(task)), meters);
    disk = new Disk(folder, limits.diskBytes(), meters);
    fetcher = new Fetcher(limits, thread, verifiers, meters);
    loader = new Loader(thread, fetcher, memory, disk);
    demand = new Demand(thread, loader, meters);
  }

  /** Sets where to fetch from, by node id. It may be called again when the cluster changes. */
  public void useSources(Map<String, Source> origins, Map<String, Source> neighbors) {
    thread.execute(() -> fetcher.useSources(origins, neighbors));
  }

  /** Sets how to learn one viewer's share of the link, which decides how few make a crowd. */
  public void useShare(DoubleSupplier bytesPerSecond) {
    thread.execute(() -> demand.shareBytesPerSecond = bytesPerSecond);
  }

  @Override
  public @Nullable Show show(Digest id) {
    CachedShow show = shows.get(id);
    if (show == null && !unknown(id) && opening.add(id)) {
      onThread(() -> open(id, Need.NOW))
          .whenComplete(
              (_, failure) -> {
                if (failure != null && Refusal.isMissing(failure)) {
                  unknown.put(id, true);
                }
                thread.after(Demand.RETRY_MS, () -> opening.remove(id));
              });
    }
    return show;
  }

  @Override
  public boolean unknown(Digest id) {
    return unknown.containsKey(id);
  }

  /** For a neighbor, or the operator. */
  public CompletableFuture<Catalog> catalog(Digest id) {
    return onThread(() -> open(id, Need.NEIGHBOR)).thenApply(CachedShow::catalog);
  }

  /** For a neighbor. */
  public CompletableFuture<SegmentIndex> index(Digest id, int segment) {
    return neighborsSegment(id, segment).thenApply(cached -> cached.index);
  }

  /** For a neighbor: bytes {@code from} to {@code until} of a pack, which must hold them. */
  public CompletableFuture<byte[]> pack(Digest id, int segment, int level, int from, int until) {
    return neighborsSegment(id, segment)
        .thenComposeAsync(
            cached -> {
              int first = Pieces.holding(cached.index, level, from);
              int last = Pieces.holding(cached.index, level, until - 1);
              int skip = from - Pieces.offset(cached.index, first);
              return loader
                  .pieces(cached, Pieces.between(first, last), Need.NEIGHBOR)
                  .thenApplyAsync(pieces -> cut(pieces, skip, until - from), verifiers);
            },
            thread);
  }

  /** Puts one whole segment on disk, and returns its size. */
  public CompletableFuture<Long> warm(Digest id, int segment) {
    return onThread(() -> segment(id, segment, Need.AHEAD))
        .thenComposeAsync(
            cached ->
                loader
                    .pieces(cached, Pieces.ALL, Need.AHEAD)
                    .thenCompose(
                        pieces ->
                            disk.complete(cached, pieces)
                                .thenApply(_ -> pieces.stream().mapToLong(Bytes::length).sum())),
            thread);
  }

  /** About how much disk a show takes, whole. */
  public static long diskBytes(Manifest manifest) {
    double bytes = SegmentFile.HEAD_BYTES + Pieces.usualBytes(manifest.byteScale());
    return (long) (bytes * manifest.segments());
  }

  /** From origins and neighbors, since the start. */
  public long fetchedBytes() {
    return fetcher.fetchedBytes.get();
  }

  public long diskLimitBytes() {
    return disk.limitBytes();
  }

  private static byte[] cut(List<Bytes> pieces, int skip, int length) {
    ByteBuffer out = ByteBuffer.allocate(length);
    int from = skip;
    for (Bytes piece : pieces) {
      out.put(piece.slice(from, Math.min(piece.length() - from, out.remaining())).buffer());
      from = 0;
    }
    return out.array();
  }

  private CompletableFuture<CachedSegment> neighborsSegment(Digest id, int segment) {
    return onThread(() -> segment(id, segment, Need.NEIGHBOR));
  }

  private CompletableFuture<CachedSegment> segment(Digest id, int segment, Need need) {
    return open(id, need)
        .thenCompose(
            show ->
                show.has(segment)
                    ? loader.segment(show, segment, need)
                    : failedFuture(Refusal.missing("the show has no segment " + segment)));
  }

  private CompletableFuture<CachedShow> open(Digest id, Need need) {
    CachedShow known = shows.get(id);
    return known != null
        ? completedFuture(known)
        : loader
            .catalog(id, need)
            .thenApply(
                catalog ->
                    shows.computeIfAbsent(id, _ -> new CachedShow(id, catalog, memory, demand)));
  }

  private <T> CompletableFuture<T> onThread(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.supplyAsync(task, thread).thenCompose(Function.identity());
  }

  @Override
  public void close() {
    thread.close();
    verifiers.shutdownNow();
    disk.close();
  }
}
