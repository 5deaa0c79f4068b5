package com.lumendome.traces.disk;

import com.lumendome.node.http.Json;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.ExpiryVote;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Chunks carry no date, so a store notes now and then how far each stream has come. Whatever lies
 * before such a mark is at least as old as the mark.
 *
 * <p>No mark and no vote rests on one clock: each needs a peer that says the same at that moment.
 */
public final class ChunkAges {
  /**
   * A chunk outlives its time by up to this. Each mark ends in a purge, which rewrites the store.
   */
  private static final Duration LONGEST_STEP = Duration.ofDays(1).minusMinutes(5);

  /** A vote is final, so it waits out a clock that slips or a cluster file that is half saved. */
  private static final int MOST_LOOKS = 60;

  private static final int FEWEST_LOOKS = 3;

  /** How far each stream had come, by the wall clock in ms. */
  public record Marks(NavigableMap<Long, Map<Long, Long>> heads) {
    public Marks {
      Json.requirePresent(heads);
      heads.values().forEach(Json::requirePresent);
      heads.values().forEach(mark -> mark.values().forEach(Json::requirePresent));
    }
  }

  private final String store;
  private final Ledger ledger;
  private final Storage storage;
  private Instant markedAt = Instant.EPOCH;
  private Map<Long, Long> marked = Map.of();
  private int looks;
  private long lowestCutoffMs;

  public ChunkAges(String store, Ledger ledger, Storage storage) {
    this.store = store;
    this.ledger = ledger;
    this.storage = storage;
  }

  /**
   * Call once a second. Leaves a mark if one is due, and votes for the expiry of what lies before
   * those that have been too old for a while. Throws {@link Storage.WriteFailedException}.
   *
   * @param peers the readings of those that answer now
   * @param mayWrite is asked only when there is something to write
   */
  public void tick(ClockReading own, List<ClockReading> peers, BooleanSupplier mayWrite) {
    if (own.equals(ClockReading.NONE) || peers.isEmpty()) {
      looks = 0;
      return;
    }
    // A mark that is dated too late only keeps chunks longer.
    long peersMs = peers.stream().mapToLong(ClockReading::nowMs).min().orElseThrow();
    markIfDue(Instant.ofEpochMilli(Math.max(own.nowMs(), peersMs)), own.keep(), mayWrite);

    long peersCutoffMs = peers.stream().mapToLong(ClockReading::cutoffMs).max().orElseThrow();
    long cutoffMs = Math.min(own.cutoffMs(), peersCutoffMs);
    lowestCutoffMs = looks == 0 ? cutoffMs : Math.min(lowestCutoffMs, cutoffMs);
    if (cutoffMs == ClockReading.NEVER) {
      looks = 0;
    } else if (++looks
        >= Math.clamp(own.keep().orElseThrow().toSeconds() / 20, FEWEST_LOOKS, MOST_LOOKS)) {
      looks = 0;
      voteOnMarksUntil(lowestCutoffMs, mayWrite);
    }
  }

  private void markIfDue(Instant now, Optional<Duration> keep, BooleanSupplier mayWrite) {
    if (Duration.between(markedAt, now).abs().compareTo(step(keep)) >= 0
        && !marked.equals(ledger.heads())
        && mayWrite.getAsBoolean()) {
      ledger.apply(List.of(mark(now.toEpochMilli(), ledger.heads())));
      markedAt = now;
      marked = Map.copyOf(ledger.heads());
    }
  }

  /** Those that have not yet led to a vote. */
  public Marks marks() {
    return marksUntil(Long.MAX_VALUE);
  }

  /**
   * Fills the gaps in this store's marks, or the chunks that it has copied would count their age
   * anew. It takes only what both peers say, so one wrong clock still deletes nothing. Throws
   * {@link Storage.WriteFailedException}.
   */
  public void learn(Marks left, Marks right, Optional<Duration> keep) {
    NavigableMap<Long, Map<Long, Long>> own = marks().heads();
    Set<Long> times = new TreeSet<>(left.heads().keySet());
    times.addAll(right.heads().keySet());
    Map<Long, Long> byLeft = new TreeMap<>();
    Map<Long, Long> byRight = new TreeMap<>();
    Map<Long, Long> taken = Map.of();
    List<Storage.Change> changes = new ArrayList<>();
    for (long atMs : times) {
      raise(byLeft, left.heads().getOrDefault(atMs, Map.of()));
      raise(byRight, right.heads().getOrDefault(atMs, Map.of()));
      Map<Long, Long> byBoth = new TreeMap<>(byLeft);
      byBoth.keySet().retainAll(byRight.keySet());
      byBoth.replaceAll((stream, head) -> Math.min(head, byRight.getOrDefault(stream, 0L)));
      Long ownMs = own.floorKey(atMs);
      if (!byBoth.equals(taken) && (ownMs == null || atMs - ownMs > step(keep).toMillis())) {
        changes.add(mark(atMs, byBoth));
        taken = byBoth;
      }
    }
    if (!changes.isEmpty()) {
      ledger.apply(changes);
    }
  }

  private static Duration step(Optional<Duration> keep) {
    return keep.map(time -> time.dividedBy(4))
        .filter(quarter -> quarter.compareTo(LONGEST_STEP) < 0)
        .orElse(LONGEST_STEP);
  }

  private static Storage.Change mark(long atMs, Map<Long, Long> heads) {
    ByteBuffer value = ByteBuffer.allocate(heads.size() * Position.BYTES);
    heads.forEach((stream, head) -> value.putLong(stream).putLong(head));
    return new Storage.Change(key(atMs), value.array());
  }

  private static byte[] key(long atMs) {
    return ByteBuffer.allocate(9).put(Layout.MARKS).putLong(atMs).array();
  }

  private static void raise(Map<Long, Long> heads, Map<Long, Long> more) {
    more.forEach((stream, head) -> heads.merge(stream, head, Math::max));
  }

  private Marks marksUntil(long untilMs) {
    NavigableMap<Long, Map<Long, Long>> found = new TreeMap<>();
    storage.scan(
        Layout.MARKS,
        Layout.MARKS,
        (key, value) -> {
          long atMs = ByteBuffer.wrap(key).getLong(1);
          if (atMs > untilMs) {
            return false;
          }
          Map<Long, Long> heads = new TreeMap<>();
          for (ByteBuffer in = ByteBuffer.wrap(value); in.hasRemaining(); ) {
            heads.put(in.getLong(), in.getLong());
          }
          found.put(atMs, heads);
          return true;
        });
    return new Marks(found);
  }

  private void voteOnMarksUntil(long untilMs, BooleanSupplier mayWrite) {
    Map<Long, Map<Long, Long>> due = marksUntil(untilMs).heads();
    if (!due.isEmpty() && mayWrite.getAsBoolean()) {
      Map<Long, Long> old = new TreeMap<>();
      due.values().forEach(heads -> raise(old, heads));
      old.forEach(
          (stream, through) -> {
            if (ledger.deletes().expiries().eraserOf(stream, through) == null) {
              ledger.add(new ExpiryVote(store, stream, through).tombstone());
            }
          });
      ledger.apply(due.keySet().stream().map(atMs -> new Storage.Change(key(atMs), null)).toList());
    }
  }
}
