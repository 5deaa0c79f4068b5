package com.lumendome.origin.plain;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.media.Digest;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.TeeInputStream;

/**
 * What one reading has found in a file of a plain rendition. Its digest vouches only for the whole,
 * so each piece has a checksum too, by which a later reading is known to give the same bytes.
 */
public final class PlainFile {
  static final int PIECE_BYTES = 64 << 10;

  private static final int BOX_HEADER_BYTES = 8;

  /** The boxes of MP4 with which an init file and a segment end. */
  private static final Set<String> LAST_BOXES = Set.of("moov", "mdat");

  private final PlainLadder.Sum sum;
  private final int[] checksums;

  private PlainFile(PlainLadder.Sum sum, int[] checksums) {
    this.sum = sum;
    this.checksums = checksums;
  }

  /** The next init file or segment in a stream of fragmented MP4. */
  public static byte[] next(InputStream fragments) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    skipBoxes(new TeeInputStream(fragments, file));
    return file.toByteArray();
  }

  /** Empty unless it is one whole init file or segment. */
  static Optional<PlainFile> read(InputStream file) throws IOException {
    Sums sums = new Sums();
    try {
      skipBoxes(new TeeInputStream(file, sums));
    } catch (EOFException cutShort) {
      return Optional.empty();
    }
    return file.read() < 0 ? Optional.of(sums.finish()) : Optional.empty();
  }

  private static void skipBoxes(InputStream in) throws IOException {
    byte[] header = new byte[BOX_HEADER_BYTES];
    do {
      IOUtils.readFully(in, header);
      int bytes = ByteBuffer.wrap(header).getInt();
      if (bytes < BOX_HEADER_BYTES) {
        throw new EOFException("no box of MP4 follows");
      }
      IOUtils.skipFully(in, bytes - BOX_HEADER_BYTES);
    } while (!LAST_BOXES.contains(new String(header, Integer.BYTES, 4, ISO_8859_1)));
  }

  PlainLadder.Sum sum() {
    return sum;
  }

  int pieces() {
    return checksums.length;
  }

  /** Whether these are the bytes of the piece that begins there. */
  boolean hasPiece(long offset, ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue() == checksums[(int) (offset / PIECE_BYTES)];
  }

  private static final class Sums extends OutputStream {
    private final MessageDigest sha = Digest.sha256();
    private final CRC32C piece = new CRC32C();
    private final IntStream.Builder checksums = IntStream.builder();
    private long total;

    @Override
    public void write(int one) {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      sha.update(bytes, from, length);
      for (int done = 0; done < length; ) {
        int step = (int) Math.min(length - done, PIECE_BYTES - total % PIECE_BYTES);
        piece.update(bytes, from + done, step);
        done += step;
        total += step;
        if (total % PIECE_BYTES == 0) {
          endPiece();
        }
      }
    }

    private void endPiece() {
      checksums.add((int) piece.getValue());
      piece.reset();
    }

    PlainFile finish() {
      if (total % PIECE_BYTES != 0) {
        endPiece();
      }
      String digest = Digest.read(ByteBuffer.wrap(sha.digest())).toString();
      return new PlainFile(new PlainLadder.Sum(total, digest), checksums.build().toArray());
    }
  }
}
