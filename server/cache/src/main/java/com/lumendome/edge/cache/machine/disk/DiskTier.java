package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.disk.DiskWriter.Purpose;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * The cache's second tier, over one disk or several. Play never depends on it: a slow, hung, full
 * or broken disk only sends more fetches to the other sources, and its writes to the other disks.
 */
public final class DiskTier {
  /** A read that takes longer than this and a round trip could have come from an origin. */
  public static final long PATIENCE_MS = 100;

  /**
   * For each disk. Sharp tiles may fill half, so that the base layer is the last to be left out.
   */
  static final long MAX_QUEUED_WRITE_BYTES = 64 << 20;

  /**
   * The same for all disks together: a quarter of the least heap that an edge has beyond indexes.
   */
  private static final long MAX_ALL_QUEUED_BYTES = 128 << 20;

  /** A disk that has not listed its files by then is taken to hold what it did. */
  private static final long RECHECK_PATIENCE_MS = 3_000;

  /** Bounds the heap. It is both layers of 1,160 two-hour shows, or 150 TB if they are whole. */
  public static final int MOST_EXTENTS = 1 << 19;

  /** More than a site's viewers have within their read-ahead. */
  static final int MOST_SEGMENTS_IN_USE = 1 << 16;

  /**
   * Sharp tiles may take half of the disk at once, and then the whole of it in this time. Any
   * faster, they would be gone before they are wanted again, and only wear the disk.
   */
  private static final double TURNOVER_S = 300;

  /**
   * The most that viewers' fetches write to each disk. A cold site that wrote all of 10 Gbps would
   * spend a core on it, and wear a disk out in months.
   */
  static final double OFFERED_BYTES_PER_SECOND = 128e6;

  /** Of that, what may come at once. All but the base layer in play must leave half of it. */
  private static final double OFFERED_BURST_S = 4;

  private static final long SUM_UP_EVERY_MS = 1_000;

  /** What every disk is run with. {@code inbox} takes a task to the cache's thread. */
  public record Tools(
      CacheTime time, Consumer<Runnable> inbox, HealthPort health, MeterRegistry meters) {}

  private record Disk(DiskContents contents, DiskReader reader, DiskWriter writer) {
    DiskLedger ledger() {
      return contents.ledger;
    }

    boolean isWell() {
      return !reader.isFailing() && !writer.isFailing() && !contents.isLost();
    }

    /** Whether so many bytes more could be pinned here. */
    boolean hasUnpinnedRoom(double bytes) {
      return ledger().pins.bytes() == 0
          || ledger().unpinnedBytes(DiskLedger.PINNED_SHARE) > writer.queuedBytes() + bytes;
    }

    boolean hasWhole(SegmentKey key) {
      return ledger().isFilled(key, Kind.BASE) && ledger().isFilled(key, Kind.SHARP);
    }

    boolean pins(SegmentKey key) {
      return ledger().pins.covers(ExtentName.of(key, Kind.BASE));
    }

    /** Whether pins that will not give way have taken all its room. */
    boolean isClosedTo(SegmentKey key) {
      return ledger().unpinnedBytes(1) <= 0
          && !hasWhole(key)
          && !ledger().canEvict(ledger().pins.displacedBy(key.show()));
    }

    int writeMerit(SegmentKey key) {
      int room = hasUnpinnedRoom(0) ? 4 : isClosedTo(key) ? 0 : 2;
      return (isWell() ? 8 : 0) + room + (has(key) ? 1 : 0);
    }

    /** A disk that fails is still better than one that has nothing. */
    int readMerit(SegmentKey key) {
      if (!has(key)) {
        return isWell() ? 1 : 0;
      }
      if (reader.isFailing() || contents.isLost()) {
        return 2;
      }
      if (!key.isSegment() || !contents.hasBase(key)) {
        return 3;
      }
      return ledger().isFilled(key, Kind.SHARP) ? 5 : 4;
    }

    boolean has(SegmentKey key) {
      return key.isSegment()
          ? contents.hasStretch(key)
          : ledger().has(ExtentName.ofShow(key.show()));
    }
  }

