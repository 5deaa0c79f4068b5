package com.lumendome.edge.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.edge.cache.CachedSegment.Batch;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Brings things into memory, once however many ask, and checks each against the one above it: show
 * id, manifest, catalog, index, tile. The cache's thread only, and its futures end there.
 */
final class Loader {
  /**
   * A segment's tiles share a fetch until it has this size, which a working source sends well in
   * time.
   */
  private static final int BATCH_BYTES = 512 * 1024;

  /** Their ranges must fit in a URL. */
  private static final int MAX_BATCH_PIECES = 128;

  private final Map<Part, Fetch<Manifest>> manifests = new HashMap<>();
  private final Map<Part, Fetch<Catalog>> catalogs = new HashMap<>();
  private final Map<Part, Fetch<CachedSegment>> indexes = new HashMap<>();
  private final CacheThread thread;
  private final Fetcher fetcher;
  private final Memory memory;
  private final Disk disk;

  Loader(CacheThread thread, Fetcher fetcher, Memory memory, Disk disk) {
    this.thread = thread;
    this.fetcher = fetcher;
    this.memory = memory;
    this.disk = disk;
  }

  CompletableFuture<Catalog> catalog(Digest show, Need need) {
    return showFile(manifests, show, Part.MANIFEST, need, b -> manifest(show, b), Manifest::encode)
        .thenCompose(
            manifest ->
                showFile(
                    catalogs,
                    show,
                    Part.CATALOG,
                    need,
                    bytes -> Catalog.decode(manifest, ByteBuffer.wrap(bytes)),
                    Catalog::encode));
  }

  CompletableFuture<CachedSegment> segment(CachedShow show, int number, Need need) {
    CachedSegment cached = show.segments.get(number);
    if (cached != null) {
      return completedFuture(cached);
    }
    Part part = Part.whole(show.id, number + "/index");
    return once(
        indexes,
        part,
        need,
        () ->
            new Fetch<>(
                part, false, need, disk.index(show.id, number), b -> segment(show, number, b)),
        fetch -> {
          CachedSegment segment = fetch.result.resultNow();
          memory.add(segment, fetch.need);
          if (!fetch.fromDisk) {
            disk.storeIndex(segment);
          }
        });
  }

  /** Starts to fetch the wanted pieces that are neither in memory nor on their way. */
  void request(CachedSegment segment, Pieces wanted, Need need) {
    List<Integer> onDisk = new ArrayList<>();
    List<Integer> elsewhere = new ArrayList<>();
    for (int piece : wanted.numbers()) {
      if (isComing(segment, piece, need)) {
        continue;
      }
      if (piece == Pieces.BASE) {
        fetch(segment, Pieces.BASE_LAYER, need);
      } else {
        (segment.diskOffsets.get(piece) > 0 ? onDisk : elsewhere).add(piece);
      }
    }
    fetchInBatches(segment, onDisk, need);
    fetchInBatches(segment, elsewhere, need);
  }

