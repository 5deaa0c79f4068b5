package com.lumendome.player.report;

import static com.lumendome.media.Numbers.clamp;
import static com.lumendome.protocol.Hello.MARKS;

import com.lumendome.protocol.Hello;
import java.util.function.LongSupplier;

/**
 * Numbers the player's hellos, and tells its own from those of another player of the viewer. The
 * high bits count, and the low ones are the sitting's mark. Two players share a mark once in 16
 * million, and then take turns until one is closed.
 */
public final class Counters {
  /** A rival's count rises with each dial, and must not catch up before it has been told. */
  private static final long LEAD = 64;

  private final LongSupplier sitting;
  private long count;
  private long claimed;

  /** Takes the sitting's random number. */
  public Counters(LongSupplier sitting) {
    this.sitting = sitting;
  }

  public long next() {
    return ++count * MARKS + mark();
  }

  public void claimed(long counter) {
    claimed = Math.max(claimed, counter);
  }

  /** Whether the player has claimed the seat with a later hello. */
  public boolean isOutranked(long counter) {
    return counter < claimed;
  }

  /** Later hellos outrank this counter. */
  public void pass(long counter) {
    count = Math.max(count, clamp(counter, 0, Hello.MAX_COUNTER / 2) / MARKS + LEAD);
  }

  public boolean isOwn(long counter) {
    return counter >= MARKS && counter % MARKS == mark();
  }

  private long mark() {
    return sitting.getAsLong() & (MARKS - 1);
  }
}