  private final List<Disk> disks = new ArrayList<>();
  private final AtomicLong allQueuedBytes = new AtomicLong();
  private final LongSupplier fetchMs;
  private final CacheTime time;
  private final boolean used;
  private final TokenBucket sharpBytes;
  private final TokenBucket offeredS;

  // Other threads read these.
  private final AtomicLong bytes = new AtomicLong();
  private volatile Map<Digest, Double> heldShares = Map.of();
  private volatile Map<Digest, Double> sharpShares = Map.of();
  private volatile Set<Digest> onFailingDisks = Set.of();

  private long sumUpAtMs;
  private boolean shortOfCpu;

  /** {@code fetchMs} is how long another source would take. */
  public DiskTier(CacheLimits limits, List<DiskPort> ports, Tools tools, LongSupplier fetchMs) {
    this.fetchMs = fetchMs;
    time = tools.time();
    used = limits.diskBytes() > 0;
    int count = ports.size();
    offeredS = new TokenBucket(1, OFFERED_BURST_S, nowUs());
    for (DiskPort port : ports) {
      String name = count == 1 ? "the disk cache" : "cache disk " + (disks.size() + 1);
      DiskContents contents = new DiskContents(port, limits, count, time);
      DiskWriter writer = new DiskWriter(name, port, contents, allQueuedBytes, tools);
      DiskReader reader = new DiskReader(name, port, contents, tools);
      disks.add(new Disk(contents, reader, writer));
    }
    sharpBytes =
        new TokenBucket(limits.diskBytes() / TURNOVER_S, limits.diskBytes() / 2.0, nowUs());
    tools.meters().gauge("lumen.cache.disk.bytes", bytes);
    tools
        .meters()
        .gauge(
            "lumen.cache.disk.slow",
            disks,
            all -> all.stream().anyMatch(disk -> disk.reader.isSlow()) ? 1 : 0);
  }

  public void tick() {
    long sum = 0;
    for (Disk disk : disks) {
      disk.contents.tick();
      if (used) {
        disk.reader.tick();
        disk.writer.tick();
      }
      if (disk.writer.isHung() && disks.stream().anyMatch(Disk::isWell)) {
        disk.writer.giveUpWrites();
      }

      sum += disk.ledger().bytes();
    }
    bytes.set(sum);
    if (time.nowMs() >= sumUpAtMs) {
      sumUpAtMs = time.nowMs() + SUM_UP_EVERY_MS;
      heldShares = sumUpShares(DiskLedger::basesOf);
      sharpShares = sumUpShares(DiskLedger::sharpSegmentsOf);
      onFailingDisks =
          disks.stream()
              .filter(it -> it.reader.isFailing())
              .flatMap(it -> it.ledger().shows().stream())
              .collect(Collectors.toSet());
    }
  }

  /** While no other source works, a slow disk's tiles are sold as fast as it reads them. */
  public void setOnlySource(boolean only) {
    disks.forEach(disk -> disk.reader.onlySource = only);
  }

  /**
   * Sharp tiles are then not taken: few are read again. Base layers are, since memory needs the
   * relief.
   */
  public void setShortOfCpu(boolean isShort) {
    shortOfCpu = isShort;
  }

  /** Whether a disk is well, and every such disk has written nearly all that it was given. */
  public boolean takesBackfill() {
    List<Disk> well = disks.stream().filter(it -> it.isWell() && !it.reader.isSlow()).toList();
    return used
        && !well.isEmpty()
        && well.stream().allMatch(it -> it.contents.isSurveyed() && fullShare(it) < 0.5);
  }

  /** The segments whose index and base layer are there. */
  public BitSet basesOf(Digest show) {
    BitSet bases = new BitSet();
    for (Disk disk : disks) {
      bases.or(filled(disk, show, Kind.BASE));
    }
    return bases;
  }

  /** What those take, with the show's own files. */
  public long baseBytesOf(Digest show) {
    return disks.stream().mapToLong(it -> it.ledger().baseBytesOf(show)).sum();
  }

  /** The segments that are there with every tile. */
  public BitSet wholeOf(Digest show) {
    BitSet whole = new BitSet();
    for (Disk disk : answering()) {
      BitSet here = filled(disk, show, Kind.SHARP);
      here.and(filled(disk, show, Kind.BASE));
      whole.or(here);
    }
    return whole;
  }

