package com.lumendome.traces.store;

import com.lumendome.control.ControlLog;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.wire.ClosedGeneration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Closes and erases on a store's disk the {@link Generations} that the control log says. */
final class GenerationFollower {
  private record Held(Digest show, int generation) {}

  private final ControlLog log;
  private final Ledger ledger;
  private final Storage storage;

  private @Nullable Generations written;
  private @Nullable Generations searchedFor;
  private int searchedVersion;
  private List<Held> strays = List.of();

  /**
   * The strays that the disk had when {@link #read} began, so the log has heard of any later one.
   */
  private List<Held> suspects = List.of();

  private CompletableFuture<Long> read = CompletableFuture.completedFuture(0L);

  GenerationFollower(ControlLog log, Ledger ledger, Storage storage) {
    this.log = log;
    this.ledger = ledger;
    this.storage = storage;
  }

  /** Returns how many steps have found no room. */
  @SuppressWarnings("ReferenceEquality") // Each change makes a new one.
  int write(Generations all) {
    if (all == written) {
      return 0;
    }
    int unwritten = recordRun(all.run()) ? 0 : 1;
    for (String id : all.shows().keySet()) {
      Digest show = Digest.parse(id);
      for (int name : all.of(show).closed()) {
        boolean done = all.of(show).erased().contains(name) ? erase(show, name) : close(show, name);
        unwritten += done ? 0 : 1;
      }
    }
    written = unwritten == 0 ? all : null;
    return unwritten;
  }

  /** A failed write may have taken steps with it. */
  void startOver() {
    written = null;
    searchedFor = null;
  }

  /** Erases the {@link #strays}, once a read shows that this copy of the log does not just lag. */
  void eraseStrays() {
    if (!read.isDone()) {
      return;
    }
    if (!read.isCompletedExceptionally()) {
      suspects.stream()
          .filter(strays()::contains)
          .forEach(it -> erase(it.show, Generations.nameOf(it.generation)));
    }
    suspects = strays();
    if (!suspects.isEmpty()) {
      read = log.read();
    }
  }

  boolean hasStrays() {
    return !strays().isEmpty();
  }

  /**
   * Generations of a lost branch that a delete covers, as a returning disk brings them. If the log
   * has gone back to a run that this disk had seen end, they may be later than that delete.
   */
  @SuppressWarnings("ReferenceEquality") // Each change makes a new one.
  private List<Held> strays() {
    Generations all = Erasures.in(log).generations();
    if (all != searchedFor || ledger.generationsVersion() != searchedVersion) {
      searchedFor = all;
      searchedVersion = ledger.generationsVersion();
      List<Integer> seen = all.shows().isEmpty() ? List.of() : ledger.runs();
      strays = !seen.isEmpty() && seen.getLast() == all.run() ? search(all) : List.of();
    }
    return strays;
  }

  private List<Held> search(Generations all) {
    List<Held> found = new ArrayList<>();
    for (String id : all.shows().keySet()) {
      Digest show = Digest.parse(id);
      ledger.generationsOf(show).stream()
          .filter(generation -> all.coversUnnamed(show, generation))
          .forEach(generation -> found.add(new Held(show, generation)));
    }
    return found;
  }

  /** This and the next two say whether the disk has it now. */
  private boolean recordRun(int run) {
    if (!ledger.runs().contains(run)) {
      if (!storage.makeRoomToErase()) {
        return false;
      }
      ledger.recordRun(run);
      searchedFor = null;
    }
    return true;
  }

  private boolean close(Digest show, int name) {
    if (ledger.deletes().closing(show, name).isEmpty()) {
      if (!storage.makeRoomToErase()) {
        return false;
      }
      ledger.add(new ClosedGeneration(show, name, Erasures.in(log).generation(show)).note());
    }
    return true;
  }

  private boolean erase(Digest show, int name) {
    if (!ledger.deletes().erased(show).contains(name)) {
      if (!close(show, name) || !storage.makeRoomToErase()) {
        return false;
      }
      ledger.eraseGeneration(show, name);
    }
    return true;
  }
}
