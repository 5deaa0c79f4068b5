package com.lumendome.traces.store;

import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.wire.TraceMessage.Standing;
import java.util.stream.Stream;

/** Gives a store's disk the origin that all disks of its group share; see {@link Ledger#origin}. */
record GroupOrigin(StoreConfig config, Ledger ledger, Replica left, Replica right) {
  /** With no origin to show, its disk would pass for a good one at a peer whose disk is empty. */
  boolean isStray() {
    return ledger.origin() == 0 && (left.isForeign() || right.isForeign());
  }

  /** Whether a peer has been heard whose disk is not foreign. Until then its own may be. */
  boolean isShared() {
    return Stream.of(left, right).anyMatch(peer -> peer.hasSpoken() && !peer.isForeign());
  }

  /** Before it takes anything from that peer. */
  void adopt(Replica peer, boolean hasRoom) {
    Standing theirs = peer.standing();
    if (ledger.origin() == 0
        && hasRoom
        && theirs != null
        && theirs.origin() != 0
        && peer.agrees()
        && !isStray()) {
      ledger.recordOrigin(theirs.origin());
    }
  }

  /** If no disk of the group has an origin, the store whose id sorts first gives them one. */
  void draw(boolean hasRoom) {
    if (ledger.origin() == 0 && hasRoom && leavesOriginToUs(left) && leavesOriginToUs(right)) {
      ledger.recordOrigin(StoreGroups.hash("origin " + config.incarnation()));
    }
  }

  private boolean leavesOriginToUs(Replica peer) {
    Standing theirs = peer.standing();
    return theirs != null && theirs.origin() == 0 && config.name().compareTo(peer.name()) < 0;
  }
}
