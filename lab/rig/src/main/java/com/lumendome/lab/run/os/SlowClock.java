package com.lumendome.lab.run.os;

import com.lumendome.media.BadInputException;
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
  /**
   * Not the build for threads, which blocks signals and takes a lock at each reading. The program
   * faketime is not asked for the path: it fails if a killed process of the same id has left its
   * semaphore behind.
   */
  private static final String LIBRARY = "/usr/$LIB/faketime/libfaketime.so.1";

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
    requireLibrary();
    Instant now = Instant.now();
    double offsetS = Duration.between(now, at(now)).toMillis() / 1e3;
    String clock = String.format(Locale.ROOT, "%+.3f x%s", offsetS, 1 / slowdown);
    return List.of(
        "env",
        "LD_PRELOAD=" + LIBRARY,
        "FAKETIME=" + clock,
        "FAKETIME_CACHE_DURATION=" + Integer.MAX_VALUE);
  }

  /** What the slowed wall clock reads at a real time. */
  public Instant at(Instant real) {
    return real.minusMillis(
        Math.round(Duration.between(epoch, real).toMillis() * (1 - 1 / slowdown)));
  }

  /** The loader only warns of a library that it cannot find. */
  private static void requireLibrary() {
    String warning = Tool.run(List.of("env", "LD_PRELOAD=" + LIBRARY), "exec true");
    if (warning.contains("LD_PRELOAD")) {
      throw new BadInputException("--slowdown needs the package faketime: " + warning.strip());
    }
  }
}
