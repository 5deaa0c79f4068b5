package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One thing on its way, however many wait for it. */
public final class Fetch<T> {
  public final Wanted wanted;
  final boolean sharp;

  /** About how large its answer is. */
  final int bytes;

  public final List<Waiter<T>> waiters = new ArrayList<>(1);
  public Need need;

  /** Whether it asks if a show still exists, to which no copy is an answer. */
  public boolean skipsCopies;

  /** Whether it is a part of a whole segment, which other sites are likely to want too. */
  public boolean forCrowd;

  /** A check that only the machine can make. */
  public Predicate<Answer> right = _ -> true;

  /** Takes the first right answer, or the last failure. */
  public Consumer<Answer> ended = _ -> {};

  /** Of its show, if it is for pieces. */
  public @Nullable StoreLevel storeLevel;

  public boolean fromDisk;

  long queuedAtMs;

  /** At which it was bought, in the sources' unit. */
  float price;

  /** Orders fetches that have one deadline. */
  long number;

  /** Whether it has had its turn in the {@link FillWindow}. */
  boolean admitted;

  public Fetch(Wanted wanted, int bytes, Need need) {
    this.wanted = wanted;
    this.bytes = bytes;
    this.need = need;
    sharp = wanted instanceof Wanted.Tiles tiles && tiles.which().sharp();
  }

  public FetchClass classAt(long nowMs) {
    if (!need.hasDeadline()) {
      return FetchClass.BACKGROUND;
    }
    return sharp ? FetchClass.SHARP : FetchClass.ofBase(need.dueAtMs() - nowMs);
  }

  Urgency urgency(long nowMs, OwnerRank rank, boolean hasCrowd) {
    // What is wanted at once has no time of its own, and must not pass what has long been due.
    long dueAtMs = need.dueAtMs() == Need.NOW.dueAtMs() ? queuedAtMs : need.dueAtMs();
    return new Urgency(
        classAt(nowMs),
        Math.clamp(dueAtMs - nowMs, Integer.MIN_VALUE, Integer.MAX_VALUE),
        need.isRelayed() ? need.price() : price,
        rank.number,
        hasCrowd);
  }

  boolean isUrgent(long nowMs) {
    return classAt(nowMs) == FetchClass.BASE_DUE;
  }

  /** Whether nobody would miss it: a site asks again for the tiles that it still wants. */
  boolean isOptional() {
    return sharp && (waiters.isEmpty() || need.isRelayed());
  }

  /** Whether it is for this site's placing of whole segments. */
  boolean isWarming() {
    return sharp && !need.hasDeadline() && !isOptional();
  }

  boolean isAboveStoreLevel(long nowMs) {
    return storeLevel != null && lowestLevel() > storeLevel.level(nowMs);
  }

  int topLevel() {
    int[] pieces = pieces();
    return Pieces.level(pieces[pieces.length - 1]);
  }

  private int lowestLevel() {
    return Pieces.level(pieces()[0]);
  }

  private int[] pieces() {
    return (wanted instanceof Wanted.Tiles tiles ? tiles.which() : Pieces.BASE_LAYER).numbers();
  }

  public void succeed(T value) {
    waiters.forEach(waiter -> waiter.done().accept(value));
  }

  public void fail(Answer.Failed failure) {
    waiters.forEach(waiter -> waiter.failed().accept(failure));
  }
}
