package com.lumendome.traces.store;

import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.wire.TraceMessage.Standing;
import java.util.stream.Stream;

/**
 * Gives a store's disk the lineage that all disks of its group share; see {@link Ledger#lineage}.
 */
record GroupLineage(StoreConfig config, Ledger ledger, Replica left, Replica right) {
  /** With no lineage to show, its disk would pass for a good one at a peer whose disk is empty. */
  boolean isStray() {
    return ledger.lineage() == 0 && (left.isForeign() || right.isForeign());
  }

  /** Whether a peer has been heard whose disk is not foreign. Until then its own may be. */
  boolean isShared() {
    return Stream.of(left, right).anyMatch(peer -> peer.hasSpoken() && !peer.isForeign());
  }

  /** Before it takes anything from that peer. */
  void adopt(Replica peer, boolean hasRoom) {
    Standing theirs = peer.standing();
    if (ledger.lineage() == 0
        && hasRoom
        && theirs != null
        && theirs.lineage() != 0
        && peer.agrees()
        && !isStray()) {
      ledger.recordLineage(theirs.lineage());
    }
  }

  /** If no disk of the group has a lineage, the store whose id sorts first gives them one. */
  void draw(boolean hasRoom) {
    if (ledger.lineage() == 0 && hasRoom && leavesLineageToUs(left) && leavesLineageToUs(right)) {
      ledger.recordLineage(StoreGroups.hash("lineage " + config.incarnation()));
    }
  }

  private boolean leavesLineageToUs(Replica peer) {
    Standing theirs = peer.standing();
    return theirs != null && theirs.lineage() == 0 && config.name().compareTo(peer.name()) < 0;
  }
}
