package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.CacheMachine;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.node.MachineLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A site's cache: a {@link CacheMachine} with its threads, memory and files. It is a {@link
 * TileSource} for the site's thread, and gives futures to neighbors and the operator, which fail
 * with a {@link Refusal}.
 */
public final class Cache implements TileSource, AutoCloseable {
  /** Enough for the writes that are queued, unless a disk hangs. */
  private static final long CLOSE_WAIT_US = 2_000_000;

  private final CacheThread thread = new CacheThread();
  private final SourceClient sources = new SourceClient(thread);
  private final List<DiskThreads> disks;
  private final CacheMachine machine;
  private final long diskLimitBytes;
  private final int site = ThreadLocalRandom.current().nextInt();

  /**
   * Does not wait for the disk, and needs nothing of it.
   *
   * @param folders one for each disk, which share the limit equally
   * @param afterReaders runs a task once no payload that the site has been given so far is in use
   */
  public Cache(
      List<Path> folders,
      CacheLimits limits,
      Executor afterReaders,
      MeterRegistry meters,
      HealthPort health) {
    diskLimitBytes = limits.diskBytes();
    disks = folders.stream().map(it -> new DiskThreads(new CacheFolder(it), thread)).toList();
    OffHeapSlabs slabs = new OffHeapSlabs(task -> afterReaders.execute(() -> thread.execute(task)));
    machine =
        new CacheMachine(
            limits,
            new CachePorts(sources, List.copyOf(disks), slabs, thread::gather, health, meters),
            MachineLoop.nowUs());
    thread.start(machine);
  }

  /** Sets where to fetch from, by node id. It may be called again when the cluster changes. */
  public void useSources(Map<String, Source> origins, Map<String, Source> neighbors) {
    thread.execute(
        () -> {
          sources.add(origins);
          sources.add(neighbors);
          machine.useSources(origins.keySet(), neighbors.keySet());
        });
  }

  /** The same for stores, which are tried before the origins. No node may have a store's name. */
  public void useStores(Map<String, Source> stores) {
    thread.execute(
        () -> {
          sources.add(stores);
          machine.useStores(stores.keySet(), site);
        });
  }

  /** Sets how to learn one viewer's share of the link, which decides how few make a crowd. */
  public void useShare(DoubleSupplier bytesPerSecond) {
    thread.execute(() -> machine.useShare(bytesPerSecond));
  }

  @Override
  public @Nullable Show show(Digest id) {
    return machine.show(id);
  }

  @Override
  public void prepare(Digest id, int segment) {
    machine.prepare(id, segment);
  }

  @Override
  public boolean unknown(Digest id) {
    return machine.unknown(id);
  }

  @Override
  public boolean lacksSource(Digest id) {
    return machine.lacksSource(id);
  }

  @Override
  public boolean isCrowded() {
    return machine.isCrowded();
  }

  @Override
  public double sharpBytesPerSecond(double sendingBytesPerSecond) {
    return machine.sharpBytesPerSecond(sendingBytesPerSecond);
  }

  /** For a neighbor, or the operator. */
  public CompletableFuture<Catalog> catalog(Digest id) {
    return ask(waiter -> machine.catalog(id, waiter));
  }

  /** For a neighbor. */
  public CompletableFuture<SegmentIndex> index(Digest id, int segment) {
    return ask(waiter -> machine.index(id, segment, waiter));
  }

  /** For a neighbor: bytes {@code from} to {@code until} of a pack, which must hold them. */
  public CompletableFuture<byte[]> pack(Digest id, int segment, int level, int from, int until) {
    return index(id, segment)
        .thenCompose(
            index -> {
              int first = Pieces.holding(index, level, from);
              Pieces which = Pieces.between(first, Pieces.holding(index, level, until - 1));
              int skip = from - Pieces.offset(index, first);
              return this.<List<Payload>>ask(waiter -> machine.pieces(id, segment, which, waiter))
                  .thenApplyAsync(
                      pieces -> cut(pieces, skip, until - from), Thread::startVirtualThread);
            });
  }

  /** Puts one whole segment on disk, and returns its size. */
  public CompletableFuture<Long> warm(Digest id, int segment) {
    return ask(waiter -> machine.warm(id, segment, waiter));
  }

  /**
   * Drops a show from memory and disk, and ends its fetches and its viewings. Any thread may call
   * it, any number of times. The show opens again only if an origin still has it.
   *
   * @return fails if a file of the show is left on the disk
   */
  public CompletableFuture<Void> forget(Digest id) {
    return this.<Digest>ask(
            waiter -> {
              machine.forget(id);
              waiter.done().accept(id);
            })
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    disks.stream()
                        .map(disk -> disk.confirmGone(id))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** Sets which shows are not to be loaded. The cache's thread asks it, so it must not block. */
  public void refuse(Predicate<Digest> unpublished) {
    thread.execute(() -> machine.refuse(unpublished));
  }

  /** The share of each show's base layer that was on disk a second ago. Any thread may ask. */
  public Map<Digest, Double> heldShares() {
    return machine.heldShares();
  }

  /** How much each show takes on disk, after a look at the files of these. */
  public CompletableFuture<Map<Digest, Long>> showBytesOnDisk(Collection<Digest> checked) {
    return ask(
        waiter ->
            machine.recheckDisk(checked, () -> waiter.done().accept(machine.showBytesOnDisk())));
  }

  /** How many segments of a show that has just been warmed are on disk now, with every tile. */
  public CompletableFuture<Integer> wholeSegmentsOnDisk(Digest id) {
    return ask(
        waiter ->
            machine.recheckDisk(
                List.of(id), () -> waiter.done().accept(machine.wholeSegmentsOnDisk(id))));
  }

  /** See {@link CacheMachine#reserveDisk}. */
  public void reserveDisk(long bytes) {
    thread.execute(() -> machine.reserveDisk(bytes));
  }

  /** About how much disk a show takes, whole. */
  public static long diskBytes(Manifest manifest) {
    double bytes = SegmentExtents.OVERHEAD_BYTES + manifest.bitrates().segmentBytes();
    return (long) (bytes * manifest.segments());
  }

  /** The most that indexes have taken of the heap. */
  public long mostIndexBytes() {
    return machine.mostIndexBytes();
  }

  /** From all remote sources, since the start. */
  public long fetchedBytes() {
    return machine.fetchedBytes();
  }

  public long diskLimitBytes() {
    return diskLimitBytes;
  }

  private static byte[] cut(List<Payload> pieces, int skip, int length) {
    ByteBuffer out = ByteBuffer.allocate(length);
    int from = skip;
    for (Payload piece : pieces) {
      int count = Math.min(piece.length() - from, out.remaining());
      out.put(((Bytes) piece).slice(from, count).buffer());
      from = 0;
    }
    return out.array();
  }

  private <T> CompletableFuture<T> ask(Consumer<Waiter<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    Consumer<Answer.Failed> refuse =
        failed ->
            answer.completeExceptionally(
                failed.reason() == Answer.Reason.MISSING
                    ? Refusal.missing(failed.cause())
                    : Refusal.unavailable(failed.cause()));
    thread.execute(() -> question.accept(new Waiter<>(answer::complete, refuse)));
    return answer;
  }

  @Override
  public void close() {
    thread.execute(machine::saveDiskIndexes);
    thread.close();
    sources.close();
    disks.forEach(DiskThreads::stop);
    long untilUs = MachineLoop.nowUs() + CLOSE_WAIT_US;
    disks.forEach(disk -> disk.awaitWrites(untilUs));
  }
}
