package com.lumendome.traces.store;

import com.lumendome.host.files.RestartWitness.Mark;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.ProgressWitness;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Ties a store's disk to its group. A store enrols once after each start, when it has caught up
 * from two peers that name the same group. If its {@link ProgressWitness} shows that the disk is as
 * it left it, the last enrolment still stands.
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

  /** Whether the disk has every delete that was confirmed before this start. */
  private boolean hasDeletes;

  /**
   * Refuses a disk whose group has lost two of its stores: they could be the two that have a chunk
   * or a delete, and they could go on saving by themselves.
   */
  Enrolment(StoreConfig config, Ledger ledger, ProgressWitness witness) {
    this.store = config.name();
    this.diskId = ledger.diskId() == 0 ? config.incarnation() : ledger.diskId();
    // A copy of a folder has its id too.
    this.disk = diskId ^ StoreGroups.hash(config.place());
    this.group = StoreGroups.name(config.group());
    this.ledger = ledger;
    this.witness = witness;
    String before = ledger.group();
    if (before != null
        && Stream.of(before.split(",")).filter(config.group()::contains).count() < 2) {
      throw new BadInputException(
          ("the folder of %s holds the traces of the group %s, but the map puts it in %s."
                  + " Replace one store of a group at a time, and wait until all three are ready")
              .formatted(store, before, group));
    }
    Mark last = witness.recall();
    done = last != null && last.series() == mark().series() && last.count() <= ledger.entries();
    hasDeletes = done;
  }

  /** Call after each sync, before the peers hear anything. */
  void synced() {
    Mark next = stands() ? mark() : null;
    if (!Objects.equals(next, witness.recall())) {
      witness.keep(next);
    }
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

  /** Whether the store may vote. */
  boolean stands() {
    return done && hasDeletes && holdsId();
  }

  /** Call after each sync. Without a witness, only the log can show that no delete is missing. */
  void compareWith(ErasureFollower erasures) {
    hasDeletes = !erasures.isStranger() && (hasDeletes || erasures.hasFollowed());
  }

  boolean hasDeletes() {
    return hasDeletes;
  }

  boolean done() {
    return done;
  }

  /** Whether this disk has served this group before. */
  boolean isOnDisk() {
    return group.equals(ledger.group()) && holdsId();
  }

  /** Takes two calls if there is something to write, so that a sync comes between them. */
  void advance(BooleanSupplier makeRoom) {
    if (isOnDisk()) {
      done = true;
    } else if (makeRoom.getAsBoolean()) {
      ledger.recordGroup(group);
    }
  }

  private Mark mark() {
    return new Mark(ledger.deletes().fingerprint() ^ StoreGroups.hash(group), ledger.entries());
  }
}
