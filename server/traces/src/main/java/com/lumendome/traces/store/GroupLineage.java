package com.lumendome.traces.store;

import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.wire.TraceMessage.Standing;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Gives a store's disk the lineage that all disks of its group share; see {@link Ledger#lineage}.
 */
record GroupLineage(StoreConfig config, Ledger ledger, Replica left, Replica right) {
  /** With no lineage to show, its disk would pass for a good one at a peer whose disk is empty. */
  boolean isStray() {
    return ledger.lineage() == 0 && (left.isForeign() || right.isForeign());
  }

  /** Before it takes anything from that peer. */
  void adopt(Replica peer, BooleanSupplier makeRoom) {
    Standing theirs = peer.standing();
    if (ledger.lineage() == 0
        && theirs != null
        && theirs.lineage() != 0
        && peer.agrees()
        && !isStray()
        && makeRoom.getAsBoolean()) {
      ledger.recordLineage(theirs.lineage());
    }
  }

  /**
   * If no disk of the group has a lineage, the store whose id sorts first gives them one. Call with
   * all that both peers hold. Chunks and deletes are then from release 0.4.0 or earlier, and the
   * control log owns them only once it has taken them over.
   */
  void draw(ErasureFollower erasures, BooleanSupplier makeRoom) {
    if (ledger.lineage() == 0 && leavesLineageToUs(left) && leavesLineageToUs(right)) {
      long random = StoreGroups.hash("lineage " + config.incarnation());
      boolean blank = ledger.shows().isEmpty() && ledger.deletes().count() == 0;
      (blank ? erasures.newLineage((int) random) : Optional.of(random))
          .filter(_ -> makeRoom.getAsBoolean())
          .ifPresent(ledger::recordLineage);
    }
  }

  private boolean leavesLineageToUs(Replica peer) {
    Standing theirs = peer.standing();
    return theirs != null && theirs.lineage() == 0 && config.name().compareTo(peer.name()) < 0;
  }
}
