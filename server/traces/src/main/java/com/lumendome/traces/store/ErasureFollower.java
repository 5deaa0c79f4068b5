package com.lumendome.traces.store;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import com.lumendome.traces.wire.TraceMessage.LogMark;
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

  private static final EntryName NOWHERE = new EntryName(Ancestry.NO_EPOCH, 0);

  private final ControlLog log;
  private final Ledger ledger;
  private final Storage storage;
  private final GenerationFollower generations;

  /** A snapshot replaces it, perhaps with the bans in another order. */
  private @Nullable Erasures followed;

  private int bansWritten;
  private int unwritten;
  private boolean stranger;
  private boolean followsGenerations;
  private EntryName written = NOWHERE;
  private EntryName synced = NOWHERE;

  ErasureFollower(ControlLog log, Ledger ledger, Storage storage) {
    this.log = log;
    this.ledger = ledger;
    this.storage = storage;
    this.generations = new GenerationFollower(log, ledger, storage);
  }

  /** Call before each sync. */
  void write() {
    // In this order, so that the part has all that the position stands for.
    EntryName position = log.lastEntry();
    Erasures erasures = Erasures.in(log);
    if (!log.caughtUp() || ledger.lineage() == 0) {
      return;
    }
    if (!position.equals(written)) {
      ErasureSummary summary = erasures.summary();
      boolean owned = summary.owns(ledger.lineage());
      stranger = !owned && summary.inForce();
      followsGenerations = onlyLogErases();
      unwritten = owned ? writeShows(erasures, summary) + writeBans(erasures) : 0;
      unwritten += followsGenerations ? generations.write(erasures.generations()) : 0;
      if (!stranger && unwritten == 0) {
        written = position;
      }
    }
    if (followsGenerations) {
      generations.eraseStrays();
    }
  }

  /** Call after each sync. */
  void synced() {
    synced = written;
  }

  /** Whether the disk has been up to date with the log since the start. */
  boolean hasFollowed() {
    return synced.index() > 0;
  }

  /** Whether the disk has every delete up to this entry, which may be of another branch. */
  boolean hasFollowedTo(EntryName entry) {
    Ancestry ancestry = log.ancestry();
    return entry.index() == 0
        || (entry.index() <= synced.index()
            && ancestry.sharedUpTo(synced) == synced.index()
            && ancestry.sharedUpTo(entry) == entry.index()
            && !hasStrays());
  }

  /** Whether the disk may hold chunks that a delete covers without naming them. */
  boolean hasStrays() {
    return followsGenerations && generations.hasStrays();
  }

  /** See {@link Ledger#letOnlyLogErase}. */
  boolean onlyLogErases() {
    return log.has(Format.OF_0_8) && Erasures.in(log).summary().owns(ledger.lineage());
  }

  /** Until then it cannot tell whose word may erase. */
  boolean knowsCluster() {
    return !log.clusterId().isEmpty();
  }

  /** The one in which this store saves the show now. */
  int generation(Digest show) {
    Deletes disk = ledger.deletes();
    return disk.firstOpenFrom(show, logged().present(show).orElse(disk.generation(show)));
  }

  LogMark mark() {
    Generations now = logged();
    return new LogMark(now.run(), now.erasures());
  }

  /** False if the peer follows a rebuilt log that this store has not heard, or a lost one. */
  boolean knowsRunOf(LogMark peer) {
    return logged().knowsRun(peer.run());
  }

  /** Whether the peer may know of an erasure that this store does not. */
  boolean isBehind(LogMark peer) {
    LogMark own = mark();
    return peer.run() == own.run()
        ? peer.erasures() > own.erasures()
        : !knowsRunOf(peer) && peer.erasures() > 0;
  }

  private Generations logged() {
    return Erasures.in(log).generations();
  }

  /** Deletes that the store knows of, and has yet to write. */
  int unwritten() {
    return unwritten;
  }

  /** Whether the log is in force, and does not own this disk. */
  boolean isStranger() {
    return stranger;
  }

  /** Whether the disk holds a delete that the log may have lost, and that peers would carry out. */
  boolean mayBeAhead() {
    Deletes disk = ledger.deletes();
    return !onlyLogErases()
        && disk.wholeShows().stream()
            .filter(show -> disk.generation(show) >= Erasures.FIRST_GENERATION)
            .anyMatch(
                show ->
                    !log.caughtUp()
                        || disk.generation(show) > Erasures.in(log).countedGeneration(show));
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
    generations.startOver();
    followed = null;
    written = NOWHERE;
    synced = NOWHERE;
  }

  private int writeShows(Erasures erasures, ErasureSummary summary) {
    List<Tombstone> due = new ArrayList<>();
    summary
        .shows()
        .keySet()
        .forEach(
            id -> {
              Digest show = Digest.parse(id);
              int counted = erasures.countedGeneration(show);
              if (counted > ledger.deletes().generation(show)) {
                due.add(new ShowDelete(show, counted).tombstone());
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
