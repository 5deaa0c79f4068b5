package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;

/**
 * Reads the file in which releases up to 0.5.0 cached one segment. It has no checksums, so every
 * piece is hashed.
 *
 * <pre>
 * index | for each piece, its offset in this file or 0, u32 | pieces, in the order they came
 * </pre>
 */
final class OldSegmentFile implements Closeable {
  private static final int HEAD_BYTES = SegmentIndex.BYTES + Pieces.IN_SEGMENT * Integer.BYTES;

  private final RandomReader file;
  private final long fileBytes;
  private final ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES);

  OldSegmentFile(Path path) throws IOException {
    fileBytes = Files.size(path);
    file = new RandomReader(path);
    try {
      // A short file leaves zeros, which are no index and no piece.
      file.fill(0, head);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** The index, and the base layer if that is there and right. */
  Answer.Head readHead() throws IOException {
    SegmentIndex index = index();
    BitSet stored = new BitSet();
    for (int piece = 0; piece < Pieces.IN_SEGMENT; piece++) {
      stored.set(piece, offset(piece) >= HEAD_BYTES);
    }
    Optional<Bytes> base = read(index, Pieces.BASE).map(Bytes::new);
    stored.set(Pieces.BASE, base.isPresent());
    return new Answer.Head(index, base.orElse(null), stored);
  }

  SegmentIndex index() {
    return SegmentIndex.decode(head.slice(0, SegmentIndex.BYTES));
  }

  /** Empty unless the piece is there and right. */
  Optional<ByteBuffer> read(SegmentIndex index, int piece) throws IOException {
    return read(index, piece, Pieces.digest(index, piece));
  }

  Optional<ByteBuffer> read(SegmentIndex index, int piece, Digest digest) throws IOException {
    int size = Pieces.size(index, piece);
    if (offset(piece) < HEAD_BYTES || size > fileBytes) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.allocate(size);
    file.fill(offset(piece), bytes);
    try {
      Verifier.check(index, piece, digest, new Bytes(bytes));
      return Optional.of(bytes);
    } catch (BadInputException wrong) {
      return Optional.empty();
    }
  }

  private int offset(int piece) {
    return head.getInt(SegmentIndex.BYTES + piece * Integer.BYTES);
  }

  @Override
  public void close() {
    file.close();
  }
}
