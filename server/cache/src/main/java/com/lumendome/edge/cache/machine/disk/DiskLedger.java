package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.StoredFile;
import com.lumendome.media.Digest;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Knows the cache's files, and keeps them within their limit by deleting the least lately used.
 * Files that hold only a base layer are spared while they take no more than their share.
 */
public final class DiskLedger {
  /** Of the default disk, enough for eight shows of two hours. */
  public static final double BASE_SHARE = 0.5;

  private static final int BLOCK_BYTES = 4_096;

  private final LinkedHashMap<SegmentKey, StoredFile> files = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Digest, BitSet> bases = new HashMap<>();
  private final Map<Digest, Long> showBytes = new HashMap<>();
  private final DiskPort disk;
  private final long limitBytes;

  /** The meters' thread reads it. */
  private final AtomicLong bytes = new AtomicLong();

  private long baseOnlyBytes;
  private long reservedBytes;
  private boolean listed;

  DiskLedger(DiskPort disk, long limitBytes, MeterRegistry meters) {
    this.disk = disk;
    this.limitBytes = limitBytes;
    meters.gauge("lumen.cache.disk.bytes", bytes);
    disk.list(this::takeOver);
  }

  /** Until then any file may be there. */
  boolean isListed() {
    return listed;
  }

  /** Asking counts as using it, and its show's own files, which must outstay its segments. */
  @Nullable StoredFile use(SegmentKey name) {
    StoredFile file = files.get(name);
    files.get(SegmentKey.ofShow(name.show()));
    return file;
  }

  /** The segments whose base layer is there, as far as is known. The caller must not change it. */
  BitSet basesOf(Digest show) {
    return bases.getOrDefault(show, new BitSet(0));
  }

  /** Of each show that has any there. */
  Map<Digest, Long> showBytes() {
    return Map.copyOf(showBytes);
  }

  /** How many of the show's segments are known to have every piece. */
  int wholeSegments(Digest show) {
    return (int)
        files.values().stream()
            .filter(file -> file.name().show().equals(show))
            .filter(
                file -> file.pieces() != null && file.pieces().cardinality() == Pieces.IN_SEGMENT)
            .count();
  }

  /** Lists the disk again, and forgets the files that somebody else has deleted. */
  void recheck(Runnable done) {
    disk.list(
        found -> {
          Set<SegmentKey> there = found.stream().map(StoredFile::name).collect(Collectors.toSet());
          files.keySet().stream()
              .filter(name -> !there.contains(name))
              .toList()
              .forEach(this::remove);
          done.run();
        });
  }

  /**
   * Base layers are spared only as far as they leave so much to the shows that are being warmed.
   */
  void reserve(long byteCount) {
    // Shows are judged by their mean rates, and files take whole blocks.
    reservedBytes = byteCount + byteCount / 4;
  }

  /** Counts a file as it is now, and makes room for it. */
  void put(StoredFile file) {
    count(files.put(file.name(), file), -1);
    count(file, 1);
    use(file.name());
    shrinkTo(limitBytes);
  }

  /** The file has gone. */
  void remove(SegmentKey name) {
    count(files.remove(name), -1);
  }

  void delete(Digest show) {
    files.keySet().stream().filter(name -> name.show().equals(show)).toList().forEach(this::remove);
    disk.delete(show);
  }

  /** The disk has less room than the limit says, so the old must make way for the new. */
  void giveUp(long byteCount) {
    shrinkTo(Math.max(0, bytes.get() - byteCount));
  }

  private void takeOver(List<StoredFile> found) {
    listed = true;
    for (StoredFile file : found.reversed()) {
      if (!files.containsKey(file.name())) {
        files.putFirst(file.name(), file);
        count(file, 1);
      }
    }
    found.forEach(file -> files.get(SegmentKey.ofShow(file.name().show())));
    shrinkTo(limitBytes);
  }

  private void shrinkTo(long mostBytes) {
    for (int spared = 0; bytes.get() > mostBytes; ) {
      StoredFile oldest = files.firstEntry().getValue();
      if (isBaseOnly(oldest)
          && baseOnlyBytes <= Math.min(mostBytes * BASE_SHARE, (double) (mostBytes - reservedBytes))
          && spared++ < files.size()) {
        use(oldest.name());
      } else {
        remove(oldest.name());
        disk.delete(oldest.name());
      }
    }
  }

  /** {@code sign} is 1 for a file that has come, and -1 for one that has gone. */
  private void count(@Nullable StoredFile file, int sign) {
    if (file == null) {
      return;
    }
    long blockBytes = sign * Math.ceilDiv(file.bytes(), BLOCK_BYTES) * BLOCK_BYTES;
    bytes.addAndGet(blockBytes);
    showBytes.merge(file.name().show(), blockBytes, Long::sum);
    showBytes.remove(file.name().show(), 0L);
    baseOnlyBytes += isBaseOnly(file) ? blockBytes : 0;
    if (file.name().isSegment()) {
      BitSet held = bases.computeIfAbsent(file.name().show(), _ -> new BitSet());
      held.set(
          file.name().segment(),
          sign > 0 && (file.pieces() == null || file.pieces().get(Pieces.BASE)));
      if (held.isEmpty()) {
        bases.remove(file.name().show());
      }
    }
  }

  private static boolean isBaseOnly(StoredFile file) {
    return file.pieces() != null && file.pieces().length() == 1;
  }
}
