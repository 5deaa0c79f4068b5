package com.lumendome.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.suite.TestResult.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** What became of a job. It passed only if it ended well and accounted for each of its tests. */
record JobResult(Job job, double seconds, List<TestResult> results) {
  private static final int LAST_LINES = 40;

  static JobResult read(Job job, int status, double seconds, boolean timedOut) throws IOException {
    List<TestResult> results = new ArrayList<>(TestResult.readAll(job.output()));
    if (timedOut || (status != 0 && !anyFailed(results))) {
      String end = timedOut ? "timed out" : "ended with status " + status;
      results.add(TestResult.failure(job.name(), end + "\n" + lastLines(job)));
    } else if (job.isLinter()) {
      results.add(new TestResult("", job.name(), Verdict.PASSED, "", seconds));
    }
    for (TestMethod test : job.tests()) {
      if (results.stream().noneMatch(result -> result.isOf(test))) {
        results.add(TestResult.failure(test.name(), "has no result"));
      }
    }
    return new JobResult(job, seconds, results);
  }

  boolean failed() {
    return anyFailed(results);
  }

  double secondsOf(TestMethod test) {
    return results.stream().filter(one -> one.isOf(test)).mapToDouble(TestResult::seconds).sum();
  }

  private static boolean anyFailed(List<TestResult> results) {
    return results.stream().anyMatch(result -> result.verdict() == Verdict.FAILED);
  }

  private static String lastLines(Job job) throws IOException {
    List<String> lines = new String(Files.readAllBytes(job.log()), UTF_8).lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - LAST_LINES), lines.size()));
  }
}
