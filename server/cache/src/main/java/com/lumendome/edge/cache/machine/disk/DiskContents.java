package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps one disk's ledger true. It starts from the saved index, which may be old, and then
 * <em>surveys</em> the disk, a show at a time, while the site serves. No tile is believed on its
 * word: a wrong entry costs a failed read or a fetch.
 */
final class DiskContents {
  /** How soon a survey follows when a file is found to be missing. */
  private static final long RESURVEY_MS = 1_000;

  /** For a disk that was mounted late, and files that could not be deleted. */
  private static final long SURVEY_EVERY_MS = 3_600_000;

  /** A disk may be mounted or emptied at any time, and nothing tells of it. */
  private static final long SPOT_CHECK_EVERY_MS = 30_000;

  private static final BitSet NONE = new BitSet(0);

  final DiskLedger ledger;

  /** The shows whose files are deleted when they are found. */
  Predicate<Digest> unwanted = _ -> false;

  /** The pieces of the segments that were read or written lately. The sets never change. */
  private final SequencedMap<SegmentKey, BitSet> seen = new LinkedHashMap<>(16, 0.75f, true);

  // The disk answers in order, so what it says of these was so before their delete.
  private final Map<ExtentName, Integer> deletingExtents = new HashMap<>();
  private final Map<Digest, Integer> deletingShows = new HashMap<>();

  private final DiskPort disk;
  private final CacheTime time;
  private final int mostSeen;
  private long surveyAtMs = Long.MAX_VALUE;
  private long spotCheckAtMs;
  private long listedAtMs;
  private int spotChecks;
  private boolean spotChecking;
  private boolean loaded;
  private boolean surveying;
  private boolean surveyed;

  DiskContents(DiskPort disk, CacheLimits limits, int disks, CacheTime time) {
    this.disk = disk;
    this.time = time;
    mostSeen = DiskTier.MOST_SEGMENTS_IN_USE / disks;
    ledger = new DiskLedger(limits, disks, this::delete);
    spotCheckAtMs = time.nowMs() + SPOT_CHECK_EVERY_MS;
    disk.loadIndex(
        saved -> {
          loaded = true;
          saved.forEach(this::found);
          survey();
        });
  }

  void tick() {
    if (time.nowMs() >= surveyAtMs && !surveying) {
      survey();
    }
    if (time.nowMs() >= spotCheckAtMs && !spotChecking) {
      spotCheck();
    }
  }

  boolean isLoaded() {
    return loaded;
  }

  /** Until then any file may be there. */
  boolean isSurveyed() {
    return surveyed;
  }

  /** Whether it has been silent for so long that what it holds should be fetched again. */
  boolean isLost() {
    return spotChecking && time.nowMs() - listedAtMs > SPOT_CHECK_EVERY_MS;
  }

  boolean hasBase(SegmentKey key) {
    return ledger.isFilled(key, Kind.BASE);
  }

  /** Whether any of the segment's stretch is here. */
  boolean hasStretch(SegmentKey key) {
    return ledger.has(ExtentName.of(key, Kind.BASE)) || ledger.has(ExtentName.of(key, Kind.SHARP));
  }

  /** A fetch's pieces are all here, or none is. */
  boolean isBelievedHere(Wanted wanted) {
    SegmentKey key = SegmentKey.of(wanted);
    return switch (wanted) {
      case Wanted.ShowFiles _ -> ledger.has(ExtentName.ofShow(key.show()));
      case Wanted.Head _ -> hasBase(key);
      case Wanted.Tiles tiles -> piecesOf(key).get(tiles.which().numbers()[0]);
    };
  }

  /** A new set of the pieces that are known to be here. */
  BitSet piecesOf(SegmentKey key) {
    BitSet pieces = new BitSet(Pieces.IN_SEGMENT);
    if (ledger.isFilled(key, Kind.SHARP)) {
      pieces.set(0, Pieces.IN_SEGMENT);
    } else {
      pieces.or(seen.getOrDefault(key, NONE));
    }
    pieces.set(Pieces.BASE, hasBase(key) || (!surveyed && pieces.get(Pieces.BASE)));
    return pieces;
  }

  void saw(SegmentKey key, BitSet pieces) {
    seen.put(key, pieces);
    if (seen.size() > mostSeen) {
      seen.pollFirstEntry();
    }
    if (pieces.nextClearBit(Pieces.BASE + 1) < Pieces.IN_SEGMENT
        && ledger.isFilled(key, Kind.SHARP)) {
      ledger.unfill(key, Kind.SHARP);
    }
  }

