package com.lumendome.suite;

/**
 * A method that JUnit found. It may stand for many tests, if it has parameters.
 *
 * @param id JUnit's unique id
 */
record TestMethod(String id, Class<?> type, String method, TestKind kind) {
  String name() {
    return type.getSimpleName() + "#" + method;
  }

  boolean startsProcesses() {
    return type.getSimpleName().endsWith("IT");
  }
}
