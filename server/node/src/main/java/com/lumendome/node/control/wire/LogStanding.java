package com.lumendome.node.control.wire;

import com.lumendome.node.control.history.Ancestry;
import com.lumendome.node.control.history.DiskTrust;
import com.lumendome.node.control.history.LogHistory;
import com.lumendome.node.control.history.LogPosition;
import com.lumendome.node.control.history.LogSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of its copy of the log.
 *
 * @param last a member's last entry, committed or not; a follower's last applied one
 * @param members who held the log at its snapshot
 * @param unused whether it knows of no commit since the log was founded or rebuilt
 * @param leader whom a member takes for the leader
 * @param applied the last entry that it knows to be committed; release 0.6.0 does not say
 * @param rebuilding true if this member is rebuilding the log
 */
public record LogStanding(
    LogPosition last,
    List<String> members,
    boolean unused,
    int term,
    DiskTrust trust,
    @Nullable String leader,
    Ancestry.@Nullable EntryName applied,
    @Nullable Boolean rebuilding) {
  public static final LogStanding EMPTY =
      of(new LogHistory(LogSnapshot.NONE), 0, DiskTrust.LOST, null, null, false);

  public static LogStanding of(
      LogHistory history,
      int term,
      DiskTrust trust,
      @Nullable String leader,
      Ancestry.@Nullable EntryName applied,
      boolean rebuilding) {
    LogSnapshot snapshot = history.snapshot();
    return new LogStanding(
        history.last(),
        snapshot.members(),
        snapshot.at().beginsGeneration(),
        term,
        trust,
        leader,
        applied,
        rebuilding);
  }
}
