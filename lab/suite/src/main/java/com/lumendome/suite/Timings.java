package com.lumendome.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How long the slower methods took. It decides only their order and how classes are split. */
final class Timings {
  /** Quicker methods are not listed, unless they start processes. */
  private static final double LISTED_FROM_S = 2;

  private static final double UNLISTED_S = 0.2;
  private static final double UNLISTED_WITH_PROCESSES_S = 20;

  private final Map<String, Long> seconds = new TreeMap<>();

  /** Each line is a method's name, a space and its seconds. */
  Timings(List<String> lines) {
    for (String line : lines) {
      String[] words = line.split(" ", 2);
      seconds.put(words[0], Long.valueOf(words[1]));
    }
  }

  double seconds(TestMethod test) {
    Long listed = seconds.get(test.name());
    if (listed != null) {
      return listed;
    }
    return test.startsProcesses() ? UNLISTED_WITH_PROCESSES_S : UNLISTED_S;
  }

  static void write(List<Outcome> outcomes, Path file) throws IOException {
    List<String> lines =
        outcomes.stream()
            .flatMap(outcome -> outcome.methodSeconds().entrySet().stream())
            .filter(time -> time.getKey().startsProcesses() || time.getValue() >= LISTED_FROM_S)
            .map(time -> time.getKey().name() + " " + Math.round(time.getValue()))
            .sorted()
            .toList();
    Files.write(file, lines);
  }
}
