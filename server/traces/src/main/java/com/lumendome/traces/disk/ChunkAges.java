package com.lumendome.traces.disk;

import com.lumendome.host.Json;
import com.lumendome.traces.MeasuredTime;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.ExpiryVote;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Chunks carry no date, so a store notes now and then how far each stream has come. Whatever lies
 * before such a mark is at least as old as the mark.
 *
 * <p>Marks are dated in {@link MeasuredTime}. A vote needs a peer whose setting is as short.
 */
public final class ChunkAges {
  /** A chunk outlives its time by up to this. Each mark ends in votes, which stay for good. */
  private static final Duration LONGEST_STEP = Duration.ofDays(1).minusMinutes(5);

  /** A vote is final, so it waits out a cluster file that is half saved. */
  private static final int MOST_LOOKS = 60;

  private static final int FEWEST_LOOKS = 3;

  /** So much of its chunks' age is lost, besides the stop itself, if a whole group reboots. */
  private static final long SAVE_MS = 60_000;

  /**
   * How far each stream had come.
   *
   * @param heads by the store's wall clock as it is now, in ms
   * @param nowMs that clock
   */
  public record Marks(NavigableMap<Long, Map<Long, Long>> heads, long nowMs) {
    public Marks {
      Json.requirePresent(heads);
      heads.values().forEach(Json::requirePresent);
      heads.values().forEach(mark -> mark.values().forEach(Json::requirePresent));
    }
  }

  private final String store;
  private final Ledger ledger;
  private final Storage storage;
  private final MeasuredTime time;
  private long markedMs = Long.MIN_VALUE;
  private long savedMs = Long.MIN_VALUE;
  private Map<Long, Long> marked = Map.of();
  private List<ClockReading> peers = List.of();
  private int looks;
  private long lowestCutoffMs;

  public ChunkAges(String store, Ledger ledger, Storage storage) {
    this.store = store;
    this.ledger = ledger;
    this.storage = storage;
    this.time = new MeasuredTime(MeasuredTime.later(storage.get(Layout.TIME_KEY), storage.scrap()));
  }

  /** Takes the readings of the peers that answer now, which may have measured this store's stop. */
  public void compare(List<ClockReading> readings) {
    peers = readings;
    if (time.isKnown()) {
      time.compare(readings);
    }
  }

  /** Call often, and before all else. */
  public void advance(ClockReading own) {
    time.advance(own);
  }

  /**
   * Call once a second. Leaves a mark if one is due, and votes for the expiry of what lies before
   * those that have been too old for a while. Throws {@link Storage.WriteFailedException}.
   *
   * @param isEnrolled whether it has heard its peers since the start, or needs none
   * @param mayWrite is asked only when there is something to write
   */
  public void tick(boolean hasRoom, boolean isEnrolled, BooleanSupplier mayWrite) {
    if (!time.isKnown()) {
      return;
    }
    ClockReading own = time.reading();
    markIfDue(own.keep(), mayWrite);
    if (time.nowMs() - SAVE_MS >= savedMs && isEnrolled) {
      saveTime(hasRoom);
    }
    long peersKeepMs =
        peers.stream().mapToLong(ClockReading::keepMs).min().orElse(ClockReading.FOR_EVER);
    long keepMs = Math.max(own.keepMs(), peersKeepMs);
    if (keepMs == ClockReading.FOR_EVER) {
      looks = 0;
      return;
    }
    long cutoffMs = time.nowMs() - keepMs;
    lowestCutoffMs = looks == 0 ? cutoffMs : Math.min(lowestCutoffMs, cutoffMs);
    if (++looks >= Math.clamp(own.keepMs() / 20_000, FEWEST_LOOKS, MOST_LOOKS)) {
      looks = 0;
      voteOnMarksUntil(lowestCutoffMs, mayWrite);
    }
  }

  /** A write to a full disk would lend out the room that is held for deletes. */
  private void saveTime(boolean hasRoom) {
    if (hasRoom) {
      writeDated(List.of());
    } else {
      storage.keepScrap(time.save());
      savedMs = time.nowMs();
    }
  }

  private void markIfDue(Optional<Duration> keep, BooleanSupplier mayWrite) {
    if (time.nowMs() - step(keep).toMillis() >= markedMs
        && !marked.equals(ledger.heads())
        && mayWrite.getAsBoolean()) {
      writeDated(List.of(mark(time.nowMs(), ledger.heads())));
      markedMs = time.nowMs();
      marked = Map.copyOf(ledger.heads());
    }
  }

  private void writeDated(List<Storage.Change> marks) {
    Storage.Change now = new Storage.Change(Layout.TIME_KEY, time.save());
    ledger.apply(Stream.concat(marks.stream(), Stream.of(now)).toList());
    savedMs = time.nowMs();
  }

  /** Those that have not yet led to a vote. */
  public Marks marks() {
    long wallMs = time.reading().wallMs();
    return new Marks(
        time.isKnown()
            ? shifted(marksUntil(Long.MAX_VALUE), wallMs - time.nowMs())
            : new TreeMap<>(),
        wallMs);
  }

  private NavigableMap<Long, Map<Long, Long>> inOwnTime(Marks marks) {

    return shifted(marks.heads(), time.nowMs() - marks.nowMs());
  }

  private static NavigableMap<Long, Map<Long, Long>> shifted(
      NavigableMap<Long, Map<Long, Long>> marks, long byMs) {
    NavigableMap<Long, Map<Long, Long>> moved = new TreeMap<>();
    marks.forEach((atMs, heads) -> moved.put(atMs + byMs, heads));
    return moved;
  }

  /**
   * Fills the gaps in this store's marks, or the chunks that it has copied would count their age
   * anew. It takes only what both peers say, since one may be wrong. Throws {@link
   * Storage.WriteFailedException}.
   */
  public void learn(Marks left, Marks right, Optional<Duration> keep) {
    NavigableMap<Long, Map<Long, Long>> own = marksUntil(Long.MAX_VALUE);
    NavigableMap<Long, Map<Long, Long>> ofLeft = inOwnTime(left);
    NavigableMap<Long, Map<Long, Long>> ofRight = inOwnTime(right);
    Set<Long> times = new TreeSet<>(ofLeft.keySet());
    times.addAll(ofRight.keySet());
    Map<Long, Long> byLeft = new TreeMap<>();
    Map<Long, Long> byRight = new TreeMap<>();
    Map<Long, Long> taken = Map.of();
    List<Storage.Change> changes = new ArrayList<>();
    for (long atMs : times) {
      raise(byLeft, ofLeft.getOrDefault(atMs, Map.of()));
      raise(byRight, ofRight.getOrDefault(atMs, Map.of()));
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
      writeDated(changes);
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

  private NavigableMap<Long, Map<Long, Long>> marksUntil(long untilMs) {
    NavigableMap<Long, Map<Long, Long>> found = new TreeMap<>();
    storage.scan(
        Layout.MARKS,
        Layout.MARKS,
        (key, value) -> {
          long atMs = ByteBuffer.wrap(key).getLong(1);
          Map<Long, Long> heads = new TreeMap<>();
          for (ByteBuffer in = ByteBuffer.wrap(value); in.hasRemaining(); ) {
            heads.put(in.getLong(), in.getLong());
          }
          found.put(atMs, heads);
          return true;
        });
    return found.headMap(untilMs, true);
  }

  private void voteOnMarksUntil(long untilMs, BooleanSupplier mayWrite) {
    Map<Long, Map<Long, Long>> due = marksUntil(untilMs);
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
