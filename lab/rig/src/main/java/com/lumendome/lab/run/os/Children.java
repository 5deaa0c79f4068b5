package com.lumendome.lab.run.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Starts processes that the kernel kills when this one ends, however it ends. Each has a session of
 * its own, so that Ctrl-C reaches the runner alone. On slowed clocks they share one and ignore
 * Ctrl-C, since Linux may divide a busy machine equally among sessions, and give a crowd no more
 * than the smallest of 120 edges.
 */
public final class Children implements AutoCloseable {
  /** The kernel's signal follows the thread that started a child, so one thread starts them all. */
  private final ExecutorService parent =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("parent").daemon().factory());

  private final List<Process> started = new CopyOnWriteArrayList<>();

  /** Starts the builder's command. The process id is that of the command itself. */
  public Process start(ProcessBuilder builder) {
    builder.command(Tool.concat(dieWithParent(), builder.command()));
    try {
      return CompletableFuture.supplyAsync(() -> spawn(builder), parent).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** The test of PPID covers a parent that died before the child had asked for the signal. */
  private static List<String> dieWithParent() {
    return List.of(
        "env",
        SlowClock.inEffect() ? "--ignore-signal=INT" : "setsid",
        "setpriv",
        "--pdeathsig=KILL",
        "sh",
        "-c",
        "[ $PPID = $0 ] && exec \"$@\"",
        Long.toString(ProcessHandle.current().pid()));
  }

  private Process spawn(ProcessBuilder builder) {
    try {
      Process process = builder.start();
      started.add(process);
      process.onExit().thenRun(() -> started.remove(process));
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  public static void signal(Process process, String signal) {
    Tool.run(List.of(), "kill -" + signal + " " + process.pid());
  }

  /** Kills every child, and waits until they are gone. */
  @Override
  public void close() {
    parent.close();
    List<Process> all = List.copyOf(started);
    all.forEach(Process::destroyForcibly);
    all.forEach(process -> process.onExit().join());
  }
}
