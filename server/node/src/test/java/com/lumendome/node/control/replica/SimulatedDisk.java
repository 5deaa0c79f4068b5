package com.lumendome.node.control.replica;

import com.lumendome.node.control.history.LogDisk;
import com.lumendome.node.control.history.LogHistory;
import com.lumendome.node.control.history.LogSnapshot;
import com.lumendome.node.control.history.LoggedChange;
import java.io.IOException;
import java.util.List;

/** A disk in memory, which loses what was not synced when its machine loses power. */
final class SimulatedDisk implements LogDisk {
  private LogHistory written = new LogHistory(LogSnapshot.NONE);
  private LogHistory synced = written.copy();
  private int writtenTerm;
  private int syncedTerm;
  private boolean sure;
  boolean failing;
  Runnable duringSync = () -> {};

  /** Files or an image, for which no witness vouches once they are put back. */
  SimulatedDisk backup() {
    SimulatedDisk copy = withMemory();
    copy.sure = false;
    return copy;
  }

  /** A snapshot of the whole machine, which brings its witness back too. */
  SimulatedDisk withMemory() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.written = synced.copy();
    copy.synced = synced.copy();
    copy.writtenTerm = syncedTerm;
    copy.syncedTerm = syncedTerm;
    copy.sure = sure;
    return copy;
  }

  void losePower() {
    written = synced.copy();
    writtenTerm = syncedTerm;
    unseal();
  }

  boolean isSure() {
    return sure;
  }

  @Override
  public Found load() {
    return new Found(written.copy(), writtenTerm, sure);
  }

  @Override
  public void rewrite(LogHistory history, int term) throws IOException {
    check();
    written = history.copy();
    writtenTerm = term;
    sync();
  }

  @Override
  public void append(List<LoggedChange> entries) throws IOException {
    check();
    entries.forEach(written::put);
  }

  @Override
  public void appendTerm(int term) throws IOException {
    check();
    writtenTerm = term;
  }

  @Override
  public void seal() throws IOException {
    sync();
    sure = true;
  }

  @Override
  public void unseal() {
    sure = false;
  }

  @Override
  public void sync() throws IOException {
    check();
    duringSync.run();
    synced = written.copy();
    syncedTerm = writtenTerm;
  }

  private void check() throws IOException {
    if (failing) {
      throw new IOException("no space left");
    }
  }
}
