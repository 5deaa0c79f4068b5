package com.lumendome.traces.operator;

import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Short reads that begin at a key. A store that has failed one is the spare of the next, so a hung
 * one costs a single timeout.
 */
final class KeyReads {
  private final List<List<String>> groups;
  private final StorePages pages;
  private final Set<String> failed = ConcurrentHashMap.newKeySet();

  KeyReads(List<List<String>> groups, StorePages pages) {
    this.groups = groups;
    this.pages = pages;
  }

  MergedRead after(byte[] key) {
    Comparator<String> failedLast = Comparator.comparing(Set.copyOf(failed)::contains);
    return new MergedRead(
        groups.stream().map(group -> group.stream().sorted(failedLast).toList()).toList(),
        (store, after) -> {
          try {
            return pages.page(store, after == null ? key : after);
          } catch (IOException e) {
            failed.add(store);
            throw e;
          }
        });
  }

  /**
   * Counts the chunks under these prefixes, up to {@code most}. A restore can put a chunk in a
   * second group, so the groups' own counts may add up to too much.
   *
   * @return nothing if there are none, or if a group cannot be read
   */
  OptionalLong count(List<byte[]> keyPrefixes, long most) {
    long chunks = 0;
    for (byte[] prefix : keyPrefixes) {
      MergedRead read = after(prefix);
      for (Entry next;
          chunks < most
              && (next = read.next()) != null
              && Layout.startsWith(Layout.key(next), prefix); ) {
        chunks++;
      }
      if (!read.gaps().isEmpty()) {
        return OptionalLong.empty();
      }
    }
    return chunks == 0 ? OptionalLong.empty() : OptionalLong.of(chunks);
  }
}
