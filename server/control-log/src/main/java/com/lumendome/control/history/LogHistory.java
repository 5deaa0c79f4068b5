package com.lumendome.control.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A snapshot and the entries after it, as a node keeps them in memory and on disk. In memory it
 * also keeps the last entries before the snapshot, for those who are a little behind.
 */
public final class LogHistory {
  private static final int LEAST_COMPACTED_BYTES = 1 << 20;

  /** Entries are on the heap, so they must not grow as large as the state can. */
  private static final int MOST_COMPACTED_BYTES = 32 << 20;

  /** Of the entries before the snapshot. They never outweigh it either. */
  private static final int MOST_EARLIER_BYTES = 8 << 20;

  private final List<LoggedChange> entries = new ArrayList<>();
  private LogSnapshot snapshot;

  /** What the first of the entries follows. */
  private LogPosition start;

  /** Of those after the snapshot. */
  private long entryBytes;

  public LogHistory(LogSnapshot snapshot) {
    this.snapshot = snapshot;
    start = snapshot.at();
  }

  public LogHistory copy() {
    LogHistory copy = new LogHistory(snapshot);
    copy.entries.addAll(entries);
    copy.start = start;
    copy.entryBytes = entryBytes;
    return copy;
  }

  public LogSnapshot snapshot() {
    return snapshot;
  }

  public LogPosition last() {
    return positionOf(start.index() + entries.size());
  }

  /** Whether it has all the entries above this index. */
  public boolean reachesBackTo(long index) {
    return index >= start.index();
  }

  public boolean has(LogPosition position) {
    if (!reachesBackTo(position.index()) || position.index() > last().index()) {
      return false;
    }
    LogPosition own = positionOf(position.index());
    return own.id() == position.id() && own.term() == position.term();
  }

  private LogPosition positionOf(long index) {
    if (index == start.index()) {
      return start;
    }
    LoggedChange entry = entry(index);
    return new LogPosition(snapshot.at().cluster(), entry.term(), index, entry.change().id());
  }

  public LoggedChange entry(long index) {
    return entries.get(countUpTo(index) - 1);
  }

  /** A view, of the entries above one index and up to another. */
  public List<LoggedChange> between(long after, long upTo) {
    return entries.subList(countUpTo(after), countUpTo(upTo));
  }

  /** Those after the snapshot. */
  public List<LoggedChange> entries() {
    return Collections.unmodifiableList(between(snapshot.at().index(), last().index()));
  }

  /** Makes this the last entry, in place of any at or above its index. */
  public void put(LoggedChange entry) {
    List<LoggedChange> replaced = entries.subList(countUpTo(entry.index() - 1), entries.size());
    entryBytes -= bytesOf(replaced);
    replaced.clear();
    entries.add(entry);
    entryBytes += entry.size();
  }

  /**
   * Whether the state at this index should become the snapshot. That is so once the entries
   * outweigh the snapshot, so that a change costs little more as the state grows. It is also so at
   * a generation's first commit, which puts the cluster's id on disk.
   */
  public boolean isDueForCompaction(long committed) {
    SnapshotBytes saved = snapshot.bytes();
    return committed > snapshot.at().index()
        && (snapshot.at().beginsGeneration()
            || saved.isDamaged()
            || entryBytes
                > Math.clamp(saved.length(), LEAST_COMPACTED_BYTES, MOST_COMPACTED_BYTES));
  }

  public void compact(LogSnapshot later) {
    entryBytes -= bytesOf(between(snapshot.at().index(), later.at().index()));
    snapshot = later;
    long first = later.at().index();
    long room = Math.min(later.bytes().length(), MOST_EARLIER_BYTES);
    for (; first > start.index() && entry(first).size() <= room; first--) {
      room -= entry(first).size();
    }
    LogPosition kept = first == later.at().index() ? later.at() : positionOf(first);
    entries.subList(0, countUpTo(first)).clear();
    start = kept;
  }

  private static long bytesOf(List<LoggedChange> range) {
    return range.stream().mapToLong(LoggedChange::size).sum();
  }

  private int countUpTo(long index) {
    return Math.toIntExact(index - start.index());
  }
}
