package com.lumendome.traces.operator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far two stores of a group have come in each stream. No other group has those streams. */
public record GroupHeads(Map<Long, Long> byStream) {
  static GroupHeads ofTwoAmong(List<GroupHeads> stores) {
    Map<Long, Long> highest = new HashMap<>();
    Map<Long, Long> second = new TreeMap<>();
    for (GroupHeads store : stores) {
      store.byStream.forEach(
          (stream, head) -> {
            second.merge(stream, Math.min(head, highest.getOrDefault(stream, 0L)), Math::max);
            highest.merge(stream, head, Math::max);
          });
    }
    second.values().removeIf(head -> head == 0);
    return new GroupHeads(second);
  }

  /** Whether these are older copies of the disks that had the other heads, and not new disks. */
  boolean areRolledBackFrom(GroupHeads other) {
    return !follow(other) && other.byStream.keySet().stream().anyMatch(byStream::containsKey);
  }

  /** Whether these are the disks that had the earlier heads, and not empty ones or older copies. */
  boolean follow(GroupHeads earlier) {
    return !earlier.byStream.isEmpty()
        && earlier.byStream.entrySet().stream()
            .allMatch(it -> byStream.getOrDefault(it.getKey(), 0L) >= it.getValue());
  }
}
