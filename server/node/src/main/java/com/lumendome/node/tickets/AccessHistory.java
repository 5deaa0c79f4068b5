package com.lumendome.node.tickets;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Optional;

/**
 * The latest changes of a node's rules, so that an asker who has the rules from before them gets
 * only the changes. Any thread may use it.
 */
final class AccessHistory {
  private static final int MAX_STEPS = 256;

  /** An answer of this many takes under 200 kB. */
  static final int MAX_ENTRIES = 2_000;

  private record Step(String tagBefore, AccessRules news) {}

  // Guarded by this.
  private final Deque<Step> steps = new ArrayDeque<>();
  private int entries;

  synchronized void add(String tagBefore, AccessRules news) {
    steps.add(new Step(tagBefore, news));
    entries += news.size();
    while (steps.size() > MAX_STEPS || entries > MAX_ENTRIES) {
      entries -= steps.remove().news().size();
    }
  }

  /** Whether the rules of this tag were this node's lately, and so hold nothing new. */
  synchronized boolean had(String tag) {
    return steps.stream().anyMatch(step -> step.tagBefore().equals(tag));
  }

  /** All that has changed since the newest of these tags, unless none is remembered. */
  synchronized Optional<AccessRules> since(Collection<String> tags) {
    if (tags.stream().noneMatch(this::had)) {
      return Optional.empty();
    }
    AccessRules news = AccessRules.NONE;
    for (Step step : steps.reversed()) {
      news = news.merge(step.news());
      if (tags.contains(step.tagBefore())) {
        break;
      }
    }
    return Optional.of(news);
  }
}
