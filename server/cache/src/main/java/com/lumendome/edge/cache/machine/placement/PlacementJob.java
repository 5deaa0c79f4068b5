package com.lumendome.edge.cache.machine.placement;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.media.Digest;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The placing of one show at this edge. Any thread may watch or cancel it. */
public final class PlacementJob {
  public enum Kind {
    /** The whole show, which pushes others out if need be. What is on disk is read and checked. */
    ORDERED,
    /** The same for only the segments that the disks lack. */
    REFILL,

    /** What this edge keeps for the fleet, as the last to be evicted. */
    KEPT,
    /** The whole show, as the first to be evicted. */
    POPULAR
  }

  final Digest show;
  final Kind kind;
  final long precedence;
  final double bytesPerSecond;
  final AtomicInteger done = new AtomicInteger();
  private final AtomicBoolean over = new AtomicBoolean();
  private final Consumer<Optional<Answer.Failed>> ended;

  /**
   * Nothing happens until it is given to the cache.
   *
   * @param precedence of two ordered jobs, the one with the lower goes first
   * @param bytesPerSecond the most that it fetches; may be infinite
   * @param ended is told once why it has failed, or nothing if all is on disk. It must not block
   */
  public PlacementJob(
      Digest show,
      Kind kind,
      long precedence,
      double bytesPerSecond,
      Consumer<Optional<Answer.Failed>> ended) {
    this.ended = ended;
    this.show = show;
    this.kind = kind;
    this.precedence = precedence;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** How many segments are placed, or are another edge's to place. */
  public int done() {
    return done.get();
  }

  public boolean hasEnded() {
    return over.get();
  }

  public void cancel() {
    cancel("the warming was cancelled");
  }

  public void cancel(String cause) {
    fail(new Answer.Failed(Answer.Reason.REFUSED, cause));
  }

  boolean isOrdered() {
    return kind == Kind.ORDERED || kind == Kind.REFILL;
  }

  void fail(Answer.Failed why) {
    end(Optional.of(why));
  }

  void end(Optional<Answer.Failed> failure) {
    if (!over.getAndSet(true)) {
      ended.accept(failure);
    }
  }
}
