package com.lumendome.traces.disk;

import com.lumendome.media.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists a disk's slots by viewing. A viewing has one for each generation in which it uploaded, and
 * each generation but the counted one is listed on a <em>shelf</em> of its own. See {@link Layout}.
 */
final class SlotDirectory {
  private final Storage storage;

  /** By {@link Layout#chunksOf} a show, the generations that have a shelf. It may be empty. */
  private final NavigableMap<byte[], Set<Integer>> shelves = new TreeMap<>(Arrays::compareUnsigned);

  private int changes;

  SlotDirectory(Storage storage) {
    this.storage = storage;
  }

  void reload() {
    shelves.clear();
    changes++;
    for (byte[] row = storage.firstKey(Layout.SHELVES, Layout.SHELVES); row != null; ) {
      addShelf(Layout.show(row), ByteBuffer.wrap(row).getInt(Layout.SHOW_END));
      byte[] shelf = Arrays.copyOf(row, Layout.SHOW_END + Integer.BYTES);
      row = storage.firstKey(Layout.SHELVES, Layout.afterAll(shelf));
    }
  }

  List<Integer> shelvesOf(Digest show) {
    return List.copyOf(shelves.getOrDefault(Layout.chunksOf(show), Set.of()));
  }

  /** Grows whenever a shelf may have been added. */
  int changes() {
    return changes;
  }

  void addShelf(Digest show, int generation) {
    if (shelves.computeIfAbsent(Layout.chunksOf(show), _ -> new TreeSet<>()).add(generation)) {
      changes++;
    }
  }

  void removeShelf(Digest show, int generation) {
    shelves.computeIfPresent(
        Layout.chunksOf(show), (_, its) -> its.remove(generation) && its.isEmpty() ? null : its);
  }

  @Nullable Slot find(byte[] viewing, int generation) {
    byte[] listed =
        shelvesOf(Layout.show(viewing)).contains(generation)
            ? storage.get(Layout.onShelf(viewing, generation))
            : null;
    listed = listed == null ? storage.get(Layout.inDirectory(viewing)) : listed;
    Slot slot = listed == null ? null : Slot.decode(listed);
    return slot != null && slot.generation == generation ? slot : null;
  }

  /**
   * The slots of each of the first viewings from this one on. Both are beginnings of chunks' keys.
   */
  List<List<Slot>> viewings(byte[] prefix, byte[] from, int most) {
    NavigableMap<byte[], List<Slot>> found = new TreeMap<>(Arrays::compareUnsigned);
    collect(Layout.inDirectory(prefix), Layout.inDirectory(from), most, found);
    byte[] firstShow = Arrays.copyOf(from, Math.min(from.length, Layout.SHOW_END));
    for (Map.Entry<byte[], Set<Integer>> its : shelves.tailMap(firstShow).entrySet()) {
      byte[] show = its.getKey();
      byte[] narrower = prefix.length > show.length ? prefix : show;
      if (!Layout.startsWith(narrower, prefix)
          || !Layout.startsWith(narrower, show)
          || (found.size() == most && Arrays.compareUnsigned(found.lastKey(), show) < 0)) {
        break;
      }
      byte[] start = Arrays.compareUnsigned(from, narrower) > 0 ? from : narrower;
      for (int generation : its.getValue()) {
        collect(
            Layout.onShelf(narrower, generation), Layout.onShelf(start, generation), most, found);
      }
    }
    return List.copyOf(found.values());
  }

  private void collect(
      byte[] prefix, byte[] from, int most, NavigableMap<byte[], List<Slot>> found) {
    storage.scan(
        prefix,
        from,
        (_, listed) -> {
          Slot slot = Slot.decode(listed);
          found.computeIfAbsent(slot.viewing, _ -> new ArrayList<>(1)).add(slot);
          if (found.size() > most) {
            found.pollLastEntry();
          }
          return found.size() < most || Arrays.compareUnsigned(slot.viewing, found.lastKey()) < 0;
        });
  }
}
