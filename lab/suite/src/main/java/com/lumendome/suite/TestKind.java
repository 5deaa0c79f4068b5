package com.lumendome.suite;

/** What a test may assert, and so which cores it needs. See docs/tasks/testing.md. */
enum TestKind {
  /** It judges deadlines. Four cores suit a cluster of ten JVMs and its viewers. */
  TIMED(4),

  /** It waits for real sockets, threads or processes. Two cores, as on the smallest machine. */
  WIRING(2),

  /** It never waits for real time, so one core only makes it slower. */
  LOGIC(1);

  /** How many it has to itself. */
  final int cores;

  TestKind(int cores) {
    this.cores = cores;
  }
}
