package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Finds and opens a disk's {@link Slot}s. */
final class Slots {
  /** More viewers than a group of stores usually has at once, in about 25 MB. */
  private static final int MOST_CACHED = 65_536;

  /** A scan may want one chunk or a megabyte, so it lists twice as many each time, up to this. */
  private static final int MOST_LISTED = 256;

  private final Storage storage;
  private final SlotDirectory directory;
  private final SecureRandom secrets = new SecureRandom();

  /** The key ends with the generation. */
  private final SequencedMap<ByteBuffer, Slot> byViewing = new LinkedHashMap<>(16, 0.75f, true);

  /** It may also hold slots of deleted shows, which no new chunk must find. */
  private final SequencedMap<Long, Slot> byNumber = new LinkedHashMap<>(16, 0.75f, true);

  /** What the viewings of deleted viewers begin with, while the purge has yet to erase them. */
  private final SortedSet<byte[]> abandoned = new TreeSet<>(Arrays::compareUnsigned);

  Slots(Storage storage) {
    this.storage = storage;
    this.directory = new SlotDirectory(storage);
  }

  SlotDirectory directory() {
    return directory;
  }

  /** Call first, and after a failed write. */
  void reload() {
    forgetAll();
    directory.reload();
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

  @Nullable Slot of(byte[] chunkKey) {
    return of(Layout.viewingOf(chunkKey), Layout.generation(chunkKey));
  }

  @Nullable Slot of(byte[] viewing, int generation) {
    if (isAbandoned(viewing)) {
      return null;
    }
    ByteBuffer key = cacheKey(viewing, generation);
    Slot cached = byViewing.get(key);
    if (cached != null) {
      return cached;
    }
    Slot listed = directory.find(viewing, generation);
    return listed == null ? null : keep(byViewing, key, listed);
  }

  /** {@code shelved} says where a new one is listed. */
  Slot ofOrNew(byte[] chunkKey, boolean shelved, List<Change> changes) {
    Slot known = of(chunkKey);
    if (known != null) {
      return known;
    }
    byte[] secret = new byte[Slot.SECRET_BYTES];
    secrets.nextBytes(secret);
    long number = storage.getLong(Layout.LAST_SLOT_KEY) + 1;
    Slot slot =
        new Slot(number, Layout.generation(chunkKey), shelved, secret, Layout.viewingOf(chunkKey));
    slot.highestChunk = Long.MIN_VALUE;
    changes.add(Change.setLong(Layout.LAST_SLOT_KEY, number));
    if (shelved) {
      directory.addShelf(slot.show(), slot.generation);
    }
    changes.add(new Change(slot.directoryRow(), slot.encode()));
    changes.add(new Change(Slot.ownerRow(number), slot.encode()));
    changes.add(new Change(Layout.slotOfShow(slot), new byte[0]));
    return keep(byViewing, cacheKey(slot.viewing, slot.generation), keep(byNumber, number, slot));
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

  /**
   * As {@link Storage#scan} over the chunks' keys. The prefix ends before the viewing. A chunk that
   * is in several generations is visited once.
   */
  void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    byte[] next = Layout.viewingOf(from);
    for (int most = 1; ; most = Math.min(2 * most, MOST_LISTED)) {
      List<List<Slot>> viewings = directory.viewings(prefix, next, most);
      for (List<Slot> slots : viewings) {
        byte[] viewing = slots.getFirst().viewing;
        if (!isAbandoned(viewing) && !scanViewing(slots, from, visitor)) {
          return;
        }
        next = Layout.after(viewing);
      }
      if (viewings.size() < most) {
        return;
      }
    }
  }

  /** Says whether the visitor wants more. */
  private boolean scanViewing(List<Slot> slots, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    if (slots.size() == 1) {
      return scanSlot(slots.getFirst(), from, visitor);
    }
    for (byte[] next = from; ; ) {
      TreeMap<byte[], byte[]> firsts = new TreeMap<>(Arrays::compareUnsigned);
      for (Slot slot : slots) {
        scanSlot(slot, next, (key, value) -> firsts.put(key, value) != null);
      }
      Map.Entry<byte[], byte[]> first = firsts.firstEntry();
      if (first == null || !visitor.test(first.getKey(), first.getValue())) {
        return first == null;
      }
      next = Layout.afterChunk(first.getKey());
    }
  }

  private boolean scanSlot(Slot slot, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    boolean[] goesOn = {true};
    storage.scan(
        slot.chunkRows(),
        Layout.startsWith(from, slot.viewing) ? slot.chunkRow(from) : slot.chunkRows(),
        (row, value) -> {
          byte[] key = slot.chunkKey(Slot.chunkIdIn(row));
          goesOn[0] = Arrays.compareUnsigned(key, from) < 0 || visitor.test(key, value);
          return goesOn[0];
        });
    return goesOn[0];
  }

  /** The slots of the first viewings from this one on, abandoned or not. */
  List<Slot> listed(byte[] prefix, byte[] from, int most) {
    return directory.viewings(prefix, from, most).stream().flatMap(List::stream).toList();
  }

  void forget(Slot erased) {
    byViewing.remove(cacheKey(erased.viewing, erased.generation));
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

  private static ByteBuffer cacheKey(byte[] viewing, int generation) {
    return ByteBuffer.wrap(Layout.inGeneration(viewing, generation));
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
