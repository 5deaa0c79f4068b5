package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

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
    extents(SegmentKey.of(wanted)).read(wanted, into);
  }

  public Answer.Head readHead(SegmentKey key, boolean withBase) throws IOException {
    return readHead(key, ByteBuffer.allocate(SegmentIndex.FLAT_BYTES), withBase);
  }

  Answer.Head readHead(SegmentKey key, ByteBuffer flat, boolean withBase) throws IOException {
    return extents(key).readHead(flat, withBase);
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
      return extents.write(where, bytes);
    } catch (NoSuchFileException e) {
      Files.createDirectories(extents.folder());
      return extents.write(where, bytes);
    }
  }

  private SegmentExtents extents(SegmentKey key) {
    return new SegmentExtents(of(key.show()).path(), key);
  }
}
