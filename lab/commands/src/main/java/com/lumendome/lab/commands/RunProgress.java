package com.lumendome.lab.commands;

import com.lumendome.cli.common.Progress;
import com.lumendome.lab.run.RunListener;
import com.lumendome.lab.scenario.Fault;
import java.io.PrintWriter;
import java.util.Locale;

/** Tells how a run goes: on a terminal in a line that is rewritten, otherwise every 5 s. */
final class RunProgress implements RunListener, AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter out;
  private boolean lineOpen;

  RunProgress(PrintWriter out) {
    this.out = out;
  }

  @Override
  public synchronized void step(String what) {
    close();
    out.println(what);
  }

  @Override
  public synchronized void playing(long atUs, long durationUs, int viewers, double gbps) {
    String line =
        String.format(
            Locale.ROOT,
            "%5.0f s of %.0f: %,d viewers, %,.0f Mbps",
            atUs / 1e6,
            durationUs / 1e6,
            viewers,
            gbps * 1e3);
    if (Progress.ON_TERMINAL) {
      out.print(ERASE_LINE + line);
      out.flush();
      lineOpen = true;
    } else if (atUs % (Progress.LOG_EVERY_MS * 1_000L) == 0) {
      out.println(line);
    }
  }

  @Override
  public void fault(Fault fault) {
    step(
        String.format(
            Locale.ROOT, "%5.1f s: %s %s", fault.atUs() / 1e6, fault.verb(), fault.target()));
  }

  @Override
  public synchronized void close() {
    if (lineOpen) {
      out.print(ERASE_LINE);
      out.flush();
      lineOpen = false;
    }
  }
}
