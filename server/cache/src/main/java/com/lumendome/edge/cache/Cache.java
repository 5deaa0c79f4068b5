package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.CacheMachine;
import com.lumendome.edge.cache.machine.SiteCache;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.placement.OwnPart;
import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.BaseSupply;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.edge.cache.machine.port.MirrorState;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.host.ThreadPriority;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.pacing.Urgency;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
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
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A site's cache: a {@link CacheMachine} with its threads, memory and files. It is a {@link
 * TileSource} for the site's thread, and gives futures to other sites and the operator, which fail
 * with a {@link Refusal}.
 */
public final class Cache implements TileSource, SiteCache, AutoCloseable {
  /** Enough for the writes that are queued, unless a disk hangs. */
  private static final long CLOSE_WAIT_US = 2_000_000;

  private final CacheThread thread = new CacheThread();
  private final FetchThreads fetchThreads;
  private final SourceClient sources;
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
    fetchThreads = new FetchThreads(limits.linkBytesPerSecond());
    sources = new SourceClient(fetchThreads, thread, thread::gather);
    disks =
        folders.stream().map(it -> new DiskThreads(new CacheFolder(it), thread::gather)).toList();
    OffHeapSlabs slabs = new OffHeapSlabs(task -> afterReaders.execute(() -> thread.execute(task)));
    machine =
        new CacheMachine(
            limits,
            new CachePorts(sources, List.copyOf(disks), slabs, thread::gather, health, meters),
            MachineLoop.nowUs());
    thread.start(machine);
  }

  /** A source whose sockets lie on these threads has its bytes hashed where they arrive. */
  public EventLoopGroup fetchThreads() {
    return fetchThreads.group;
  }

  /** See {@link CacheMachine#isShortOfCpu}. */
  public boolean isShortOfCpu() {
    return machine.isShortOfCpu();
  }

  /** For the cache's own thread, which every fetch and every read passes. */
  public void setNice(int nice) {
    thread.execute(() -> ThreadPriority.set(nice));
  }

  /** Sets where to fetch from, by node id. It may be called again when the cluster changes. */
  public void useOrigins(Map<String, Source> origins) {
    thread.execute(
        () -> {
          sources.add(origins);
          machine.useOrigins(origins.keySet());
        });
  }

  /** See {@link CacheMachine#useSites}. {@code ways} has a source for each of the others. */
  public void useSites(FeedingFleet fleet, Map<String, Source> ways) {
    thread.execute(
        () -> {
          sources.add(ways);
          machine.useSites(fleet);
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

  @Override
  public void useSharesOnDisk(ToDoubleBiFunction<String, Digest> shareOnDisk) {
    thread.execute(() -> machine.useSharesOnDisk(shareOnDisk));
  }

  @Override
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

  @Override
  public long fetchesLateUs() {
    return machine.fetchesLateUs();
  }

  @Override
  public PeerShare peerShare() {
    return machine.peerShare();
  }

  /** For the operator. */
  public CompletableFuture<Catalog> catalog(Digest id) {
    return ask(waiter -> machine.catalog(id, waiter));
  }

  /** Answers another site. */
  public void serve(PeerRequest request, Urgency urgency, PeerReply reply) {
    thread.execute(() -> machine.serve(request, urgency, reply));
  }

  /** Since the start. */
  public long sentToSitesBytes() {
    return machine.sentToSitesBytes();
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

  /** See {@link CacheMachine#keepOffDisk}. It is asked on the cache's thread. */
  public void keepOffDisk(Predicate<Digest> unpublished) {
    thread.execute(() -> machine.keepOffDisk(unpublished));
  }

  @Override
  public Map<Digest, Double> sharpShares() {
    return machine.sharpShares();
  }

  @Override
  public Map<Digest, Double> keptBaseShares() {
    return machine.keptBaseShares();
  }

  /** Completes once the disks have been asked what is left of these shows. */
  public CompletableFuture<Boolean> recheckDisks(Collection<Digest> shows) {
    return ask(waiter -> machine.recheckDisk(shows, () -> waiter.done().accept(true)));
  }

  /** See {@link CacheMachine#worthOnDiskMs}. */
  public CompletableFuture<Double> worthOnDiskMs(Digest show) {
    return ask(waiter -> waiter.done().accept(machine.worthOnDiskMs(show)));
  }

  public void place(PlacementJob job) {
    thread.execute(() -> machine.place(job));
  }

  /** See {@link CacheMachine#useCatalogue}. */
  public void useCatalogue(List<ListedShow> catalogue) {
    thread.execute(() -> machine.useCatalogue(catalogue));
  }

  public MirrorState mirrorState() {
    return machine.mirrorState();
  }

  /** See {@link CacheMachine#lacksRoomToMirror}. */
  public CompletableFuture<Boolean> lacksRoomToMirror(Digest show) {
    return ask(waiter -> waiter.done().accept(machine.lacksRoomToMirror(show)));
  }

  /** See {@link CacheMachine#mirroredShare}. */
  public CompletableFuture<Double> mirroredShare(Digest show, int segments) {
    return ask(waiter -> waiter.done().accept(machine.mirroredShare(show, segments)));
  }

  /** See {@link CacheMachine#takeWatchedSeconds}. */
  public CompletableFuture<Map<Digest, Long>> takeWatchedSeconds() {
    return ask(waiter -> waiter.done().accept(machine.takeWatchedSeconds()));
  }

  /** See {@link CacheMachine#pin}. */
  public void pin(List<Pin> highestFirst) {
    thread.execute(() -> machine.pin(highestFirst));
  }

  public CompletableFuture<OwnPart> ownPart(Manifest show) {
    return ask(waiter -> waiter.done().accept(machine.ownPart(show.id(), show.segments())));
  }

  /** About how much disk so many whole segments of a show take. */
  public static long diskBytes(Manifest manifest, int segments) {
    double bytes = SegmentExtents.OVERHEAD_BYTES + manifest.bitrates().segmentBytes();
    return (long) (bytes * segments);
  }

  /** From all remote sources, since the start. */
  public BaseSupply baseSupply(Digest id, int segment) {
    return machine.baseSupply(id, segment);
  }

  public long fetchedBytes() {
    return machine.fetchedBytes();
  }

  /** What the disks' file systems have free, whatever the limit. It waits for a disk that hangs. */
  public CompletableFuture<Long> freeDiskBytes() {
    return disks.stream()
        .map(DiskThreads::freeBytes)
        .reduce(
            CompletableFuture.completedFuture(0L), (sum, more) -> sum.thenCombine(more, Long::sum));
  }

  public long diskLimitBytes() {
    return diskLimitBytes;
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
    fetchThreads.close();
    disks.forEach(DiskThreads::stop);
    long untilUs = MachineLoop.nowUs() + CLOSE_WAIT_US;
    disks.forEach(disk -> disk.awaitWrites(untilUs));
  }
}
