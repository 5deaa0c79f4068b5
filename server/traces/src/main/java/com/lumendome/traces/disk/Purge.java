package com.lumendome.traces.disk;

import static java.util.Objects.requireNonNull;

import com.lumendome.host.Causes;
import com.lumendome.media.Digest;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Erases what has expired, and takes what is left of it and of deleted chunks off the disk, by
 * rewriting the engine's files where they lay. One purge covers every delete that came before it
 * began. Every step may be repeated, so one that is cut short simply begins again.
 */
public final class Purge {
  /** Lets a burst of deletes share a purge. */
  private static final long GATHER_US = 2_000_000;

  /** Even a small purge rewrites a few whole files, so a run of deletes must share them. */
  private static final int REST_PER_WORK = 9;

  /** It also follows a failure. */
  private static final long LONGEST_REST_US = 60_000_000;

  /** A few milliseconds of the store's thread. */
  static final int ROWS_A_TICK = 4_096;

  /** Erasing a slot costs about as much as passing this many rows. */
  static final int ROWS_A_SLOT = 64;

  /**
   * Ten seconds. A long erasure then pauses for a rewrite, so that no viewer's bytes wait for it.
   */
  static final int MOST_TICKS_UNREWRITTEN = 400;

  private interface Step {
    /** Does a tick's work, and says whether none is left. */
    boolean advance();
  }

  private final Ledger ledger;
  private final Storage storage;
  private final Deque<Step> steps = new ArrayDeque<>();
  private CompletableFuture<?> rewriting = CompletableFuture.completedFuture(true);
  private boolean underWay;
  private long notBeforeUs = Long.MIN_VALUE;
  private long restedUs = Long.MIN_VALUE;
  private long startedUs;
  private int coveredDeletes;
  private int ticksUnrewritten;
  private long failures;
  private @Nullable String failure;

  public Purge(Ledger ledger, Storage storage) {
    this.ledger = ledger;
    this.storage = storage;
  }

  /** Throws {@link Storage.WriteFailedException}. */
  public void tick(long nowUs) {
    if (underWay) {
      if (rewriting.isDone()) {
        goOn(nowUs);
      }
    } else if (ledger.unpurgedDeletes() == 0) {
      notBeforeUs = Math.max(notBeforeUs, nowUs + GATHER_US);
    } else if (nowUs >= notBeforeUs && (nowUs >= restedUs || !storage.hasRoom()) && makeRoom()) {
      start(nowUs);
    }
  }

  /** A failed write may have taken part of the work with it. */
  public void startOver() {
    underWay = false;
    steps.clear();
    rewriting = CompletableFuture.completedFuture(true);
    ledger.eraser().notes().rewind();
  }

  public long failures() {
    return failures;
  }

  /** Why deleted bytes are still on the disk, if the last attempt failed. */
  public @Nullable String failure() {
    return failure;
  }

  private void start(long nowUs) {
    ledger.upgrade();
    underWay = true;
    startedUs = nowUs;
    coveredDeletes = ledger.deletes().count();
    ticksUnrewritten = 0;
    Eraser eraser = ledger.eraser();
    for (byte[] prefix : eraser.held().slots().abandoned()) {
      Tombstone delete =
          requireNonNull(ledger.deletes().eraserOf(Layout.show(prefix), Layout.viewer(prefix), 0));
      steps.add(
          new EmptySlots(
              (from, most, changes) -> eraser.emptyAbandoned(prefix, delete, from, most, changes)));
    }
    for (Digest show : ledger.deletes().erasedShows()) {
      steps.add(
          new EmptySlots(
              (from, most, changes) ->
                  eraser.emptySlots(
                      show, it -> ledger.deletes().eraserOf(show, it), from, most, changes)));
    }
    if (!storage.hasRoom()) {
      // The streams' new rows take room, which the chunks must give up first.
      steps.add(this::rewriteNoted);
    }
    boolean whole = ledger.streamsHoldDeletedKeys();
    for (long stream : ledger.heads().keySet()) {
      steps.add(new StreamSweep(ledger, storage, stream, whole)::advance);
    }
    if (ledger.hasUnpurgedExpiry()) {
      steps.add(this::dropKeptMaps);
    }
    steps.add(this::rewriteNoted);
    steps.add(this::rewriteNotes);
  }

  private void goOn(long nowUs) {
    if (rewriting.isCompletedExceptionally()) {
      failures++;
      failure = Causes.describe(rewriting.exceptionNow());
      notBeforeUs = nowUs + LONGEST_REST_US;
      startOver();
    } else if (makeRoom()) {
      if (steps.isEmpty()) {
        finish(nowUs);
      }
      if (++ticksUnrewritten == MOST_TICKS_UNREWRITTEN && !steps.isEmpty()) {
        steps.addFirst(this::rewriteNoted);
      }
      while (!steps.isEmpty() && steps.element().advance()) {
        steps.remove();
      }
    }
  }

  private void finish(long nowUs) {
    underWay = false;
    failure = null;
    restedUs = nowUs + Math.min(REST_PER_WORK * (nowUs - startedUs), LONGEST_REST_US);
    notBeforeUs = nowUs + GATHER_US;
    ledger.recordPurged(coveredDeletes);
  }

  /** They do not say how old their chunks are, some of which lie with other groups. */
  private boolean dropKeptMaps() {
    ledger.dropKeptMaps();
    return true;
  }

  private boolean rewriteNoted() {
    ticksUnrewritten = 0;
    PurgeNotes notes = ledger.eraser().notes();
    ledger.apply(notes.dropTaken());
    List<byte[]> prefixes = notes.take();
    if (prefixes.isEmpty()) {
      notes.rewind();
    } else {
      rewriting = storage.rewrite(prefixes);
    }
    return prefixes.isEmpty();
  }

  /** The dropped notes say which shows a deleted viewer watched. */
  private boolean rewriteNotes() {
    rewriting = storage.rewrite(List.of(Layout.PURGE_NOTES));
    return true;
  }

  private boolean makeRoom() {
    boolean made = storage.makeRoomToErase();
    if (!made) {
      failure = "the disk has no room for it";
    }
    return made;
  }

  /** Erases some slots, and returns where to go on, or null if none is left. */
  private interface SlotErasing {
    byte @Nullable [] erase(byte @Nullable [] from, int most, List<Change> changes);
  }

  private final class EmptySlots implements Step {
    private final SlotErasing erasing;
    private byte @Nullable [] next;

    EmptySlots(SlotErasing erasing) {
      this.erasing = erasing;
    }

    @Override
    public boolean advance() {
      List<Change> changes = new ArrayList<>();
      next = erasing.erase(next, ROWS_A_TICK / ROWS_A_SLOT, changes);
      ledger.apply(changes);
      return next == null;
    }
  }
}
