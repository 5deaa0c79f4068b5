package com.lumendome.traces.store;

import com.lumendome.control.ControlLog;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes the control log's {@link Erasures} to a store's disk, as tombstones. It does so only for a
 * disk of a lineage that the log owns, since any other counts shows' generations apart.
 */
final class ErasureFollower {
  /** A few milliseconds of the store's thread. */
  static final int BANS_A_TICK = 512;

  private final ControlLog log;
  private final Ledger ledger;
  private final Storage storage;

  /** A snapshot replaces it, perhaps with the bans in another order. */
  private @Nullable Erasures followed;

  private int bansWritten;
  private int unwritten;
  private boolean stranger;
  private long writtenIndex;
  private long syncedIndex;

  ErasureFollower(ControlLog log, Ledger ledger, Storage storage) {
    this.log = log;
    this.ledger = ledger;
    this.storage = storage;
  }

  /** Call before each sync. */
  void write() {
    // In this order, so that the part has all that the index stands for.
    long index = log.index();
    Erasures erasures = Erasures.in(log);
    if (!log.caughtUp() || ledger.lineage() == 0 || index == writtenIndex) {
      return;
    }
    ErasureSummary summary = erasures.summary();
    boolean owned = summary.owns(ledger.lineage());
    stranger = !owned && summary.inForce();
    unwritten = owned ? writeShows(summary) + writeBans(erasures) : 0;
    if (!stranger && unwritten == 0) {
      writtenIndex = index;
    }
  }

  /** Call after each sync. */
  void synced() {
    syncedIndex = writtenIndex;
  }

  /**
   * The disk has every delete up to this index of the log. It is 0 until it has been up to date.
   */
  long index() {
    return syncedIndex;
  }

  /** Deletes that the store knows of, and has yet to write. */
  int unwritten() {
    return unwritten;
  }

  /** Whether the log is in force, and does not own this disk. */
  boolean isStranger() {
    return stranger;
  }

  /** Whether the disk holds a delete of a show that the log may have lost in a restore. */
  boolean mayBeAhead() {
    Deletes disk = ledger.deletes();
    return disk.wholeShows().stream()
        .filter(show -> disk.generation(show) >= Erasures.FIRST_GENERATION)
        .anyMatch(
            show -> !log.caughtUp() || disk.generation(show) > Erasures.in(log).generation(show));
  }

  /** The lineage for a group that begins empty, once the cluster's id is known. */
  Optional<Long> newLineage(int random) {
    return Optional.of(Erasures.in(log).summary())
        .filter(summary -> log.caughtUp() && !summary.cluster().isEmpty())
        .map(summary -> summary.newLineage(random));
  }

  /** Whether this group began empty while the log still lacks the deletes of older groups. */
  boolean lacksOldDeletes() {
    ErasureSummary summary = Erasures.in(log).summary();
    return summary.awaitsImport() && summary.owns(ledger.lineage()) && !ledger.joined();
  }

  /** Erases a viewer's chunks without a {@link BanSweep}, if the log has that ban. */
  void name(Tombstone viewer) {
    Erasures erasures = Erasures.in(log);
    if (erasures.has(Ban.of(viewer.viewer(), viewer.show()))
        && erasures.summary().owns(ledger.lineage())
        && storage.makeRoomToErase()) {
      ledger.add(viewer);
    }
  }

  /** A failed write may have taken tombstones with it. */
  void startOver() {
    followed = null;
    writtenIndex = 0;
    syncedIndex = 0;
  }

  private int writeShows(ErasureSummary summary) {
    List<Tombstone> due = new ArrayList<>();
    summary
        .shows()
        .forEach(
            (id, eras) -> {
              Digest show = Digest.parse(id);
              if (eras.generation() > ledger.deletes().generation(show)) {
                due.add(new ShowDelete(show, eras.generation()).tombstone());
              }
            });
    return add(due) ? 0 : due.size();
  }

  @SuppressWarnings("ReferenceEquality") // Each snapshot makes a new part.
  private int writeBans(Erasures erasures) {
    if (erasures != followed) {
      followed = erasures;
      bansWritten = 0;
    }
    for (int room = BANS_A_TICK; room > 0 && bansWritten < erasures.banCount(); ) {
      List<Ban> next = erasures.bansAfter(bansWritten, room);
      List<Tombstone> due =
          next.stream().filter(ban -> !ledger.deletes().has(ban)).map(BanNote::of).toList();
      if (!add(due)) {
        break;
      }
      bansWritten += next.size();
      room -= due.size();
    }
    return erasures.banCount() - bansWritten;
  }

  private boolean add(List<Tombstone> due) {
    boolean fits = due.isEmpty() || storage.makeRoomToErase();
    if (fits) {
      due.forEach(ledger::add);
    }
    return fits;
  }
}
