package com.lumendome.node.control.replica;

import com.lumendome.node.control.history.DiskTrust;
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
  private DiskTrust trust = DiskTrust.LOST;
  boolean failing;
  Runnable duringSync = () -> {};

  /** A backup, which shows as {@code seenAs} once it is put back. */
  SimulatedDisk backup(DiskTrust seenAs) {
    SimulatedDisk copy = new SimulatedDisk();
    copy.written = synced.copy();
    copy.synced = synced.copy();
    copy.writtenTerm = syncedTerm;
    copy.syncedTerm = syncedTerm;
    copy.trust = trust == DiskTrust.LOST ? trust : seenAs;
    return copy;
  }

  void losePower() {
    written = synced.copy();
    writtenTerm = syncedTerm;
    unseal();
  }

  DiskTrust trust() {
    return trust;
  }

  @Override
  public Found load() {
    return new Found(written.copy(), writtenTerm, trust, false);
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
    trust = DiskTrust.OWN;
  }

  @Override
  public void unseal() {
    trust = trust == DiskTrust.OWN ? DiskTrust.UNSURE : trust;
  }

  @Override
  public boolean sealIsBroken() {
    return false;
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