  /** Takes the disk's word for an extent that it has just changed. */
  void wrote(Extent extent, double leastRankMs) {
    Extent before = ledger.find(extent.name());
    if (before != null && extent.bytes() < before.bytes()) {
      suspectEmptied(extent.name().show());
    }
    put(extent, leastRankMs);
  }

  /** What could not be read is fetched elsewhere, and then written again. */
  void distrust(Wanted wanted, Answer.Reason reason) {
    SegmentKey key = SegmentKey.of(wanted);
    ExtentName showFiles = ExtentName.ofShow(key.show());
    if (reason == Answer.Reason.MISSING && isBelievedHere(wanted)) {
      suspectEmptied(key.show());
    }
    if (wanted instanceof Wanted.Tiles tiles) {
      BitSet left = piecesOf(key);
      Arrays.stream(tiles.which().numbers()).forEach(left::clear);
      saw(key, left);
    }
    if (!key.isSegment()) {
      ledger.remove(showFiles);
    } else if (!(wanted instanceof Wanted.Tiles tiles && tiles.which().sharp())) {
      ledger.unfill(key, Kind.BASE);
    }
  }

  /** Looks at these shows' files, and no others. */
  void recheck(Iterator<Digest> shows, Runnable done) {
    if (!shows.hasNext()) {
      done.run();
      return;
    }
    Digest show = shows.next();
    if (unwanted.test(show)) {
      delete(show);
    }
    disk.list(
        show,
        there -> {
          listedAtMs = time.nowMs();
          Set<ExtentName> names = there.stream().map(Extent::name).collect(Collectors.toSet());
          int before = ledger.extentsOf(show).size();
          forgetAllBut(show, names);
          if (ledger.extentsOf(show).size() < before && !surveying) {
            surveySoon();
          }
          there.forEach(this::found);
          recheck(shows, done);
        });
  }

  void delete(Digest show) {
    forgetAllBut(show, Set.of());
    disk.delete(show, noteUntilDone(deletingShows, show));
  }

  private void delete(ExtentName name) {
    forgetPieces(name);
    disk.delete(name, noteUntilDone(deletingExtents, name));
  }

  /** The show's own files are written again with its next piece. */
  private void suspectEmptied(Digest show) {
    ledger.remove(ExtentName.ofShow(show));
    surveySoon();
  }

  private void surveySoon() {
    surveyAtMs = Math.min(surveyAtMs, time.nowMs() + RESURVEY_MS);
  }

  private void survey() {
    surveying = true;
    surveyAtMs = time.nowMs() + SURVEY_EVERY_MS;
    disk.listShows(
        there -> {
          Set<Digest> shows = new LinkedHashSet<>(ledger.shows());
          shows.addAll(there);
          recheck(
              shows.iterator(),
              () -> {
                surveying = false;
                surveyed = true;
                ledger.keepLimit(List.of());
              });
        });
  }

  /**
   * Looks at the shows that cannot wait for the next survey: the gone, unwanted and pinned. It also
   * takes one other in turn, since a cleaner may delete files and leave their folders.
   */
  private void spotCheck() {
    spotChecking = true;
    listedAtMs = time.nowMs();
    spotCheckAtMs = time.nowMs() + SPOT_CHECK_EVERY_MS;
    disk.listShows(
        there -> {
          Set<Digest> shows = new LinkedHashSet<>(ledger.shows());
          shows.removeAll(Set.copyOf(there));
          there.stream().filter(unwanted).forEach(shows::add);
          shows.addAll(ledger.pins.shows());
          if (!there.isEmpty()) {
            shows.add(List.copyOf(there).get(Math.floorMod(spotChecks++, there.size())));
          }
          recheck(shows.iterator(), () -> spotChecking = false);
        });
  }

  private void found(Extent extent) {
    put(extent, time.nowMs() + extent.rankMs());
  }

  private void put(Extent extent, double leastRankMs) {
    if (!deletingExtents.containsKey(extent.name())
        && !deletingShows.containsKey(extent.name().show())) {
      ledger.put(extent, leastRankMs);
    } else {
      forgetPieces(extent.name());
    }
  }

  private void forgetAllBut(Digest show, Set<ExtentName> kept) {
    for (Extent extent : List.copyOf(ledger.extentsOf(show))) {
      if (!kept.contains(extent.name())) {
        ledger.remove(extent.name());
        forgetPieces(extent.name());
      }
    }
  }

  private void forgetPieces(ExtentName name) {
    if (name.kind() == Kind.SHARP) {
      for (int slot = 0; slot < ExtentName.SEGMENTS; slot++) {
        seen.remove(name.segment(slot));
      }
    }
  }

  private static <K> Runnable noteUntilDone(Map<K, Integer> counts, K key) {
    counts.merge(key, 1, Integer::sum);
    return () -> counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
  }
}
