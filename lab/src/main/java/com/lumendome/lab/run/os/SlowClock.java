package com.lumendome.lab.run.os;

import com.lumendome.media.BadInputException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Slows the clocks and timers of a process and all its descendants alike, with libfaketime. A
 * machine then has the CPU of one that is as many times larger. The kernel's timers keep their
 * pace.
 */
public final class SlowClock {
  private SlowClock() {}

  /** A command that runs its arguments with each second taking {@code slowdown} seconds. */
  public static List<String> launcher(double slowdown) {
    if (slowdown == 1) {
      return List.of();
    }
    // faketime stays as the command's parent, and passes no signal on.
    List<String> launcher =
        List.of("faketime", "-m", "-f", "+0 x" + 1 / slowdown, "setpriv", "--pdeathsig=TERM");
    try {
      Tool.run(launcher, "true");
    } catch (UncheckedIOException e) {
      throw new BadInputException("--slowdown needs the program faketime: " + e.getMessage(), e);
    }
    return launcher;
  }
}