  /** Of each show that has any there. */
  public Map<Digest, Long> showBytes() {
    Map<Digest, Long> sums = new HashMap<>();
    for (Disk disk : answering()) {
      disk.ledger().shows().forEach(it -> sums.merge(it, disk.ledger().bytesOf(it), Long::sum));
    }
    return sums;
  }

  /** The mean worth of a show's sharp tiles in the {@link EvictionOrder}, which is a time. */
  public double worthMs(Digest show) {
    return answering().stream()
        .flatMapToDouble(disk -> disk.ledger().worthsMs(show))
        .average()
        .orElse(Double.NEGATIVE_INFINITY);
  }

  /** The share of each show's base layer that was there a second ago. Any thread may ask. */
  public Map<Digest, Double> heldShares() {
    return heldShares;
  }

  /** The same for the sharp tiles that a viewer could use, which are most of a show's bytes. */
  public Map<Digest, Double> sharpShares() {
    return sharpShares;
  }

  /** As of a second ago. Any thread may ask. */
  public boolean isOnFailingDisk(Digest show) {
    return onFailingDisks.contains(show);
  }

  /** What can be written before anything is evicted. */
  public long freeBytes() {
    return disks.stream().filter(Disk::isWell).mapToLong(it -> it.ledger().freeBytes()).sum();
  }

  /** A folder may be emptied at any time, so an answer to the operator must wait for this. */
  public void recheck(Collection<Digest> shows, Runnable done) {
    List<Disk> well = disks.stream().filter(Disk::isWell).toList();
    Set<Disk> awaited = new LinkedHashSet<>(well.isEmpty() ? disks : well);
    for (Disk disk : List.copyOf(awaited)) {
      Runnable over =
          () -> {
            if (awaited.remove(disk) && awaited.isEmpty()) {
              done.run();
            }
          };
      disk.contents.recheck(shows.iterator(), over);
      time.after(RECHECK_PATIENCE_MS, over);
    }
  }

  /** Sets which shows' files are deleted when they are found. */
  public void keepOff(Predicate<Digest> shows) {
    disks.forEach(disk -> disk.contents.unwanted = shows);
  }

  /** Sets the pins, which cover only the stretches that are this machine's to keep. */
  public void pin(List<Pin> highestFirst, Predicate<ExtentName> isOwn) {
    disks.forEach(disk -> disk.ledger().pin(highestFirst, isOwn));
  }

  /** What pins leave to everything else. */
  public long unpinnedBytes() {
    return disks.stream().mapToLong(it -> Math.max(0, it.ledger().unpinnedBytes(1))).sum();
  }

  /** Of the disk that would be asked. */
  public boolean isSlow(Wanted wanted) {
    return toRead(SegmentKey.of(wanted)).reader.isSlow();
  }

  /** See {@link DiskPort#isQuick}. No other source would then answer sooner. */
  public boolean isQuick(Wanted wanted) {
    return toRead(SegmentKey.of(wanted)).reader.isQuick();
  }

  public boolean hasRoom(Wanted wanted, boolean lastResort) {
    return toRead(SegmentKey.of(wanted)).reader.hasRoom(lastResort);
  }

  public long patienceMs() {
    return PATIENCE_MS + fetchMs.getAsLong();
  }

  /** A fetch's pieces are all on disk, or none is. */
  public boolean mayHold(Wanted wanted) {
    DiskContents contents = toRead(SegmentKey.of(wanted)).contents;
    return contents.isBelievedHere(wanted)
        || (used && !contents.isSurveyed() && !(wanted instanceof Wanted.Tiles));
  }

  /** Which of a segment's pieces are known to be there, with a way to read them. */
  public StoredSegment stored(Digest show, int segment) {
    SegmentKey key = new SegmentKey(show, segment);
    Disk disk = toRead(key);
    return new StoredSegment(key, disk.contents.piecesOf(key), disk.reader);
  }

