package com.lumendome.edge.cache.machine;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.disk.Pin;
import com.lumendome.edge.cache.machine.fetch.Fetcher;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.memory.Memory;
import com.lumendome.edge.cache.machine.peers.PeerDesk;
import com.lumendome.edge.cache.machine.peers.PeerOutbox;
import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.placement.OwnPart;
import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.edge.cache.machine.placement.Placer;
import com.lumendome.edge.cache.machine.port.BaseSupply;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.edge.cache.machine.port.MirrorState;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.read.DiskReads;
import com.lumendome.edge.cache.machine.show.BaseMirror;
import com.lumendome.edge.cache.machine.show.CachedShow;
import com.lumendome.edge.cache.machine.show.MissRelay;
import com.lumendome.edge.cache.machine.show.SegmentWarming;
import com.lumendome.edge.cache.machine.show.ShowLoader;
import com.lumendome.edge.cache.machine.show.ShowTable;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.Urgency;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A site's cache. The site's thread may use it as a {@link TileSource}. Everything else, the ports'
 * replies too, comes on one thread through {@link #run} or {@link #tick}, and never from within a
 * call to a port.
 */
public final class CacheMachine implements TileSource, SiteCache {

  private record Wish(Digest show, int segment) {}

  private static final int NO_SEGMENT = -1;
  private static final double NEARLY_ALL = 0.99;

  private final Consumer<Runnable> inbox;
  private final CacheTime time;
  private final Remotes remotes;
  private final DiskTier disk;
  private final Fetcher fetcher;
  private final Memory memory;
  private final DiskReads reads;
  private final double linkBytesPerSecond;
  private final ShowTable shows;
  private final BaseMirror mirror;
  private final PeerOutbox outbox;
  private final PeerDesk peers;
  private final Placer placer;
  private final ShowLoader.Tools tools;
  private List<Pin> pins = List.of();
  private DoubleSupplier shareBytesPerSecond = () -> 0;

  // What the site has asked for lately of shows that are not open. A race only repeats a wish.
  private final Set<Wish> wishes = Collections.synchronizedSet(new HashSet<>());
  private volatile long wishesSinceMs;

  public CacheMachine(CacheLimits limits, CachePorts ports, long nowUs) {
    inbox = ports.inbox();
    time = new CacheTime(nowUs);
    remotes = new Remotes(ports, time);
    disk =
        new DiskTier(
            limits,
            ports.disks(),
            new DiskTier.Tools(time, inbox, ports.health(), ports.meters()),
            () -> remotes.roundTripMs() + remotes.readMs());
    fetcher = new Fetcher(limits, ports, remotes, disk, time);
    linkBytesPerSecond = limits.linkBytesPerSecond();
    memory = new Memory(limits, ports.slabs(), time, ports.meters());
    reads = new DiskReads(limits, ports.slabs(), ports.meters());
    tools =
        new ShowLoader.Tools(
            new MissRelay.Misses(ports.meters()),
            ports,
            time,
            remotes,
            fetcher,
            memory,
            disk,
            reads,
            () -> shareBytesPerSecond.getAsDouble());
    shows = new ShowTable(tools);
    outbox = new PeerOutbox(limits, time, inbox);
    peers = new PeerDesk(shows, tools, outbox);
    mirror = new BaseMirror(shows, tools);
    placer = new Placer(limits, shows, tools, mirror);
  }

  /** Runs a reply, a task from the inbox, or a call of a method of this class. */
  public void run(long nowUs, Runnable event) {
    time.set(nowUs);
    event.run();
  }

  /** Call it about every 25 ms. */
  public void tick(long nowUs) {
    time.set(nowUs);
    time.tick();
    long baseBytesPerSecond =
        shows.loaders().stream().mapToLong(ShowLoader::baseBytesPerSecond).sum();
    memory.follow(linkBytesPerSecond / shareBytesPerSecond.getAsDouble(), baseBytesPerSecond);
    memory.tick();
    reads.tick();
    remotes.tick();
    disk.setOnlySource(remotes.isCutOff());
    disk.setShortOfCpu(fetcher.load.isShortOfCpu());
    disk.tick();
    fetcher.tick(baseBytesPerSecond);
    mirror.tick();
    peers.tick();
    placer.tick();
  }

  /** Sets where to fetch from. It may be called again when the cluster changes. */
  public void useOrigins(Collection<String> origins) {
    remotes.useOrigins(origins);
  }

  /** The same for the edges that feed each other. */
  public void useSites(FeedingFleet fleet) {
    remotes.useSites(fleet);
    pin(pins);
    outbox.useFillLink(
        fleet.hasFillLink() ? SendQueue.usableBytesPerSecond(fleet.self().mbps()) : 0);
  }

  @Override
  public void useSharesOnDisk(ToDoubleBiFunction<String, Digest> shareOnDisk) {
    remotes.owners.useSharesOnDisk(shareOnDisk);
  }

  /** The edges that keep a segment's sharp tiles for the fleet. */
  public List<String> keepingEdges(Digest show, int segment) {
    return remotes.owners.keepingEdges(show, segment);
  }

  /**
   * Sets the stores, which are tried before the origins.
   *
   * @param site any number that differs from site to site, which spreads a showing over the stores
   */
  public void useStores(Collection<String> stores, int site) {
    remotes.useStores(stores, site);
  }

  @Override
  public void useShare(DoubleSupplier bytesPerSecond) {
    shareBytesPerSecond = bytesPerSecond;
  }

  @Override
  public @Nullable Show show(Digest id) {
    CachedShow show = shows.find(id);
    if (show == null) {
      wish(new Wish(id, NO_SEGMENT));
    }
    return show;
  }

  @Override
  public void prepare(Digest id, int segment) {
    wish(new Wish(id, segment));
  }

  @Override
  public boolean unknown(Digest id) {
    return shows.isUnknown(id);
  }

  @Override
  public boolean lacksSource(Digest id) {
    return fetcher.supply.lacks(id);
  }

  @Override
  public boolean isCrowded() {
    return fetcher.isBacklogged();
  }

  @Override
  public double sharpBytesPerSecond(double sendingBytesPerSecond) {
    return Math.min(
        reads.sharpBytesPerSecond(sendingBytesPerSecond),
        fetcher.supply.sharpBytesPerSecond(sendingBytesPerSecond));
  }

  @Override
  public long fetchesLateUs() {
    return fetcher.load.lateUs();
  }

  /** Whether what is fetched waits for this site's own CPU. Any thread may ask. */
  public boolean isShortOfCpu() {
    return fetcher.load.isShortOfCpu();
  }

  @Override
  public PeerShare peerShare() {
    return outbox;
  }

  /** Any thread may ask. It fetches nothing. */
  public BaseSupply baseSupply(Digest id, int segment) {
    CachedShow show = shows.find(id);
    if (show != null && segment >= show.segments.length()) {
      return new BaseSupply(BaseSupply.Wait.NOTHING, 0, true);
    }
    CachedSegment cached = show == null ? null : show.segments.get(segment);
    double bytes = show == null ? 0 : show.catalog().manifest().bitrates().meanBaseBytes();
    if (cached != null
        && (cached.has(Pieces.BASE) || (cached.isReadable(Pieces.BASE) && !cached.baseWasLate))) {
      return new BaseSupply(BaseSupply.Wait.NOTHING, bytes, false);
    }
    // Without its index in memory, only the cache's thread could tell where this one segment is.
    boolean onDisk =
        cached != null
            ? cached.isOnDisk(Pieces.BASE)
            : heldShares().getOrDefault(id, 0.0) >= NEARLY_ALL || disk.isOnFailingDisk(id);
    return new BaseSupply(onDisk ? BaseSupply.Wait.DISK : BaseSupply.Wait.SOURCES, bytes, false);
  }

  /** For the operator. */
  public void catalog(Digest id, Waiter<Catalog> waiter) {
    shows.loader(id).open(Need.NOW, waiter.after(show -> waiter.done().accept(show.catalog())));
  }

  /** Answers another site. */
  public void serve(PeerRequest request, Urgency urgency, PeerReply reply) {
    peers.serve(request, urgency, reply);
  }

  /** To other sites, since the start. Any thread may ask. */
  public long sentToSitesBytes() {
    return peers.sentBytes();
  }

  /** Puts one whole segment on disk, and tells its size. */
  public void warm(Digest id, int segment, Waiter<Long> waiter) {
    ShowLoader loader = shows.loader(id);
    loader.open(
        Need.SOME_TIME,
        waiter.after(_ -> SegmentWarming.start(loader, segment, true, tools, waiter)));
  }

  public void place(PlacementJob job) {
    placer.start(job);
  }

  /** Sets what is placed with spare capacity: the shows on sale, the most watched first. */
  public void useCatalogue(List<ListedShow> catalogue) {
    mirror.useCatalogue(catalogue);
    placer.useCatalogue(catalogue);
  }

  /** Any thread may ask. */
  public MirrorState mirrorState() {
    return mirror.state();
  }

  /** See {@link BaseMirror#lacksRoomFor}. */
  public boolean lacksRoomToMirror(Digest show) {
    return mirror.lacksRoomFor(show);
  }

  /** See {@link BaseMirror#sitesShareOf}. */
  public double mirroredShare(Digest show, int segments) {
    return mirror.sitesShareOf(show, segments);
  }

  /** The seconds that this site's viewers have watched of each show since the last call. */
  public Map<Digest, Long> takeWatchedSeconds() {
    return shows.takeWatchedSeconds();
  }

  /** How much each show takes on disk. */
  public Map<Digest, Long> showBytesOnDisk() {
    return disk.showBytes();
  }

  /** See {@link DiskTier#worthMs}. */
  public double worthOnDiskMs(Digest show) {
    return disk.worthMs(show);
  }

  /** See {@link DiskTier#heldShares}. */
  public Map<Digest, Double> heldShares() {
    return disk.heldShares();
  }

  @Override
  public Map<Digest, Double> keptBaseShares() {
    Map<Digest, Double> kept = new LinkedHashMap<>(heldShares());
    kept.values().removeIf(share -> !remotes.owners.isOwnPartOfSite(share));
    return kept;
  }

  @Override
  public Map<Digest, Double> sharpShares() {
    return disk.sharpShares();
  }

  /** For a site that is about to stop. */
  public void saveDiskIndexes() {
    disk.saveIndexes();
  }

  /** Finds out which of these shows' files are still there. */
  public void recheckDisk(Collection<Digest> ids, Runnable done) {
    disk.recheck(ids, done);
  }

  /** Sets which shows eviction spares. */
  public void pin(List<Pin> highestFirst) {
    pins = highestFirst;
    disk.pin(pins, extent -> keeps(extent.show(), extent.segment(0).segment()));
  }

  public OwnPart ownPart(Digest show, int segments) {
    BitSet own = new BitSet();
    for (int first = 0; first < segments; first += ExtentName.SEGMENTS) {
      own.set(first, Math.min(segments, first + ExtentName.SEGMENTS), keeps(show, first));
    }
    int count = own.cardinality();
    own.and(disk.wholeOf(show));
    return new OwnPart(count, own.cardinality());
  }

  private boolean keeps(Digest show, int segment) {
    return remotes.owners.owns(show, segment, OwnerRank.SITE);
  }

  /** Sets which shows are not to be loaded, though a cache or a neighbor may still have them. */
  public void refuse(Predicate<Digest> unpublished) {
    shows.refuse(unpublished);
  }

  /** Sets which shows' files are deleted wherever they turn up, as on a disk that was away. */
  public void keepOffDisk(Predicate<Digest> unpublished) {
    disk.keepOff(unpublished);
  }

  /** Drops a show from memory and disk. It opens again only if an origin still has it. */
  public void forget(Digest id) {
    shows.forget(id);
    disk.delete(id);
  }

  /** From all remote sources, since the start. Any thread may ask. */
  public long fetchedBytes() {
    return fetcher.fetchedBytes();
  }

  private void wish(Wish wish) {
    if (time.tickedAtMs() - wishesSinceMs >= MissRelay.RETRY_MS) {
      wishesSinceMs = time.tickedAtMs();
      wishes.clear();
    }
    if (!unknown(wish.show()) && wishes.add(wish)) {
      inbox.accept(() -> grant(wish));
    }
  }

  private void grant(Wish wish) {
    ShowLoader loader = shows.loader(wish.show());
    loader.open(Need.NOW, Waiter.nobody());
    if (wish.segment() != NO_SEGMENT) {
      loader.segment(wish.segment(), Need.NOW, Waiter.nobody());
      // A viewer may start at the very end of a segment.
      loader.segment(
          wish.segment() + 1, Need.by(time.nowMs() + 2 * Grid.SEGMENT_MS), Waiter.nobody());
    }
  }
}
