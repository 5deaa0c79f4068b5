package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the cache's folder on one disk. Every method blocks.
 *
 * <pre>
 * extents.index, SHOW/manifest, SHOW/catalog, SHOW/STRETCH.base, SHOW/STRETCH.sharp
 * </pre>
 */
public record CacheFolder(Path root) {

  ExtentIndexFile index() {
    return new ExtentIndexFile(root.resolve("extents.index"));
  }

  List<Digest> shows() {
    return CachedShowFolder.names(root).stream()
        .filter(name -> name.matches("[0-9a-f]{64}"))
        .map(Digest::parse)
        .toList();
  }

  CachedShowFolder of(Digest show) {
    return new CachedShowFolder(root.resolve(show.toString()), show);
  }

  Answer read(Wanted wanted) throws IOException {
    return switch (wanted) {
      case Wanted.ShowFiles(Digest show) -> of(show).readShowFiles();
      case Wanted.Head _ -> readHead(SegmentKey.of(wanted), true);
      case Wanted.Tiles tiles -> {
        ByteBuffer[] into =
            Arrays.stream(tiles.which().numbers())
                .mapToObj(piece -> ByteBuffer.allocate(Pieces.size(tiles.index(), piece)))
                .toArray(ByteBuffer[]::new);
        read(tiles, into);
        yield new Answer.Tiles(Arrays.stream(into).<Payload>map(Bytes::new).toList());
      }
    };
  }

  /** Fills what remains of each buffer with one piece, and throws unless all are right. */
  public void read(Wanted.Tiles wanted, ByteBuffer[] into) throws IOException {
    SegmentKey key = SegmentKey.of(wanted);
    try {
      extents(key).read(wanted, into);
    } catch (NoSuchFileException notConverted) {
      try (OldSegmentFile old = new OldSegmentFile(oldFile(key))) {
        for (int i = 0; i < into.length; i++) {
          into[i]
              .duplicate()
              .put(
                  old.read(wanted.index(), wanted.which().numbers()[i], wanted.digests().get(i))
                      .orElseThrow(() -> new BadInputException(oldFile(key) + " is damaged")));
        }
      }
    }
  }

  public Answer.Head readHead(SegmentKey key, boolean withBase) throws IOException {
    return readHead(key, ByteBuffer.allocate(SegmentIndex.FLAT_BYTES), withBase);
  }

  Answer.Head readHead(SegmentKey key, ByteBuffer flat, boolean withBase) throws IOException {
    try {
      return extents(key).readHead(flat, withBase);
    } catch (NoSuchFileException notConverted) {
      try (OldSegmentFile old = new OldSegmentFile(oldFile(key))) {
        return old.readHead();
      }
    }
  }

  public Answer.Written write(Catalog catalog) throws IOException {
    return new Answer.Written(List.of(of(catalog.manifest().id()).write(catalog)), new BitSet());
  }

  /** The caller has checked the pieces against their hashes. */
  public Answer.Written write(Wanted.Tiles where, List<Payload> pieces) throws IOException {
    SegmentExtents extents = extents(SegmentKey.of(where));
    ByteBuffer[] bytes =
        pieces.stream().map(piece -> ((Bytes) piece).buffer()).toArray(ByteBuffer[]::new);
    try {
      return extents.write(where, bytes, false);
    } catch (NoSuchFileException e) {
      Files.createDirectories(extents.folder());
      return extents.write(where, bytes, false);
    }
  }

  /** The old file goes only once its pieces would outlast a power cut in their new place. */
  Answer.Written convert(SegmentKey key) throws IOException {
    SortedMap<Integer, ByteBuffer> right = new TreeMap<>();
    SegmentIndex index = salvage(key, right);
    Answer.Written written = new Answer.Written(List.of(), new BitSet());
    if (index != null) {
      Pieces which = new Pieces(right.keySet().stream().mapToInt(piece -> piece).toArray());
      Wanted.Tiles where = new Wanted.Tiles(key.show(), key.segment(), index, which);
      written = extents(key).write(where, right.values().toArray(ByteBuffer[]::new), true);
    }
    Files.deleteIfExists(oldFile(key));
    List<Extent> changed = new ArrayList<>(written.extents());
    changed.add(of(key.show()).describe(ExtentName.of(key, Kind.SEGMENT_FILES)));
    return new Answer.Written(changed, written.stored());
  }

  /** Collects an old file's right pieces, and returns its index unless the file is unreadable. */
  private @Nullable SegmentIndex salvage(SegmentKey key, Map<Integer, ByteBuffer> right) {
    try (OldSegmentFile old = new OldSegmentFile(oldFile(key))) {
      SegmentIndex index = old.index();
      for (int piece : Pieces.ALL.numbers()) {
        old.read(index, piece).ifPresent(bytes -> right.put(piece, bytes));
      }
      return index;
    } catch (IOException | BadInputException unreadable) {
      return null;
    }
  }

  private SegmentExtents extents(SegmentKey key) {
    return new SegmentExtents(of(key.show()).path(), key);
  }

  private Path oldFile(SegmentKey key) {
    return of(key.show()).oldFile(key.segment());
  }
}
