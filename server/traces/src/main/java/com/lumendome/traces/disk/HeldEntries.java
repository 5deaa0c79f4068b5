package com.lumendome.traces.disk;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries by their {@link Layout#key}s. A chunk lies in its viewing's slot or, if an earlier
 * version wrote it, <em>loose</em> under its key, and never in both.
 */
final class HeldEntries {
  private final Storage storage;
  private final Slots slots;
  private boolean anyLoose;

  HeldEntries(Storage storage) {
    this.storage = storage;
    this.slots = new Slots(storage);
  }

  /** Call first, and after a failed write. */
  void reload() {
    slots.reload();
    anyLoose = storage.firstKey(Layout.CHUNKS, Layout.CHUNKS) != null;
  }

  Storage storage() {
    return storage;
  }

  Slots slots() {
    return slots;
  }

  byte @Nullable [] get(byte[] key) {
    if (!Layout.startsWith(key, Layout.CHUNKS)) {
      return storage.get(key);
    }
    Slot slot = slots.of(key);
    byte[] inSlot =
        slot != null && slot.chunkNumberOf(key) <= slot.highestChunk
            ? storage.get(slot.chunkRow(key))
            : null;
    return inSlot == null && anyLoose ? storage.get(key) : inSlot;
  }

  /** What the keys of the chunks that a viewer's tombstone deletes begin with. */
  List<byte[]> prefixesUnder(Tombstone tombstone) {
    boolean everyShow = tombstone.show().equals(Tombstone.EVERY_SHOW);
    return (everyShow ? shows() : List.of(tombstone.show()))
        .stream().map(show -> Layout.chunksOf(show, tombstone.viewer())).toList();
  }

  /** Three seeks for each show. */
  List<Digest> shows() {
    return Stream.of(Layout.CHUNKS, Layout.DIRECTORY, Layout.SHELVES)
        .flatMap(kind -> showsIn(kind).stream())
        .distinct()
        .sorted(Comparator.comparing(Digest::toBytes, Arrays::compareUnsigned))
        .toList();
  }

  /** Takes the two bytes that come before the show in those rows. */
  List<Digest> showsIn(byte[] kind) {
    List<Digest> shows = new ArrayList<>();
    for (byte[] key = storage.firstKey(kind, kind); key != null; ) {
      shows.add(Layout.show(key));
      key = storage.firstKey(kind, Layout.afterAll(Layout.join(kind, shows.getLast().toBytes())));
    }
    return shows;
  }
}