  /** Whether the base layer can be had from here in good time, as far as is known. */
  public boolean securesBase(Digest show, int segment) {
    SegmentKey key = new SegmentKey(show, segment);
    Disk disk = toRead(key);
    return !disk.reader.isSlow() && disk.contents.hasBase(key);
  }

  /**
   * A head brings its base layer only from a slow disk, or if it is urgent and the disk may be
   * slow.
   */
  public void read(Wanted wanted, boolean urgent, Consumer<Answer> reply) {
    toRead(SegmentKey.of(wanted)).reader.read(wanted, urgent, patienceMs(), reply);
  }

  /** Stores a show's own files, which mends any that are there. */
  public void store(Catalog catalog) {
    Disk disk = toWrite(SegmentKey.ofShow(catalog.manifest().id()));
    if (used && queueShare(disk) < 1) {
      disk.writer.write(catalog);
    }
  }

  /**
   * Stores pieces, unless the disk is behind, turns over too fast, or holds only better ones.
   *
   * @return whether it does, and so whether the waiter will hear of it
   */
  public boolean offer(
      Catalog catalog, Wanted.Tiles where, List<Payload> pieces, Waiter<Long> waiter) {
    if (!used) {
      return false;
    }
    SegmentKey key = SegmentKey.of(where);
    Disk disk = toWrite(key);
    double stretchBytes = catalog.manifest().bitrates().segmentBytes() * ExtentName.SEGMENTS;
    double fullShare = fullShare(disk);
    boolean taken =
        where.which().sharp()
            ? !shortOfCpu
                && fullShare < 0.5
                && admits(disk, key, stretchBytes)
                && sharpBytes.take((double) Pieces.bytes(pieces), nowUs())
            : fullShare < 1;
    if (taken) {
      offeredS.spend(Pieces.bytes(pieces) / OFFERED_BYTES_PER_SECOND / disks.size());
      write(catalog, where, pieces, Purpose.PLAYED, waiter);
    } else {
      disk.writer.skip();
    }
    return taken;
  }

  /**
   * Stores pieces as the last to be evicted, and tells when they are there. The caller bounds how
   * many wait.
   */
  public void complete(
      Catalog catalog, Wanted.Tiles where, List<Payload> pieces, Waiter<Long> waiter) {
    write(catalog, where, pieces, Purpose.WARMED, waiter);
  }

  /** The same, but as the first to be evicted until somebody plays them. */
  public void place(
      Catalog catalog, Wanted.Tiles where, List<Payload> pieces, Waiter<Long> waiter) {
    write(catalog, where, pieces, Purpose.PLACED, waiter);
  }

  /** Makes the sharp tiles of a segment's extent the last to be evicted. */
  public void promote(Digest show, int segment) {
    SegmentKey key = new SegmentKey(show, segment);
    toRead(key).ledger().promote(ExtentName.of(key, Kind.SHARP), time.nowMs());
  }

  /** Counts towards the segment's popularity, whether it is on disk or not. */
  public void played(Digest show, int segment) {
    if (used) {
      SegmentKey key = new SegmentKey(show, segment);
      Disk disk = toRead(key);
      disk.ledger().played(key, time.nowMs());
      disk.writer.saveIndexSoon();
    }
  }

  public void delete(Digest show) {
    for (Disk disk : disks) {
      if (disk.ledger().shows().contains(show)) {
        disk.writer.saveIndexSoon();
      }
      disk.contents.delete(show);
    }
  }

  /** For a site that is about to stop. */
  public void saveIndexes() {
    disks.forEach(disk -> disk.writer.saveIndex());
  }

  private void write(
      Catalog catalog,
      Wanted.Tiles where,
      List<Payload> pieces,
      Purpose purpose,
      Waiter<Long> waiter) {
    if (!used) {
      waiter
          .failed()
          .accept(new Answer.Failed(Answer.Reason.REFUSED, "this site has no disk cache"));
      return;
    }
    Disk disk = toWrite(SegmentKey.of(where));
    if (areQueuesStuck()) {
      waiter.failed().accept(DiskWriter.GIVEN_UP);
      return;
    }
    if (disk.isClosedTo(SegmentKey.of(where))) {
      waiter.failed().accept(DiskWriter.refusal(Answer.Reason.DISK_FULL, "warmed shows fill it"));
      return;
    }
    // Each disk has the show's own files, so that it is of use without the others.
    if (!disk.has(SegmentKey.ofShow(where.show()))) {
      disk.writer.write(catalog);
    }
    disk.writer.write(where, pieces, purpose, waiter);
  }

