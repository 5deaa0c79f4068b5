package com.lumendome.control.wire;

import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.LoggedChange;
import java.util.List;

/**
 * A node's answer to one that has the log up to some position.
 *
 * @param snapshot the answering node's, which the asker needs first if it is {@link Fit#BEHIND}
 * @param end the last index that the answering node could give
 * @param via the nodes through which it hears the leader, itself last; empty if it does not
 * @param vouches whether it is a follower that has caught up
 */
public record FeedPage(
    Fit fit,
    List<LoggedChange> entries,
    LogPosition snapshot,
    List<String> members,
    int snapshotBytes,
    long end,
    List<String> via,
    boolean vouches) {
  /** How the asker's position relates to the answering node's log. */
  public enum Fit {
    ON_IT,
    BEHIND,
    AHEAD,
    FORKED,
    FOREIGN
  }

  public static FeedPage of(
      LogHistory history, long end, LogPosition after, List<String> via, boolean vouches) {
    LogSnapshot snapshot = history.snapshot();
    Fit fit;
    if (after.isForeignTo(snapshot.at())) {
      fit = Fit.FOREIGN;
    } else if (after.index() < snapshot.at().index() && !history.has(after)) {
      fit = Fit.BEHIND;
    } else if (after.index() > end) {
      fit = Fit.AHEAD;
    } else {
      fit = history.has(after) ? Fit.ON_IT : Fit.FORKED;
    }
    List<LoggedChange> entries =
        fit == Fit.ON_IT ? LoggedChange.batch(history.between(after.index(), end)) : List.of();
    return new FeedPage(
        fit,
        entries,
        snapshot.at(),
        snapshot.members(),
        snapshot.bytes().length(),
        end,
        via,
        vouches);
  }

  /** Whether it is better to wait for an entry than to send this. */
  boolean isIdle() {
    return !via.isEmpty() && entries.isEmpty() && (fit == Fit.ON_IT || fit == Fit.AHEAD);
  }
}
