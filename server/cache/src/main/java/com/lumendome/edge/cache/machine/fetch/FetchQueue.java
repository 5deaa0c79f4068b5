package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.transport.pacing.FetchClass;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fetches that wait for their turn, by {@link FetchClass} and then by deadline. */
final class FetchQueue {
  /** Of each layer. */
  static final int MAX_QUEUED = 16_384;

  private static final Comparator<Fetch<?>> BY_DEADLINE =
      Comparator.<Fetch<?>>comparingLong(fetch -> fetch.need.dueAtMs())
          .thenComparingLong(fetch -> fetch.number);

  private final NavigableSet<Fetch<?>> base = new TreeSet<>(BY_DEADLINE);
  private final NavigableSet<Fetch<?>> sharp = new TreeSet<>(BY_DEADLINE);

  /**
   * The fetch's need must not change until it has left.
   *
   * @return the one that can wait longest, if the queue has no room for it any more
   */
  @Nullable Fetch<?> add(Fetch<?> fetch) {
    NavigableSet<Fetch<?>> layer = layerOf(fetch);
    layer.add(fetch);
    return layer.size() > MAX_QUEUED ? layer.removeLast() : null;
  }

  /** Whether it was there. */
  boolean remove(Fetch<?> fetch) {
    return layerOf(fetch).remove(fetch);
  }

  /** Of the sharp tiles that have a deadline. */
  long pressingBytes() {
    return sharp.stream().takeWhile(it -> it.need.hasDeadline()).mapToLong(it -> it.bytes).sum();
  }

  boolean isEmpty() {
    return base.isEmpty() && sharp.isEmpty();
  }

  @Nullable Fetch<?> first(long nowMs) {
    if (base.isEmpty() || sharp.isEmpty()) {
      return isEmpty() ? null : (base.isEmpty() ? sharp : base).getFirst();
    }
    boolean baseFirst =
        base.getFirst().classAt(nowMs).compareTo(sharp.getFirst().classAt(nowMs)) <= 0;
    return (baseFirst ? base : sharp).getFirst();
  }

  /** Takes sharp fetches out of the queue, and returns them. */
  List<Fetch<?>> withdrawSharp(Predicate<Fetch<?>> which) {
    List<Fetch<?>> taken = sharp.stream().filter(which).toList();
    taken.forEach(sharp::remove);
    return taken;
  }

  private NavigableSet<Fetch<?>> layerOf(Fetch<?> fetch) {
    return fetch.sharp ? sharp : base;
  }
}
