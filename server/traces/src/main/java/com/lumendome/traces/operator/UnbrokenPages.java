package com.lumendome.traces.operator;

import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one read. A group that has lost all its disks meanwhile has another lineage, and its
 * empty page must not pass for the end of what the read began with.
 */
final class UnbrokenPages implements StorePages {
  /** Asks a store for its group's lineage, which is 0 while the store has none. */
  interface Lineages {
    long of(String store) throws IOException;
  }

  private final StoreGroups groups;
  private final StorePages pages;
  private final Lineages lineages;
  private final Map<String, Long> firstByStore = new ConcurrentHashMap<>();

  UnbrokenPages(List<List<String>> groups, StorePages pages, Lineages lineages) {
    this.groups = new StoreGroups(groups);
    this.pages = pages;
    this.lineages = lineages;
  }

  @Override
  public List<Entry> page(String store, byte @Nullable [] afterKey) throws IOException {
    if (!firstByStore.containsKey(store)) {
      firstByStore.put(store, lineages.of(store));
    }
    List<Entry> page = pages.page(store, afterKey);
    if (page.isEmpty() && isRebuilt(store, lineages.of(store))) {
      throw new IOException(store + " and its group have lost their disks since the read began");
    }
    return page;
  }

  private boolean isRebuilt(String store, long lineage) {
    return (lineage == 0 ? List.of(store) : groups.groupOf(store))
        .stream()
            .mapToLong(member -> firstByStore.getOrDefault(member, 0L))
            .anyMatch(first -> first != 0 && first != lineage);
  }
}
