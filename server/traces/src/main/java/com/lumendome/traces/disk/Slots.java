package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Finds and opens a disk's {@link Slot}s. */
final class Slots {
  /** More viewers than a group of stores usually has at once, in about 25 MB. */
  private static final int MOST_CACHED = 65_536;

  private final Storage storage;
  private final SecureRandom secrets = new SecureRandom();
  private final SequencedMap<ByteBuffer, Slot> byViewing = new LinkedHashMap<>(16, 0.75f, true);

  /** It may also hold slots of deleted shows, which no new chunk must find. */
  private final SequencedMap<Long, Slot> byNumber = new LinkedHashMap<>(16, 0.75f, true);

  /** What the viewings of deleted viewers begin with, while the purge has yet to erase them. */
  private final SortedSet<byte[]> abandoned = new TreeSet<>(Arrays::compareUnsigned);

  Slots(Storage storage) {
    this.storage = storage;
  }

  /** Call first, and after a failed write. */
  void reload() {
    forgetAll();
    abandoned.clear();
    storage.forEach(
        Layout.ABANDONED,
        (row, _) -> abandoned.add(Arrays.copyOfRange(row, Layout.ABANDONED.length, row.length)));
  }

  /** Hides a viewer's slots in one show from every read. Takes its {@link Layout#chunksOf}. */
  void abandon(byte[] prefix, List<Change> changes) {
    abandoned.add(prefix);
    changes.add(new Change(Layout.join(Layout.ABANDONED, prefix), new byte[0]));
  }

  List<byte[]> abandoned() {
    return List.copyOf(abandoned);
  }

  /** For when no slot under an abandoned prefix is left. */
  void emptied(byte[] prefix, List<Change> changes) {
    abandoned.remove(prefix);
    changes.add(new Change(Layout.join(Layout.ABANDONED, prefix), null));
  }

  /** Takes the key of a chunk, or its beginning up to the viewing. */
  @Nullable Slot of(byte[] chunkKey) {
    byte[] viewing = Layout.viewingOf(chunkKey);
    if (isAbandoned(viewing)) {
      return null;
    }
    Slot cached = byViewing.get(ByteBuffer.wrap(viewing));
    if (cached != null) {
      return cached;
    }
    byte[] listed = storage.get(Layout.inDirectory(viewing));
    return listed == null ? null : keep(byViewing, ByteBuffer.wrap(viewing), Slot.decode(listed));
  }

  Slot ofOrNew(byte[] chunkKey, List<Change> changes) {
    Slot known = of(chunkKey);
    if (known != null) {
      if (known.generation != Layout.generation(chunkKey)) {
        throw new IllegalStateException("a disk holds one generation of a show at a time");
      }
      return known;
    }
    byte[] secret = new byte[Slot.SECRET_BYTES];
    secrets.nextBytes(secret);
    long number = storage.getLong(Layout.LAST_SLOT_KEY) + 1;
    Slot slot = new Slot(number, Layout.generation(chunkKey), secret, Layout.viewingOf(chunkKey));
    slot.highestChunk = Long.MIN_VALUE;
    changes.add(Change.setLong(Layout.LAST_SLOT_KEY, number));
    changes.add(new Change(Layout.inDirectory(slot.viewing), slot.encode()));
    changes.add(new Change(Slot.ownerRow(number), slot.encode()));
    changes.add(new Change(Layout.slotOfShow(slot), new byte[0]));
    return keep(byViewing, ByteBuffer.wrap(slot.viewing), keep(byNumber, number, slot));
  }

  /** The key of the chunk, or of the tombstone that erased its slot; null if the slot expired. */
  byte @Nullable [] keyOf(byte[] reference) {
    long number = Slot.numberIn(reference);
    Slot slot = byNumber.get(number);
    if (slot == null) {
      byte[] owner = storage.get(Slot.ownerRow(number));
      if (owner == null || Layout.startsWith(owner, Layout.TOMBSTONES)) {
        return owner;
      }
      slot = keep(byNumber, number, Slot.decode(owner));
    }
    return slot.chunkKeyOfReference(reference);
  }

  /** As {@link Storage#scan} over the chunks' keys. The prefix ends before the viewing. */
  void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    boolean[] goesOn = {true};
    storage.scan(
        Layout.inDirectory(prefix),
        Layout.inDirectory(Layout.viewingOf(from)),
        (_, listed) -> {
          Slot slot = Slot.decode(listed);
          if (isAbandoned(slot.viewing)) {
            return true;
          }
          storage.scan(
              slot.chunkRows(),
              Layout.startsWith(from, slot.viewing) ? slot.chunkRow(from) : slot.chunkRows(),
              (row, value) -> {
                byte[] key = slot.chunkKey(Slot.chunkIdIn(row));
                goesOn[0] = Arrays.compareUnsigned(key, from) < 0 || visitor.test(key, value);
                return goesOn[0];
              });
          return goesOn[0];
        });
  }

  /** The directory's first slots from a viewing on, abandoned or not. */
  List<Slot> listed(byte[] prefix, byte[] from, int most) {
    List<Slot> slots = new ArrayList<>();
    storage.scan(
        Layout.inDirectory(prefix),
        Layout.inDirectory(from),
        (_, listed) -> slots.add(Slot.decode(listed)) && slots.size() < most);
    return slots;
  }

  void forget(Slot erased) {
    byViewing.remove(ByteBuffer.wrap(erased.viewing));
    byNumber.remove(erased.number);
  }

  /** From now on it asks the disk again. */
  void forgetAll() {
    byViewing.clear();
    byNumber.clear();
  }

  private boolean isAbandoned(byte[] viewing) {
    return !abandoned.isEmpty() && abandoned.contains(viewerOf(viewing));
  }

  private static byte[] viewerOf(byte[] viewing) {
    return Arrays.copyOf(viewing, viewing.length - Layout.VIEWING_BYTES);
  }

  private static <K> Slot keep(SequencedMap<K, Slot> cache, K key, Slot slot) {
    cache.put(key, slot);
    if (cache.size() > MOST_CACHED) {
      cache.pollFirstEntry();
    }
    return slot;
  }
}
