package com.lumendome.control.wire;

import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of its copy of the log. Release 0.6.1 needs {@code unused}, {@code trust} and
 * {@code rebuilding} in these forms, and gives nothing after them.
 *
 * @param last a member's last entry, committed or not; a follower's last applied one
 * @param members who held the log at its snapshot
 * @param unused whether it knows of no commit since the log was founded or rebuilt
 * @param leader whom a member takes for the leader
 * @param applied the last entry that it knows to be committed
 * @param epoch of its {@link Generation}
 */
public record LogStanding(
    LogPosition last,
    List<String> members,
    boolean unused,
    int term,
    String trust,
    @Nullable String leader,
    Ancestry.@Nullable EntryName applied,
    @Nullable Boolean rebuilding,
    @Nullable Long epoch,
    @Nullable Set<Trait> traits) {

  /** What may be so of a node. */
  public enum Trait {
    /** A member has proof that its disk holds all that it wrote there. */
    SURE,
    REBUILDING,
    /** A member does not vote, and its disk works. */
    CAN_REBUILD,
    /** The log of its own cluster does not continue its copy. */
    PARTED
  }

  private static final String SURE = "OWN";

  /** Of a node that keeps no copy, such as a trace store of release 0.6.1. */
  public static final LogStanding EMPTY =
      new LogStanding(
          LogSnapshot.NONE.at(), List.of(), true, 0, "UNSURE", null, null, null, null, null);

  public static LogStanding of(
      LogHistory history,
      ControlState state,
      int term,
      @Nullable String leader,
      Set<Trait> traits) {
    LogSnapshot snapshot = history.snapshot();
    return new LogStanding(
        history.last(),
        snapshot.members(),
        snapshot.at().beginsGeneration(),
        term,
        traits.contains(Trait.SURE) ? SURE : "UNSURE",
        leader,
        state.lastEntry(),
        traits.contains(Trait.REBUILDING),
        state.generation().epoch(),
        traits);
  }

  public Generation generation() {
    return new Generation(last.generation(), Objects.requireNonNullElse(epoch, Ancestry.NO_EPOCH));
  }

  public boolean has(Trait trait) {
    return switch (trait) {
      case SURE -> SURE.equals(trust);
      case REBUILDING -> Boolean.TRUE.equals(rebuilding);
      case CAN_REBUILD, PARTED -> traits != null && traits.contains(trait);
    };
  }
}
