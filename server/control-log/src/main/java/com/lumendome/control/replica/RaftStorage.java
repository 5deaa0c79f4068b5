package com.lumendome.control.replica;

import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.LoggedChange;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.RaftLetter;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.List;

/**
 * A member's log and term, in memory and on its disk, as the library stores them. No vote is kept:
 * a member that starts counts its term as one in which it has voted.
 */
final class RaftStorage implements RaftStore {
  static final String NO_STATE = "";

  final RaftPatience patience = new RaftPatience();

  private final LogHost host;
  private final LogDisk disk;
  private LogHistory history;
  private int term;

  /** Whether the disk has just this history, and takes appends. */
  private boolean onDisk;

  private IOException lastFailure = new IOException("the Raft library has stopped");

  RaftStorage(LogHost host, LogDisk disk, LogHistory history, int term) {
    this.host = host;
    this.disk = disk;
    this.history = history;
    this.term = term;
  }

  LogHistory history() {
    return history;
  }

  int term() {
    return term;
  }

  /** Only while the library does not run. A log that has only grown costs no new snapshot. */
  void replace(LogHistory other, int leastTerm) throws IOException {
    term = Math.max(term, Math.max(leastTerm, other.last().term()));
    boolean grown =
        onDisk && other.snapshot().equals(history.snapshot()) && other.has(history.last());
    onDisk = false;
    if (grown) {
      disk.append(other.between(history.last().index(), other.last().index()));
      disk.appendTerm(term);
      disk.sync();
    } else {
      disk.rewrite(other, term);
    }
    history = other;
    onDisk = true;
  }

  /** The disk has failed, so only a rewrite can be trusted. */
  void distrustDisk() {
    onDisk = false;
  }

  void compact(LogSnapshot snapshot) throws IOException {
    history.compact(snapshot);
    disk.rewrite(history, term);
  }

  /** The library does not say why it has stopped. */
  IOException lastFailure() {
    return lastFailure;
  }

  private void write(LogHost.DiskWork work) throws IOException {
    try {
      work.run();
    } catch (IOException e) {
      lastFailure = e;
      throw e;
    }
  }

  /** The library takes all up to {@code at} for its snapshot, and applies what follows. */
  RestoredRaftState restored(String self, List<String> members, LogPosition at) {
    RaftModelFactory models = RaftLetter.MODELS;
    RaftEndpoint own = new RaftLetter.Peer(self);
    List<RaftEndpoint> all = members.stream().<RaftEndpoint>map(RaftLetter.Peer::new).toList();
    RaftGroupMembersView group =
        models
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(all)
            .setVotingMembers(all)
            .build();
    SnapshotChunk chunk =
        models
            .createSnapshotChunkBuilder()
            .setIndex(at.index())
            .setTerm(at.term())
            .setOperation(NO_STATE)
            .setSnapshotChunkIndex(0)
            .setSnapshotChunkCount(1)
            .setGroupMembersView(group)
            .build();
    SnapshotEntry snapshot =
        models
            .createSnapshotEntryBuilder()
            .setIndex(at.index())
            .setTerm(at.term())
            .setSnapshotChunks(List.of(chunk))
            .setGroupMembersView(group)
            .build();
    return new RestoredRaftState(
        models
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(own)
            .setVoting(true)
            .build(),
        group,
        models.createRaftTermPersistentStateBuilder().setTerm(term).setVotedFor(own).build(),
        at.index() == 0 ? null : snapshot,
        history.between(at.index(), history.last().index()).stream()
            .map(RaftLetter::toStoredModel)
            .toList());
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
    if (state.getTerm() > term) {
      term = state.getTerm();
      write(() -> disk.appendTerm(term));
      flush();
    }
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) throws IOException {
    List<LoggedChange> own = entries.stream().map(RaftLetter::takeFromModel).toList();
    own.forEach(history::put);
    write(() -> disk.append(own));
  }

  @Override
  public void flush() throws IOException {
    long beganMs = host.nowMs();
    write(disk::sync);
    patience.synced(host.nowMs() - beganMs);
  }

  /** The entry that the library stores next replaces them. */
  @Override
  public void truncateLogEntriesFrom(long index) {}

  /** This and the next two concern the library's own snapshots, which hold nothing. */
  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}

  /** The cluster file names the members, and they never change. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}
}
