package com.lumendome.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How long the slower methods took. It decides only their order and how classes are split. */
final class JobTimings {
  /** Quicker methods are not listed, unless they start processes. */
  private static final double LISTED_FROM_S = 2;

  private static final double SET_UP_LISTED_FROM_S = 5;
  private static final double UNLISTED_S = 0.2;
  private static final double UNLISTED_WITH_PROCESSES_S = 20;

  private final Map<String, Long> seconds = new TreeMap<>();

  /** Each line names a method, or a class for its set-up, and then gives the seconds. */
  JobTimings(List<String> lines) {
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

  /** What each part of the test's class takes besides its methods. */
  double setUpSeconds(TestMethod test) {
    return seconds.getOrDefault(test.type().getSimpleName(), 0L);
  }

  static void write(List<JobResult> outcomes, Path file) throws IOException {
    Map<String, Long> measured = new TreeMap<>();
    for (JobResult outcome : outcomes) {
      double restS = outcome.seconds();
      for (TestMethod test : outcome.job().tests()) {
        double methodS = outcome.secondsOf(test);
        restS -= methodS;
        if (test.startsProcesses() || methodS >= LISTED_FROM_S) {
          measured.merge(test.name(), Math.round(methodS), Math::max);
        }
      }
      if (!outcome.job().isLinter() && restS >= SET_UP_LISTED_FROM_S) {
        measured.merge(outcome.job().name(), Math.round(restS), Math::max);
      }
    }
    Files.write(
        file, measured.entrySet().stream().map(it -> it.getKey() + " " + it.getValue()).toList());
  }
}
