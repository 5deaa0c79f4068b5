package com.lumendome.control.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A snapshot and the entries after it, as a node keeps them in memory and on disk. */
public final class LogHistory {
  private static final int LEAST_COMPACTED_BYTES = 1 << 20;

  private final List<LoggedChange> entries = new ArrayList<>();
  private LogSnapshot snapshot;
  private long entryBytes;

  public LogHistory(LogSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  public LogHistory copy() {
    LogHistory copy = new LogHistory(snapshot);
    entries.forEach(copy::put);
    return copy;
  }

  public LogSnapshot snapshot() {
    return snapshot;
  }

  public LogPosition last() {
    return positionOf(snapshot.at().index() + entries.size());
  }

  public boolean has(LogPosition position) {
    if (position.index() < snapshot.at().index() || position.index() > last().index()) {
      return false;
    }
    LogPosition own = positionOf(position.index());
    return own.id() == position.id() && own.term() == position.term();
  }

  private LogPosition positionOf(long index) {
    if (index == snapshot.at().index()) {
      return snapshot.at();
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

  public List<LoggedChange> entries() {
    return Collections.unmodifiableList(entries);
  }

  /** Makes this the last entry, in place of any at or above its index. */
  public void put(LoggedChange entry) {
    drop(entries.subList(countUpTo(entry.index() - 1), entries.size()));
    entries.add(entry);
    entryBytes += entry.size();
  }

  /**
   * Whether the state at this index should become the snapshot. That is so once the entries
   * outweigh the snapshot, so a change costs the same however large the state is. It is also so at
   * a generation's first commit, which puts the cluster's id on disk.
   */
  public boolean isDueForCompaction(long committed) {
    return committed > snapshot.at().index()
        && (snapshot.at().beginsGeneration()
            || entryBytes > Math.max(LEAST_COMPACTED_BYTES, snapshot.bytes().length));
  }

  public void compact(LogSnapshot later) {
    drop(entries.subList(0, countUpTo(later.at().index())));
    snapshot = later;
  }

  private void drop(List<LoggedChange> range) {
    entryBytes -= range.stream().mapToLong(LoggedChange::size).sum();
    range.clear();
  }

  private int countUpTo(long index) {
    return Math.toIntExact(index - snapshot.at().index());
  }
}
