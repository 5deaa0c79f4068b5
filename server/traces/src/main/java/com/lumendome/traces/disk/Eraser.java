package com.lumendome.traces.disk;

import com.lumendome.media.Digest;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Works out which rows a delete or an expiry takes off a disk, and notes them for the purge. */
record Eraser(Storage storage, HeldEntries held, WindowIndex index, PurgeNotes notes) {
  /** A viewer's further slots are hidden, and left to {@link #emptyAbandoned}. */
  static final int MOST_SLOTS_AT_ONCE = 256;

  /** Says whether any chunk was loose, so that the streams hold its key. */
  boolean eraseViewer(Tombstone tombstone, List<Change> changes) {
    boolean anyLoose = false;
    int room = MOST_SLOTS_AT_ONCE;
    for (byte[] prefix : held.prefixesUnder(tombstone)) {
      List<Slot> slots = held.slots().listed(prefix, prefix, room + 1);
      if (slots.size() > room) {
        held.slots().abandon(prefix, changes);
      } else {
        slots.forEach(slot -> eraseSlot(slot, tombstone, changes));
        room -= slots.size();
      }
      int before = changes.size();
      storage.forEach(prefix, (key, value) -> eraseLoose(key, value, changes));
      anyLoose |= changes.size() > before;
    }
    return anyLoose;
  }

  /**
   * Erases the show's generations that pass the test. Their slots can no longer be found, and are
   * left to {@link #emptySlots}. Returns as {@link #eraseViewer}.
   *
   * @param counted the generation of the chunks that are on no shelf
   */
  boolean eraseShow(Digest show, int counted, IntPredicate goes, List<Change> changes) {
    byte[] chunks = Layout.chunksOf(show);
    held.slots().forgetAll();
    SlotDirectory directory = held.slots().directory();
    for (int generation : directory.shelvesOf(show)) {
      if (goes.test(generation)) {
        directory.removeShelf(show, generation);
        eraseAll(Layout.onShelf(chunks, generation), changes);
        eraseAll(Layout.stretchesOnShelf(show, generation), changes);
      }
    }
    if (!goes.test(counted)) {
      return false;
    }
    for (byte[] prefix :
        List.of(chunks, Layout.index(show), Layout.inDirectory(chunks), Layout.stretches(show))) {
      eraseAll(prefix, changes);
    }
    return storage.firstKey(chunks, chunks) != null;
  }

  /**
   * Erases up to {@code most} of the slots that a show's deletes have left.
   *
   * @param standInOf gives null for a generation that is kept
   * @param from what the last call returned, or null to begin
   * @return where to go on, or null if no slot is left
   */
  byte @Nullable [] emptySlots(
      Digest show,
      IntFunction<@Nullable Tombstone> standInOf,
      byte @Nullable [] from,
      int most,
      List<Change> changes) {
    byte[] prefix = Layout.slotsOf(show);
    int room = most;
    for (byte[] first = storage.firstKey(prefix, from == null ? prefix : from); first != null; ) {
      byte[] generation = Arrays.copyOf(first, prefix.length + Integer.BYTES);
      Tombstone standIn = standInOf.apply(ByteBuffer.wrap(first).getInt(prefix.length));
      if (standIn != null) {
        List<byte[]> rows = new ArrayList<>();
        int wanted = room;
        storage.scan(generation, first, (row, _) -> rows.add(row) && rows.size() < wanted);
        for (byte[] row : rows) {
          long slot = ByteBuffer.wrap(row).getLong(generation.length);
          eraseAll(Slot.rows(slot), changes);
          changes.add(new Change(Slot.ownerRow(slot), Layout.key(standIn)));
          changes.add(new Change(row, null));
        }
        room -= rows.size();
        if (room == 0) {
          return rows.getLast();
        }
      }
      first = storage.firstKey(prefix, Layout.afterAll(generation));
    }
    return null;
  }

  /** As {@link #emptySlots}, for the slots that a viewer's delete has left under a prefix. */
  byte @Nullable [] emptyAbandoned(
      byte[] prefix, Tombstone delete, byte @Nullable [] from, int most, List<Change> changes) {
    List<Slot> slots = held.slots().listed(prefix, from == null ? prefix : from, most);
    slots.forEach(slot -> eraseSlot(slot, delete, changes));
    if (slots.size() >= most) {
      return slots.getLast().viewing;
    }
    held.slots().emptied(prefix, changes);
    notes.add(Layout.ABANDONED, changes);
    return null;
  }

  /**
   * Erases the slot's chunks whose values pass the test, and with the last of them the slot.
   *
   * @return how many chunks it has read
   */
  int expireSlot(long number, Predicate<byte[]> hasExpired, List<Change> changes) {
    byte[] owner = storage.get(Slot.ownerRow(number));
    Slot owned =
        owner == null || Layout.startsWith(owner, Layout.TOMBSTONES) ? null : Slot.decode(owner);
    Slot slot = owned == null ? null : held.slots().of(owned.viewing, owned.generation);
    if (slot == null || slot.number != number) {
      return 0;
    }
    Set<byte[]> expired = new TreeSet<>(Arrays::compareUnsigned);
    int[] read = {0};
    storage.forEach(
        slot.chunkRows(),
        (row, value) -> {
          read[0]++;
          if (hasExpired.test(value)) {
            expired.add(Slot.chunkIdIn(row));
          }
        });
    if (expired.size() == read[0]) {
      eraseSlot(slot, changes);
    } else if (!expired.isEmpty()) {
      held.slots().forget(slot);
      expired.forEach(id -> changes.add(new Change(Layout.join(slot.chunkRows(), id), null)));
      index.remove(slot, expired, changes).forEach(row -> notes.add(row, changes));
      notes.add(Slot.rows(number), changes);
    }
    return read[0];
  }

  void eraseLoose(byte[] key, byte[] value, List<Change> changes) {
    Chunk chunk = (Chunk) Layout.entry(key, value);
    index.removeLoose(key, chunk, changes);
    changes.add(new Change(key, null));
    notes.add(Layout.viewingOf(key), changes);
    notes.add(Layout.index(chunk.show()), changes);
  }

  private void eraseSlot(Slot slot, Tombstone delete, List<Change> changes) {
    eraseSlot(slot, changes);
    changes.add(new Change(Slot.ownerRow(slot.number), Layout.key(delete)));
  }

  private void eraseSlot(Slot slot, List<Change> changes) {
    held.slots().forget(slot);
    index.stretchRowsOf(slot).forEach(row -> erase(row, changes));
    erase(slot.directoryRow(), changes);
    erase(Layout.slotOfShow(slot), changes);
    eraseAll(Slot.rows(slot.number), changes);
  }

  private void erase(byte[] row, List<Change> changes) {
    changes.add(new Change(row, null));
    notes.add(row, changes);
  }

  private void eraseAll(byte[] prefix, List<Change> changes) {
    changes.add(Change.removeAll(prefix));
    notes.add(prefix, changes);
  }
}