  private boolean admits(Disk disk, SegmentKey key, double stretchBytes) {
    if (!disk.pins(key)) {
      return disk.ledger().admits(key, stretchBytes);
    }
    // If the rest of the segment went to another disk, these tiles would be pinned twice.
    return disks.size() == 1 || disk.hasUnpinnedRoom(stretchBytes);
  }

  private List<Disk> answering() {
    return disks.stream().filter(it -> !it.contents.isLost()).toList();
  }

  /** How much is taken of a disk's queue, or of what may be offered at once. */
  private double fullShare(Disk disk) {
    offeredS.refill(nowUs());
    return Math.max(queueShare(disk), 1 - offeredS.left() / OFFERED_BURST_S);
  }

  private double queueShare(Disk disk) {
    return disk.writer.isHung()
        ? 1
        : Math.max(
            (double) disk.writer.queuedBytes() / MAX_QUEUED_WRITE_BYTES,
            (double) allQueuedBytes.get() / MAX_ALL_QUEUED_BYTES);
  }

  /** Each disk that hangs keeps the write that it had begun, which may be a whole segment. */
  private boolean areQueuesStuck() {
    return allQueuedBytes.get() >= MAX_ALL_QUEUED_BYTES
        && disks.stream()
                .map(Disk::writer)
                .filter(DiskWriter::isHung)
                .mapToLong(DiskWriter::queuedBytes)
                .sum()
            >= MAX_ALL_QUEUED_BYTES;
  }

  /** A stretch is on two disks only if the first failed for a while, or pins have filled it. */
  private Disk toRead(SegmentKey key) {
    return best(key, disk -> disk.readMerit(key));
  }

  private Disk toWrite(SegmentKey key) {
    Disk holder = toRead(key);
    return holder.isWell() && (holder.hasUnpinnedRoom(0) || holder.hasWhole(key))
        ? holder
        : best(key, it -> it.writeMerit(key));
  }

  /** Among equals, a show's stretches take the disks in turn, which spreads bytes and reads. */
  private Disk best(SegmentKey key, ToIntFunction<Disk> merit) {
    long turn = key.show().word0() + key.segment() / ExtentName.SEGMENTS;
    Disk best = disks.get(Math.floorMod(turn, disks.size()));
    for (int i = 1; i < disks.size(); i++) {
      Disk other = disks.get(Math.floorMod(turn + i, disks.size()));
      best = merit.applyAsInt(other) > merit.applyAsInt(best) ? other : best;
    }
    return best;
  }

  private Map<Digest, Double> sumUpShares(ToIntBiFunction<DiskLedger, Digest> count) {
    Map<Digest, Double> shares = new LinkedHashMap<>();
    for (Disk disk : disks) {
      for (Digest show : disk.ledger().shows()) {
        Extent files = disk.ledger().find(ExtentName.ofShow(show));
        int segments = count.applyAsInt(disk.ledger(), show);
        if (files != null && segments > 0 && !disk.reader.isFailing()) {
          // A catalog is one digest for each segment.
          double share = Math.min(1, (double) segments * Digest.BYTES / files.bytes());
          shares.merge(show, share, (a, b) -> Math.min(1, a + b));
        }
      }
    }
    return Collections.unmodifiableMap(shares);
  }

  private static BitSet filled(Disk disk, Digest show, Kind kind) {
    BitSet segments = new BitSet();
    for (Extent extent : disk.ledger().extentsOf(show)) {
      int first = extent.name().stretch() * ExtentName.SEGMENTS;
      for (int left = extent.name().kind() == kind ? extent.filled() : 0;
          left != 0;
          left &= left - 1) {
        segments.set(first + Integer.numberOfTrailingZeros(left));
      }
    }
    return segments;
  }

  private long nowUs() {
    return time.nowMs() * 1_000;
  }
}
