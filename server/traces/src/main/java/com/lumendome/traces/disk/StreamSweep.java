package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One purge's pass over the part of a stream that has expired since the last. It erases the chunks
 * that have expired in all their streams, and makes their rows name a tombstone instead.
 */
final class StreamSweep {
  /** Erasing a loose chunk costs about as much as passing this many rows. */
  private static final int ROWS_A_LOOSE_CHUNK = 8;

  /** One note covers the 256 rows whose numbers differ only in these bytes. */
  private static final int UNNOTED_BYTES = 1;

  /** Forgetting a slot only costs reading it again. */
  private static final int MOST_SEEN_SLOTS = 500_000;

  private final Ledger ledger;
  private final Storage storage;
  private final long stream;
  private final long expiredThrough;
  private final byte @Nullable [] expiryKey;
  private final long last;
  private final Set<Long> seenSlots = new HashSet<>();
  private long number;
  private byte[] noted = {};
  private int work;

  /**
   * Begins a pass.
   *
   * @param whole whether to pass every row, for the keys of loose chunks that were deleted. Those
   *     of version 0.4.0 and earlier do not know all their positions
   */
  StreamSweep(Ledger ledger, Storage storage, long stream, boolean whole) {
    this.ledger = ledger;
    this.storage = storage;
    this.stream = stream;
    expiredThrough = Math.min(ledger.deletes().expiries().through(stream), ledger.head(stream));
    Tombstone expiry = ledger.expiryOf(new Position(stream, expiredThrough));
    expiryKey = expiry == null ? null : Layout.key(expiry);
    number = whole ? 0 : storage.getLong(Layout.swept(stream));
    last = whole ? ledger.head(stream) : expiredThrough;
  }

  /** Does a tick's work, and says whether the pass has ended. */
  boolean advance() {
    if (number >= last) {
      return true;
    }
    List<Change> changes = new ArrayList<>();
    work = 0;
    storage.scan(
        Layout.log(stream),
        Layout.log(stream, number + 1),
        (row, named) -> {
          number = ByteBuffer.wrap(row).getLong(row.length - Long.BYTES);
          if (!Layout.startsWith(named, Layout.TOMBSTONES)) {
            pass(row, named, changes);
          }
          return number < last && ++work < Purge.ROWS_A_TICK;
        });
    changes.add(Change.setLong(Layout.swept(stream), Math.min(number, expiredThrough)));
    ledger.apply(changes);
    return work < Purge.ROWS_A_TICK;
  }

  private void pass(byte[] row, byte[] named, List<Change> changes) {
    boolean loose = Layout.startsWith(named, Layout.CHUNKS);
    if (expiryKey != null && number <= expiredThrough) {
      if (loose) {
        expireLoose(named, changes);
      } else {
        expireSlot(Slot.numberIn(named), changes);
      }
      replace(row, expiryKey, changes);
    } else if (loose) {
      Tombstone delete = ledger.eraserOf(named);
      if (delete != null) {
        replace(row, Layout.key(delete), changes);
      }
    }
  }

  private void expireLoose(byte[] key, List<Change> changes) {
    byte[] value = storage.get(key);
    if (value != null && hasExpired(value)) {
      ledger.eraser().eraseLoose(key, value, changes);
    }
    work += ROWS_A_LOOSE_CHUNK;
  }

  private void expireSlot(long slot, List<Change> changes) {
    if (seenSlots.size() == MOST_SEEN_SLOTS) {
      seenSlots.clear();
    }
    if (seenSlots.add(slot)) {
      work += Purge.ROWS_A_SLOT + ledger.eraser().expireSlot(slot, this::hasExpired, changes);
    }
  }

  private boolean hasExpired(byte[] chunkValue) {
    return new ChunkPositions(storage)
        .of(chunkValue).stream()
            .allMatch(at -> at.number() <= ledger.deletes().expiries().through(at.stream()));
  }

  private void replace(byte[] row, byte[] tombstoneKey, List<Change> changes) {
    changes.add(new Change(row, tombstoneKey));
    byte[] prefix = Arrays.copyOf(row, row.length - UNNOTED_BYTES);
    if (!Arrays.equals(prefix, noted)) {
      ledger.eraser().notes().add(prefix, changes);
      noted = prefix;
    }
  }
}
