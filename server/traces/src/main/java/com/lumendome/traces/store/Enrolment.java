package com.lumendome.traces.store;

import com.lumendome.media.BadInputException;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.ProgressWitness;
import com.lumendome.traces.disk.ProgressWitness.Mark;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Ties a store's disk to its group, and puts the group among the {@link KnownGroups}. A store
 * enrols once after each start, when it has caught up from two peers that name the same group. If
 * its {@link ProgressWitness} shows that the disk is as it left it, the last enrolment still
 * stands.
 *
 * <p>A disk that is new, or in a new place, first makes a {@link DiskClaim}. It enrols once both
 * peers have that, so whatever ran under its id before can save with neither.
 */
final class Enrolment {
  private final String store;
  private final String group;
  private final long diskId;
  private final long disk;
  private final Ledger ledger;
  private final ProgressWitness witness;
  private boolean done;
  private boolean vouchedFor;
  private int forgottenAt;

  /**
   * Refuses a disk whose group has lost two of its stores: they could be the two that have a chunk
   * or a delete, and they could go on saving by themselves.
   */
  Enrolment(StoreConfig config, List<String> stores, Ledger ledger, ProgressWitness witness) {
    this.store = config.name();
    this.diskId = ledger.diskId() == 0 ? config.incarnation() : ledger.diskId();
    // A copy of a folder has its id too.
    this.disk = diskId ^ StoreGroups.hash(config.place());
    this.group = KnownGroups.name(stores);
    this.ledger = ledger;
    this.witness = witness;
    String before = ledger.group();
    if (before != null
        && KnownGroups.stores(before).stream().filter(stores::contains).count() < 2) {
      throw new BadInputException(
          ("the folder of %s holds the traces of the group %s, but the cluster file puts it in %s."
                  + " Replace one store of a group at a time, and wait until all three are ready")
              .formatted(store, before, group));
    }
    Mark last = witness.recall();
    done =
        last != null
            && last.fingerprint() == mark().fingerprint()
            && last.entries() <= ledger.entries();
  }

  /** Call after each sync, before the peers hear anything. */
  void synced() {
    witness.keep(isIntact() ? mark() : null);
  }

  long disk() {
    return disk;
  }

  /** False once another disk has claimed this store's id. */
  boolean holdsId() {
    return ledger.deletes().claimOn(store).admits(disk);
  }

  /** Call with everything that both peers had at some moment since the start. */
  void claimId(boolean hasRoom, BooleanSupplier makeRoom) {
    DiskClaim last = ledger.deletes().claimOn(store);
    done &= holdsId();
    if (last.disk() != disk && (hasRoom || (!holdsId() && makeRoom.getAsBoolean()))) {
      ledger.recordDiskId(diskId);
      ledger.add(last.passedTo(disk).note());
    }
  }

  String group() {
    return group;
  }

  /** Whether the store may vote. It stops if it learns that its group was replaced or forgotten. */
  boolean stands() {
    return vouchedFor && isIntact() && ledger.knownGroups().change(group) > forgottenAt;
  }

  /**
   * Kept off the disk: a store that restarted with the note would enrol anew on the word of a peer
   * that has not heard yet, without the deletes that it has missed.
   */
  void hearForgotten(int change) {
    forgottenAt = Math.max(forgottenAt, change);
  }

  /** Whether it has all that it ever confirmed. */
  private boolean isIntact() {
    return done && holdsId() && ledger.knownGroups().has(group);
  }

  /**
   * A group that has stood still may have been forgotten meanwhile, and so have missed deletes.
   * Call once a peer votes, or another group's deletes are here. A group that is back enrols anew.
   */
  void vouchFor() {
    vouchedFor = true;
    done &= ledger.knownGroups().has(group);
  }

  boolean isVouchedFor() {
    return vouchedFor;
  }

  boolean done() {
    return done;
  }

  /** Whether this disk has served this group before, and the group still counts. */
  boolean isOnDisk() {
    return group.equals(ledger.group()) && holdsId() && ledger.knownGroups().has(group);
  }

  /** Takes two calls if there is something to write, so that a sync comes between them. */
  void advance(BooleanSupplier makeRoom) {
    String before = ledger.group();
    if (isOnDisk()) {
      done = true;
    } else if (makeRoom.getAsBoolean()) {
      ledger.add(ledger.knownGroups().note(group, true));
      if (before != null && !before.equals(group)) {
        ledger.add(ledger.knownGroups().note(before, false));
      }
      ledger.recordGroup(group);
    }
  }

  private Mark mark() {
    return new Mark(ledger.deletes().fingerprint() ^ StoreGroups.hash(group), ledger.entries());
  }
}
