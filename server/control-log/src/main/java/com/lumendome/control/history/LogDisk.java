package com.lumendome.control.history;

import java.io.IOException;
import java.util.List;

/** Where a node keeps its {@link LogHistory}. One thread at a time uses it, and calls block. */
public interface LogDisk {
  /**
   * What a node finds as it starts.
   *
   * @param term the highest that a member has seen; it may have voted in it
   * @param sure whether the disk is proven to hold all that was synced to it since it was sealed
   */
  record Found(LogHistory history, int term, boolean sure) {}

  /** What cannot be read counts as lost. */
  Found load();

  /** Where to put a snapshot that a later {@link #rewrite} may name. Any thread may call this. */
  SnapshotBytes.Writer newSnapshot(LogPosition at, List<String> members);

  /** Replaces all, in one step. It comes before any other write, and again after a failed one. */
  void rewrite(LogHistory history, int term) throws IOException;

  /** See {@link LogHistory#put}. */
  void append(List<LoggedChange> entries) throws IOException;

  void appendTerm(int term) throws IOException;

  /** Declares that the disk lacks nothing, so that a later start in this boot is sure of it. */
  void seal() throws IOException;

  /** Takes that back. */
  void unseal() throws IOException;

  /** Waits until what was appended would survive a power cut. */
  void sync() throws IOException;
}
