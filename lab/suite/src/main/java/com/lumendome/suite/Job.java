package com.lumendome.suite;

import java.nio.file.Path;
import java.util.List;

/**
 * One process to run in a lane: a linter or another tool, or some tests of one class.
 *
 * @param output the folder for its log and its reports
 * @param seconds how long it is expected to take
 * @param tests what its reports must account for; empty for a linter
 */
record Job(
    String name,
    Path directory,
    List<String> command,
    Path output,
    int cores,
    double seconds,
    List<TestMethod> tests) {
  Path log() {
    return output.resolve("log.txt");
  }

  boolean isLinter() {
    return tests.isEmpty();
  }
}
