package com.lumendome.lab.run.os;

import com.lumendome.media.BadInputException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * Slows processes' clocks and timers alike, with libfaketime. A machine then has the CPU of one
 * that is as many times larger. The kernel's timers keep their pace.
 *
 * @param slowdown how many real seconds each slowed one takes
 * @param epoch when the slowed wall clock agrees with the real one
 */
public record SlowClock(double slowdown, Instant epoch) {
  /** Whether this process's own clock is slowed. */
  public static boolean inEffect() {
    return System.getenv("FAKETIME") != null;
  }

  /**
   * A command, to be run at once, that runs its arguments and all that they start on this clock.
   */
  public List<String> launcher() {
    if (slowdown == 1) {
      return List.of();
    }
    String library = library();
    Instant now = Instant.now();
    double offsetS = Duration.between(now, at(now)).toMillis() / 1e3;
    String clock = String.format(Locale.ROOT, "%+.3f x%s", offsetS, 1 / slowdown);
    return List.of(
        "env",
        "LD_PRELOAD=" + library,
        "FAKETIME=" + clock,
        "FAKETIME_CACHE_DURATION=" + Integer.MAX_VALUE);
  }

  /** What the slowed wall clock reads at a real time. */
  public Instant at(Instant real) {
    return real.minusMillis(
        Math.round(Duration.between(epoch, real).toMillis() * (1 - 1 / slowdown)));
  }

  /**
   * The build for threads blocks signals and takes a lock at each reading, only to reload the
   * setting safely.
   */
  private static String library() {
    try {
      return Tool.run(List.of(), "faketime -f +0 printenv LD_PRELOAD").strip();
    } catch (UncheckedIOException e) {
      throw new BadInputException("--slowdown needs the program faketime: " + e.getMessage(), e);
    }
  }
}
