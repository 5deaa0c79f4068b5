package com.lumendome.traces.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;

/**
 * A file that holds room on the disk for deletes. Free space is no reserve, since any other program
 * may take it.
 */
final class ReservedSpace {
  /** Written at once by the store's thread. */
  private static final int PIECE_BYTES = 1 << 20;

  /** A delete asks for room more often than this until its purge has ended. */
  private static final long HOLD_OFF_NS = 5_000_000_000L;

  private final Path file;
  private final byte[] piece = new byte[PIECE_BYTES];
  private long bytes;
  private long lentBytes;
  private long releasedNs = System.nanoTime() - HOLD_OFF_NS;

  ReservedSpace(Path folder) throws IOException {
    file = folder.resolve("room-for-deletes");
    bytes = Files.exists(file) ? Files.size(file) : 0;
    // Some file systems compress.
    new SplittableRandom().nextBytes(piece);
  }

  /**
   * Grows by a piece, if it is below that size. It takes only room that can be spared: what lies
   * above the reserve, or on a fuller disk a quarter of what is left, or what it gave up for the
   * last delete.
   */
  void growTowards(long targetBytes, long freeBytes, long reserveBytes) {
    long grown = bytes + PIECE_BYTES;
    long spareBytes = grown <= lentBytes ? PIECE_BYTES : Math.min(reserveBytes, 3 * grown);
    if (grown <= targetBytes
        && freeBytes - PIECE_BYTES >= spareBytes
        && System.nanoTime() - releasedNs >= HOLD_OFF_NS) {
      try {
        Files.write(file, piece, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        bytes += PIECE_BYTES;
      } catch (IOException filledMeanwhile) {
        releasedNs = System.nanoTime();
      }
    }
  }

  void release() throws IOException {
    Files.deleteIfExists(file);
    lentBytes = Math.max(lentBytes, bytes);
    bytes = 0;
    releasedNs = System.nanoTime();
  }
}
