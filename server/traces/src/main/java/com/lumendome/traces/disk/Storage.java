package com.lumendome.traces.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of bytes, used by one thread. A write is visible at once, and safe from a power cut
 * after the next {@link #sync}. A crash keeps the earliest of the unsynced writes, each whole.
 */
public interface Storage {
  /**
   * Sets a key, or removes it if the value is null.
   *
   * @param wholePrefix whether it removes every key that begins so, at the cost of one
   */
  record Change(byte[] key, byte @Nullable [] value, boolean wholePrefix) {
    public Change(byte[] key, byte @Nullable [] value) {
      this(key, value, false);
    }

    static Change setLong(byte[] key, long value) {
      return new Change(key, ByteBuffer.allocate(8).putLong(value).array());
    }

    static Change removeAll(byte[] prefix) {
      return new Change(prefix, null, true);
    }
  }

  /** The storage is now as after a crash: unsynced writes may be gone, and the rest are synced. */
  final class WriteFailedException extends RuntimeException {
    public WriteFailedException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  byte @Nullable [] get(byte[] key);

  /** Visits keys with this prefix, from {@code from} on, for as long as the visitor says true. */
  void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor);

  /** 0 if there is no such key. */
  default long getLong(byte[] key) {
    byte[] value = get(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  default void forEach(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    scan(
        prefix,
        prefix,
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }

  default byte @Nullable [] firstKey(byte[] prefix, byte[] from) {
    List<byte[]> found = new ArrayList<>(1);
    scan(prefix, from, (key, _) -> !found.add(key));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Makes all the changes or none. Throws {@link WriteFailedException}. */
  void write(List<Change> changes);

  /** Throws {@link WriteFailedException}. */
  void sync();

  /**
   * Replaces up to 255 bytes that are kept apart, in room of their own, and syncs them. That works
   * on most full disks. If it does not, {@link #scrap} may return earlier bytes or none.
   */
  void keepScrap(byte[] bytes);

  byte @Nullable [] scrap();

  /** False when the disk is too full to take more. */
  boolean hasRoom();

  /**
   * Finds room for a delete and its purge, also on a disk that is full, and says whether it did.
   * Throws {@link WriteFailedException}.
   */
  boolean makeRoomToErase();

  /**
   * Takes all that has been removed or overwritten under these prefixes, which are in order, off
   * the disk. Other calls go on meanwhile.
   */
  CompletableFuture<?> rewrite(List<byte[]> prefixes);
}
