package com.lumendome.edge.cache;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.edge.cache.ExtentFile.Item;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One segment's place in its stretch's two extents. A row of the base extent has the index and the
 * base layer, and a row of the sharp extent has each other piece. Every method blocks.
 *
 * @param folder its show's
 */
record SegmentExtents(Path folder, SegmentKey key) {
  /** What a whole segment takes beside its tiles. */
  static final int OVERHEAD_BYTES =
      SegmentIndex.FLAT_BYTES + (1 + Pieces.IN_SEGMENT) * ExtentFile.ENTRY_BYTES;

  private static final int INDEX_COLUMN = 0;
  private static final int BASE_COLUMN = 1;

  /** The machine holds an index against the catalog, so it needs no key. */
  private static final int INDEX_KEY = 0;

  static String fileName(ExtentName name) {
    return name.stretch() + (name.kind() == Kind.BASE ? ".base" : ".sharp");
  }

  /** The index, which then lies in {@code flat}, and the base layer if that is wanted and right. */
  Answer.Head readHead(ByteBuffer flat, boolean withBase) throws IOException {
    try (ExtentFile file = toRead(Kind.BASE)) {
      read(file, List.of(new Item(INDEX_COLUMN, INDEX_KEY, flat)));
      SegmentIndex index = SegmentIndex.ofFlat(flat);

      BitSet stored = storedTiles();
      if (!withBase) {
        stored.set(Pieces.BASE, file.has(BASE_COLUMN));
        return new Answer.Head(index, null, stored);
      }
      ByteBuffer base = ByteBuffer.allocate(Pieces.size(index, Pieces.BASE));
      stored.set(
          Pieces.BASE,
          file.read(List.of(item(Pieces.BASE, Pieces.digest(index, Pieces.BASE), base))));
      return new Answer.Head(index, stored.get(Pieces.BASE) ? new Bytes(base) : null, stored);
    }
  }

  /** Fills each buffer with one piece, and throws unless all are right. */
  void read(Wanted.Tiles which, ByteBuffer[] into) throws IOException {
    for (Kind kind : List.of(Kind.BASE, Kind.SHARP)) {
      List<Item> items = items(kind, which, into);
      if (!items.isEmpty()) {
        try (ExtentFile file = toRead(kind)) {
          read(file, items);
        }
      }
    }
  }

  Answer.Written write(Wanted.Tiles which, ByteBuffer[] pieces) throws IOException {
    List<Extent> changed = new ArrayList<>();
    for (Kind kind : List.of(Kind.BASE, Kind.SHARP)) {
      List<Item> items = items(kind, which, pieces);
      if (items.isEmpty()) {
        continue;
      }
      if (kind == Kind.BASE) {
        ByteBuffer flat = ByteBuffer.allocate(SegmentIndex.FLAT_BYTES);
        which.index().writeFlat(flat);
        items.addFirst(new Item(INDEX_COLUMN, INDEX_KEY, flat.clear()));
      }
      changed.add(write(kind, items));
    }
    return new Answer.Written(changed, storedTiles());
  }

  /** It follows no link, and locks the file, since another site may share it. */
  private Extent write(Kind kind, List<Item> items) throws IOException {
    try (FileChannel channel = FileChannel.open(path(kind), CREATE, WRITE, NOFOLLOW_LINKS)) {
      channel.lock();
      try (ExtentFile file = toRead(kind)) {
        return file.write(channel, ExtentName.of(key, kind), items);
      }
    }
  }

  private BitSet storedTiles() throws IOException {
    BitSet stored = new BitSet(Pieces.IN_SEGMENT);
    try (ExtentFile file = toRead(Kind.SHARP)) {
      for (int piece = Pieces.BASE + 1; piece < Pieces.IN_SEGMENT; piece++) {
        stored.set(piece, file.has(piece - 1));
      }
      return stored;
    } catch (NoSuchFileException none) {
      return stored;
    }
  }

  private void read(ExtentFile file, List<Item> items) throws IOException {
    for (Item item : items) {
      if (!file.has(item.column())) {
        throw new NoSuchFileException(key.toString());
      }
    }
    if (!file.read(items)) {
      throw new BadInputException("a piece in " + folder + " is damaged");
    }
  }

  private static List<Item> items(Kind kind, Wanted.Tiles tiles, ByteBuffer[] bytes) {
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < bytes.length; i++) {
      int piece = tiles.which().numbers()[i];
      if ((piece == Pieces.BASE) == (kind == Kind.BASE)) {
        items.add(item(piece, tiles.digests().get(i), bytes[i]));
      }
    }
    return items;
  }

  private static Item item(int piece, Digest digest, ByteBuffer bytes) {
    return new Item(piece == Pieces.BASE ? BASE_COLUMN : piece - 1, (int) digest.word0(), bytes);
  }

  private ExtentFile toRead(Kind kind) throws IOException {
    return new ExtentFile(path(kind), slot(), columns(kind));
  }

  private Path path(Kind kind) {
    return folder.resolve(fileName(ExtentName.of(key, kind)));
  }

  private int slot() {
    return key.segment() % ExtentName.SEGMENTS;
  }

  private static int columns(Kind kind) {
    return kind == Kind.BASE ? 2 : Pieces.IN_SEGMENT - 1;
  }
}