  CompletableFuture<List<Bytes>> pieces(CachedSegment segment, Pieces which, Need need) {
    request(segment, which, need);
    List<CompletableFuture<Bytes>> pieces =
        Arrays.stream(which.numbers()).mapToObj(piece -> coming(segment, piece)).toList();
    return CompletableFuture.allOf(pieces.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> pieces.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Sees to it that the base layer can be had with no other node. */
  CompletableFuture<?> secureBase(CachedSegment segment) {
    return segment.diskOffsets.get(Pieces.BASE) != 0 || segment.has(Pieces.BASE)
        ? completedFuture(segment)
        : pieces(segment, Pieces.BASE_LAYER, Need.AHEAD);
  }

  private static Manifest manifest(Digest show, byte[] bytes) {
    if (!Digest.of(bytes).equals(show)) {
      throw new BadInputException("the manifest is not that of this show");
    }
    return Manifest.decode(ByteBuffer.wrap(bytes));
  }

  private CachedSegment segment(CachedShow show, int number, byte[] bytes) {
    SegmentIndex index = SegmentIndex.decode(ByteBuffer.wrap(bytes));
    if (!index.digest().equals(show.catalog().indexDigest(number))) {
      throw new BadInputException("the index does not match its catalog");
    }
    return new CachedSegment(show, number, index, disk.offsets(show.id, number));
  }

  private <T> CompletableFuture<T> showFile(
      Map<Part, Fetch<T>> running,
      Digest show,
      String file,
      Need need,
      Function<byte[], T> verify,
      Function<T, byte[]> encode) {
    Part part = Part.whole(show, file);
    return once(
        running,
        part,
        need,
        () -> new Fetch<>(part, false, need, disk.showFile(part), verify),
        fetch -> {
          if (!fetch.fromDisk) {
            disk.storeShowFile(part, encode.apply(fetch.result.resultNow()));
          }
        });
  }

  private <T> CompletableFuture<T> once(
      Map<Part, Fetch<T>> running,
      Part part,
      Need need,
      Supplier<Fetch<T>> create,
      Consumer<Fetch<T>> keep) {
    Fetch<T> known = running.get(part);
    if (known != null) {
      fetcher.join(known, need);
      return known.settled();
    }
    Fetch<T> fetch = create.get();
    running.put(part, fetch);
    fetch.settleWith(
        succeeded -> {
          running.remove(part);
          if (succeeded) {
            keep.accept(fetch);
          }
        });
    fetcher.submit(fetch);
    return fetch.settled();
  }

  private boolean isComing(CachedSegment segment, int piece, Need need) {
    if (segment.has(piece)) {
      segment.lowerFlags(piece);
      return true;
    }
    Batch batch = segment.running.get(piece);
    if (batch != null) {
      fetcher.join(batch.fetch(), need);
    }
    return batch != null;
  }

  private CompletableFuture<Bytes> coming(CachedSegment segment, int piece) {
    Batch batch = segment.running.get(piece);
    if (batch == null) {
      return completedFuture(memory.copy(segment, piece));
    }
    int position = Arrays.binarySearch(batch.pieces().numbers(), piece);
    return batch.fetch().settled().thenApply(all -> all.get(position));
  }

  private void fetchInBatches(CachedSegment segment, List<Integer> pieces, Need need) {
    for (int from = 0, until = 0; from < pieces.size(); from = until) {
      int bytes = 0;
      while (until < pieces.size() && until - from < MAX_BATCH_PIECES && bytes < BATCH_BYTES) {
        bytes += Pieces.size(segment.index, pieces.get(until++));
      }
      int[] batch = pieces.subList(from, until).stream().mapToInt(Integer::intValue).toArray();
      fetch(segment, new Pieces(batch), need);
    }
  }

  private void fetch(CachedSegment segment, Pieces which, Need need) {
    SegmentIndex index = segment.index;
    Part part = new Part(segment.show.id, Integer.toString(segment.number), which.ranges(index));
    Source onDisk = disk.pieces(segment, which);
    Batch batch =
        new Batch(
            which, new Fetch<>(part, which.sharp(), need, onDisk, b -> which.verify(index, b)));
    for (int piece : which.numbers()) {
      segment.running.put(piece, batch);
    }
    batch.fetch().settleWith(succeeded -> ended(segment, batch, succeeded));
    fetcher.submit(batch.fetch());
  }

  private void ended(CachedSegment segment, Batch batch, boolean succeeded) {
    Runnable forget =
        () -> {
          for (int piece : batch.pieces().numbers()) {
            segment.running.remove(piece);
            segment.lowerFlags(piece);
          }
        };
    if (!succeeded) {
      thread.after(Demand.RETRY_MS, forget);
      return;
    }
    List<Bytes> pieces = batch.fetch().result.resultNow();
    memory.add(segment, batch.pieces(), pieces);
    forget.run();
    if (!batch.fetch().fromDisk) {
      disk.offer(segment, batch.pieces(), pieces);
    }
  }
}
