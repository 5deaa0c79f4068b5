package com.lumendome.edge.cache.machine.placement;

import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.show.CachedShow;
import com.lumendome.edge.cache.machine.show.SegmentWarming;
import com.lumendome.edge.cache.machine.show.ShowLoader;
import com.lumendome.edge.cache.machine.show.ShowTable;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Owners;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/** Carries out one {@link PlacementJob}: a single pass over its segments, at its pace. */
final class ShowPlacement {

  private static final long RETRY_MS = 250;

  /** A busy site drops what nobody waits for, so one failure says little. */
  private static final int TRIES_IF_LASTING = 20;

  /** These sit out 25 s of throttling. */
  private static final int TRIES = 100;

  final PlacementJob job;
  private final ShowTable shows;
  private final DoublePredicate keptRoom;
  private final ShowLoader.Tools tools;
  private final Queue<Integer> waiting = new ArrayDeque<>();
  private final BitSet own = new BitSet();
  private double segmentBytes;
  private double nextAtMs;
  private int underWay;

  /** {@code keptRoom} takes so many bytes of the room for kept tiles, if it has them. */
  ShowPlacement(
      PlacementJob job, ShowTable shows, ShowLoader.Tools tools, DoublePredicate keptRoom) {
    this.keptRoom = keptRoom;
    this.job = job;
    this.shows = shows;
    this.tools = tools;
    this.<CachedShow>persist(
        waiter -> shows.loader(job.show).open(Need.SOME_TIME, waiter), this::plan, 1);
  }

  /** What the segments that are under way may take of the heap. */
  double heldBytes() {
    return underWay * segmentBytes;
  }

  int underWay() {
    return underWay;
  }

  /** Starts on the next segment, if there is one and the pace allows. */
  boolean step() {
    long nowMs = tools.time().nowMs();
    if (job.hasEnded() || waiting.isEmpty() || (double) nowMs < nextAtMs) {
      return false;
    }
    int segment = waiting.remove();
    if (!tools.disk().stored(job.show, segment).isWhole()) {
      nextAtMs =
          Math.max(nextAtMs, (double) (nowMs - RETRY_MS)) + segmentBytes * 1e3 / job.bytesPerSecond;
    }
    underWay++;
    this.<Long>persist(
        waiter ->
            SegmentWarming.start(
                shows.loader(job.show),
                segment,
                job.kind != PlacementJob.Kind.POPULAR,
                tools,
                waiter),
        _ -> {
          underWay--;
          job.done.incrementAndGet();
          endIfDone();
        },
        1);
    return true;
  }

  private void plan(CachedShow show) {
    Manifest manifest = show.catalog().manifest();
    Owners owners = tools.remotes().owners;

    segmentBytes = SegmentIndex.BYTES + manifest.bitrates().segmentBytes();
    IntStream.range(0, manifest.segments())
        .filter(
            it ->
                job.kind == PlacementJob.Kind.KEPT
                    ? owners.keepsTiles(job.show, it)
                    : owners.owns(job.show, it, OwnerRank.SITE))
        .forEach(own::set);
    BitSet held =
        switch (job.kind) {
          case ORDERED -> new BitSet();

          case REFILL, KEPT, POPULAR -> tools.disk().wholeOf(job.show);
        };
    if (job.kind == PlacementJob.Kind.KEPT) {
      if (!keptRoom.test(own.cardinality() * segmentBytes)) {
        job.fail(new Answer.Failed(Answer.Reason.DISK_FULL, "the disk has no spare room"));
        return;
      }
      own.stream()
          .filter(it -> it % ExtentName.SEGMENTS == 0)
          .forEach(it -> tools.disk().promote(job.show, it));
    }
    waiting.addAll(owners.inOwnOrder(job.show, own.stream().filter(it -> !held.get(it))));
    job.done.set(manifest.segments() - waiting.size());
    // Half of the free room is left to what viewers will ask for.
    if (job.kind == PlacementJob.Kind.POPULAR
        && waiting.size() * segmentBytes > tools.disk().freeBytes() / 2.0) {
      job.fail(new Answer.Failed(Answer.Reason.DISK_FULL, "the disk has no spare room"));
      return;
    }
    if (!waiting.isEmpty()) {
      tools.disk().store(show.catalog());
    }
    endIfDone();
  }

  private <T> void persist(Consumer<Waiter<T>> work, Consumer<T> done, int attempt) {
    if (job.hasEnded()) {
      return;
    }
    work.accept(
        new Waiter<>(
            done,
            failed -> {
              boolean isFull = failed.reason() == Answer.Reason.DISK_FULL;
              boolean lasts = isFull || failed.reason() == Answer.Reason.MISSING;
              if (attempt < (lasts ? TRIES_IF_LASTING : TRIES)) {
                tools.time().after(RETRY_MS, () -> persist(work, done, attempt + 1));
              } else {
                job.fail(isFull ? shortfall(failed.reason()).orElse(failed) : failed);
              }
            }));
  }

  private void endIfDone() {
    if (!waiting.isEmpty() || underWay > 0) {
      return;
    }
    if (job.isOrdered()) {
      tools.disk().recheck(List.of(job.show), this::count);
    } else {
      job.end(Optional.empty());
    }
  }

  /** Each segment has been written, but a disk may have lost some since. */
  private void count() {
    job.end(shortfall(Answer.Reason.REFUSED));
  }

  private Optional<Answer.Failed> shortfall(Answer.Reason reason) {
    BitSet kept = tools.disk().wholeOf(job.show);
    kept.and(own);
    String cause =
        "its disk kept only %d of the show's %d segments"
                .formatted(kept.cardinality(), own.cardinality())
            + (reason == Answer.Reason.DISK_FULL
                ? ". Make room on it, or raise cache_disk_mb"
                : "");
    return Optional.of(new Answer.Failed(reason, cause)).filter(_ -> !kept.equals(own));
  }
}
