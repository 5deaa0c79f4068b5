package com.lumendome.tickets;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * An origin's time, which its tickets and showings go by. The first three registrars' wall clocks
 * set it, and it then runs on the monotonic clock, so that no one wall clock can move it. Every
 * clock is given as its lead over this node's monotonic one. See journal/steady-clock.md.
 */
final class SteadyClock {
  /** Wall clocks that are this close agree. */
  static final long AGREE_MS = 1_000;

  /** A smaller error may be that of the measurement. */
  static final long NOISE_MS = 50;

  /** Players take a smaller step by changing their pace, and nobody sees it. */
  static final long UNSEEN_MS = 250;

  private volatile OptionalLong leadMs = OptionalLong.empty();

  /** The middle of three clocks, of which the node's own stands in for a silent registrar's. */
  static OptionalLong middle(List<Long> registrarsMs, long ownMs) {
    return registrarsMs.size() < 2
        ? OptionalLong.empty()
        : LongStream.concat(registrarsMs.stream().mapToLong(ms -> ms), LongStream.of(ownMs))
            .limit(3)
            .sorted()
            .skip(1)
            .findFirst();
  }

  /** Empty until it has been set. */
  OptionalLong leadMs() {
    return leadMs;
  }

  /** Goes on with the time of this origin's last process, unless it is set already. */
  void resume(long formerMs) {
    leadMs = OptionalLong.of(leadMs.orElse(formerMs));
  }

  /**
   * Sets the clock at first, and again whenever two registrars agree that it is wrong. A step that
   * viewers would see waits until no showing plays.
   */
  void follow(List<Long> registrarsMs, long ownMs, BooleanSupplier aShowingPlays) {
    OptionalLong middle = middle(registrarsMs, ownMs);
    if (leadMs.isEmpty()) {
      leadMs = middle;
    } else if (middle.isPresent()) {
      long nowMs = leadMs.getAsLong();
      long toMs = middle.getAsLong();
      List<Long> agreeing =
          registrarsMs.stream().filter(ms -> Math.abs(ms - toMs) <= AGREE_MS).toList();
      boolean outvoted =
          agreeing.size() >= 2
              && (agreeing.stream().allMatch(ms -> ms > nowMs + NOISE_MS)
                  || agreeing.stream().allMatch(ms -> ms < nowMs - NOISE_MS));
      if (outvoted && (Math.abs(toMs - nowMs) <= UNSEEN_MS || !aShowingPlays.getAsBoolean())) {
        leadMs = middle;
      }
    }
  }
}
