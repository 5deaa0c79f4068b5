package com.lumendome.bench.waits;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.run.os.ExitHook;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lumen bench waits}. It stops at the first wrong answer. */
@Command(name = "waits", description = "Times the commands and start-ups that users wait for.")
public final class Waits implements Callable<Integer> {
  /** Prepares an input, and has the stopwatch time one or more things on it. */
  interface Wait {
    void time(Stopwatch watch, Path folder, int scale) throws Exception;
  }

  enum Kind {
    COMMANDS,
    NODES,
    OPERATOR,
    PUBLISH,
    TRACES,
    SIMULATE,
    COMPARE,
    CHECK,
    REPORT
  }

  @Parameters(paramLabel = "WHAT", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Kind> kinds = List.of(Kind.values());

  @Option(names = "--scales", split = ",", description = "Multiples of the small input.")
  List<Integer> scales = List.of(1, 10);

  @Option(names = "--runs", description = "Runs of each.")
  int runs = 3;

  @Option(names = "--launcher", description = "The 'lumen' to time, such as another checkout's.")
  Path launcher = Path.of(System.getProperty("lumen.root", "."), "lumen");

  @Override
  public Integer call() throws Exception {
    System.out.println("| Wait | Input | Seconds | CPU, s | Peak MB |\n|---|---|---|---|---|");
    for (Kind kind : kinds) {
      for (int scale : scales) {
        Path folder = Files.createTempDirectory("lumen-waits");
        try (ExitHook _ = new ExitHook(() -> Folders.delete(folder));
            Stopwatch watch = new Stopwatch(launcher, folder, runs)) {
          of(kind).time(watch, folder, scale);
        }
      }
    }
    return 0;
  }

  private static Wait of(Kind kind) {
    return switch (kind) {
      case COMMANDS -> StartUps::commands;
      case NODES -> StartUps::nodes;
      case OPERATOR -> OperatorWaits::time;
      case PUBLISH -> Publishing::time;
      case TRACES -> SavedTraces::time;
      case SIMULATE -> Simulations::simulate;
      case COMPARE -> Simulations::compare;
      case CHECK -> Simulations::check;
      case REPORT -> Reporting::time;
    };
  }
}
