package com.lumendome.traces;

import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ExpiryVote;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How much of each stream has expired, by the {@link ExpiryVote}s of two stores. */
public final class Expiries {
  /** For each stream, each store's highest vote. */
  private final Map<Long, Map<String, ExpiryVote>> votes = new HashMap<>();

  /** For each stream, the second highest of those. */
  private final Map<Long, ExpiryVote> agreed = new TreeMap<>();

  void learn(ExpiryVote vote) {
    Comparator<ExpiryVote> lowestFirst = Comparator.comparingLong(ExpiryVote::through);
    Map<String, ExpiryVote> byStore = votes.computeIfAbsent(vote.stream(), _ -> new TreeMap<>());
    byStore.merge(vote.store(), vote, BinaryOperator.maxBy(lowestFirst));
    byStore.values().stream()
        .sorted(lowestFirst.reversed())
        .skip(1)
        .findFirst()
        .ifPresent(second -> agreed.put(vote.stream(), second));
  }

  Stream<ExpiryVote> highestVotes() {
    return votes.values().stream().flatMap(byStore -> byStore.values().stream());
  }

  /** The tombstone that takes this entry's place in its stream, if it has expired. */
  public Entry.@Nullable Tombstone eraserOf(long stream, long number) {
    ExpiryVote cut = agreed.get(stream);
    return cut != null && number <= cut.through() ? cut.tombstone() : null;
  }

  /** The number of the stream's last entry that has expired, or 0. */
  public long through(long stream) {
    ExpiryVote cut = agreed.get(stream);
    return cut == null ? 0 : cut.through();
  }

  /** Whether any store has voted for the entry's expiry, so that one more vote may take it. */
  public boolean isDoomed(long stream, long number) {
    return votes.getOrDefault(stream, Map.of()).values().stream()
        .anyMatch(vote -> number <= vote.through());
  }

  /** For a chunk that lay in two streams, and that an earlier version erased with the first. */
  public Entry.@Nullable Tombstone anyEraser() {
    return agreed.values().stream().findFirst().map(ExpiryVote::tombstone).orElse(null);
  }
}
