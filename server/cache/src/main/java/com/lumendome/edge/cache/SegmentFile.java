package com.lumendome.edge.cache;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.StoredFile;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What is cached of one segment, as a file. Nothing is synced and nothing in it is trusted: every
 * read is verified, so a torn or rotten file costs only a fetch.
 *
 * <pre>
 * index | for each piece, its offset in this file or 0, u32 | pieces, in the order they came
 * </pre>
 */
final class SegmentFile implements Closeable {
  static final int TABLE_BYTES = Pieces.IN_SEGMENT * Integer.BYTES;
  static final int HEAD_BYTES = SegmentIndex.BYTES + TABLE_BYTES;

  private final FileChannel channel;
  private final int[] offsets = new int[Pieces.IN_SEGMENT];

  private SegmentFile(FileChannel channel) {
    this.channel = channel;
  }

  /** The index, and the base layer if that is there and right. */
  static Answer.Head readHead(Path path, SegmentKey name) throws IOException {
    try (SegmentFile file = new SegmentFile(FileChannel.open(path))) {
      SegmentIndex index = SegmentIndex.decode(file.readHead());
      Payload base = null;
      try {
        byte[] bytes = file.read(index, Pieces.BASE_LAYER);
        base = Verifier.pieces(index, Pieces.BASE_LAYER, bytes).getFirst();
      } catch (BadInputException | EOFException e) {
        file.offsets[Pieces.BASE] = 0;
      }
      return new Answer.Head(index, base, file.describe(name));
    }
  }

  static Answer.Tiles readTiles(Path path, Wanted.Tiles wanted) throws IOException {
    try (SegmentFile file = new SegmentFile(FileChannel.open(path))) {
      file.fill(ByteBuffer.allocate(TABLE_BYTES), SegmentIndex.BYTES)
          .flip()
          .asIntBuffer()
          .get(file.offsets);
      return Verifier.tiles(wanted, file.read(wanted.index(), wanted.which()));
    }
  }

  /** Adds the pieces that the file lacks or has wrong. It never writes through a link. */
  static StoredFile write(Path path, Wanted.Tiles where, List<Payload> pieces) throws IOException {
    try (SegmentFile file =
        new SegmentFile(FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS))) {
      // Another site may share the folder. Closing the file ends the lock.
      file.channel.lock();
      ByteBuffer index = ByteBuffer.wrap(where.index().encode());
      boolean begun = file.channel.size() >= HEAD_BYTES && file.readHead().equals(index);
      boolean added = file.append(where.which(), pieces);
      ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).put(index);
      head.asIntBuffer().put(file.offsets);
      if (added || !begun) {
        for (head.position(begun ? SegmentIndex.BYTES : 0); head.hasRemaining(); ) {
          file.channel.write(head, head.position());
        }
      }
      return file.describe(SegmentKey.of(where));
    }
  }

  /** Takes in the table, and returns the index's bytes. */
  private ByteBuffer readHead() throws IOException {
    ByteBuffer head = fill(ByteBuffer.allocate(HEAD_BYTES), 0);
    head.slice(SegmentIndex.BYTES, TABLE_BYTES).asIntBuffer().get(offsets);
    return head.slice(0, SegmentIndex.BYTES);
  }

  /** The pieces' bytes, end to end. Those that lie together take one read. */
  private byte[] read(SegmentIndex index, Pieces which) throws IOException {
    int[] pieces = which.numbers();
    int length = which.bytes(index);
    if (length > channel.size()) {
      throw new EOFException("a cached file is cut short");
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    for (int i = 0; i < pieces.length; ) {
      long start = offsets[pieces[i]];
      int run = 0;
      while (i < pieces.length && offsets[pieces[i]] == start + run) {
        run += Pieces.size(index, pieces[i++]);
      }
      if (start < HEAD_BYTES) {
        throw new EOFException("a cached file lacks a piece");
      }
      fill(bytes.limit(bytes.position() + run), start);
    }
    return bytes.array();
  }

  private boolean append(Pieces which, List<Payload> pieces) throws IOException {
    long size = channel.size();
    long end = Math.max(HEAD_BYTES, size);
    channel.position(end);
    List<ByteBuffer> added = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      ByteBuffer bytes = ((Bytes) pieces.get(i)).buffer();
      long offset = offsets[which.numbers()[i]];
      if (offset < HEAD_BYTES
          || offset + bytes.remaining() > size
          || !fill(ByteBuffer.allocate(bytes.remaining()), offset).flip().equals(bytes)) {
        offsets[which.numbers()[i]] = (int) end;
        end += bytes.remaining();
        added.add(bytes.duplicate());
      }
    }
    ByteBuffer[] buffers = added.toArray(ByteBuffer[]::new);
    while (!added.isEmpty() && added.getLast().hasRemaining()) {
      channel.write(buffers);
    }
    return !added.isEmpty();
  }

  private ByteBuffer fill(ByteBuffer bytes, long offset) throws IOException {
    long end = offset + bytes.remaining();
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, end - bytes.remaining()) < 0) {
        throw new EOFException("a cached file is cut short");
      }
    }
    return bytes;
  }

  private StoredFile describe(SegmentKey name) throws IOException {
    BitSet pieces = new BitSet();
    for (int piece = 0; piece < offsets.length; piece++) {
      pieces.set(piece, offsets[piece] >= HEAD_BYTES);
    }
    return new StoredFile(name, channel.size(), pieces);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
