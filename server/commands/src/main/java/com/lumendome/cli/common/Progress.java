package com.lumendome.cli.common;

import java.io.Console;
import java.util.Optional;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** A progress bar on standard error. It appears at the first step, so never before a refusal. */
public final class Progress implements AutoCloseable {
  /**
   * Whether someone is watching. Otherwise the output is a log, and progress is told less often.
   */
  public static final boolean ON_TERMINAL =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();

  public static final int LOG_EVERY_MS = 5_000;

  private final String task;
  private @Nullable ProgressBar bar;

  public Progress(String task) {
    this.task = task;
  }

  public synchronized void show(long done, long total) {
    if (bar == null) {
      bar =
          new ProgressBarBuilder()
              .setTaskName(task)
              .setInitialMax(total)
              .setStyle(ProgressBarStyle.ASCII)
              .setUpdateIntervalMillis(ON_TERMINAL ? 250 : LOG_EVERY_MS)
              .setConsumer(new ConsoleProgressBarConsumer(System.err, 80))
              .build();
    }
    bar.maxHint(total).stepTo(done);
  }

  @Override
  public synchronized void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
