package com.lumendome.traces.operator;

import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one read. A group that has lost all its disks meanwhile has another origin, and its
 * empty page must not pass for the end of what the read began with.
 */
final class UnbrokenPages implements StorePages {
  /** Asks a store for its group's origin, which is 0 while the store has none. */
  interface Origins {
    /** Empty if the store is too old to say. */
    OptionalLong of(String store) throws IOException;
  }

  private final StoreGroups groups;
  private final StorePages pages;
  private final Origins origins;
  private final Map<String, Long> firstByStore = new ConcurrentHashMap<>();

  UnbrokenPages(List<List<String>> groups, StorePages pages, Origins origins) {
    this.groups = new StoreGroups(groups);
    this.pages = pages;
    this.origins = origins;
  }

  @Override
  public List<Entry> page(String store, byte @Nullable [] afterKey) throws IOException {
    if (!firstByStore.containsKey(store)) {
      firstByStore.put(store, origins.of(store).orElse(0));
    }
    List<Entry> page = pages.page(store, afterKey);
    if (page.isEmpty() && origins.of(store).stream().anyMatch(now -> isRebuilt(store, now))) {
      throw new IOException(store + " and its group have lost their disks since the read began");
    }
    return page;
  }

  private boolean isRebuilt(String store, long origin) {
    return (origin == 0 ? List.of(store) : groups.groupOf(store))
        .stream()
            .mapToLong(member -> firstByStore.getOrDefault(member, 0L))
            .anyMatch(first -> first != 0 && first != origin);
  }
}
