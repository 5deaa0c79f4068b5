package com.lumendome.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import com.lumendome.suite.TestResult.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;

/** Prints the end of a run: the slowest classes, each skip and failure, and the counts. */
final class SuiteSummary {
  private static final int SLOWEST = 15;
  private static final int REASON_LINES = 60;
  private static final String OTHERS_FRAME = "\\s+at (?!com[.]lumendome).*";

  private SuiteSummary() {}

  /** Returns whether the run passed. */
  static boolean print(List<JobResult> outcomes, boolean skipsFail, PrintWriter out) {
    out.println("\nThe slowest classes, with all their parts:");
    outcomes.stream()
        .collect(groupingBy(outcome -> outcome.job().name(), summingDouble(JobResult::seconds)))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(SLOWEST)
        .forEach(time -> out.printf("%6.0f s  %s%n", time.getValue(), time.getKey()));
    out.println();

    int passed = 0;
    int skipped = 0;
    int failed = 0;
    for (JobResult outcome : outcomes) {
      for (TestResult result : outcome.results()) {
        if (result.verdict() == Verdict.PASSED) {
          passed++;
        } else if (result.verdict() == Verdict.SKIPPED && !skipsFail) {
          skipped++;
          out.printf("SKIPPED %s: %s%n", result.name(), result.reason().split("\n", 2)[0]);
        } else {
          failed++;
          out.printf("%s %s%n  log: %s%n", result.verdict(), result.name(), outcome.job().log());
          result
              .reason()
              .lines()
              .filter(line -> !line.matches(OTHERS_FRAME))
              .limit(REASON_LINES)
              .forEach(line -> out.println("  " + line));
        }
      }
    }
    if (skipped > 0) {
      out.println(skipped + " skipped");
    }
    out.printf("%d passed, %d failed%n", passed, failed);
    return passed > 0 && failed == 0;
  }
}
