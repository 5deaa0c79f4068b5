package com.lumendome.host;

import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The Java that nodes are started with. */
public record Jdk(Path java) {
  /** Set by the launcher, whose {@code java} may be a script in front of the real one. */
  private static final String JAVA_PROPERTY = "lumen.java";

  private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC\\b");

  public static Jdk ofThisProcess() {
    String own = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return new Jdk(Path.of(System.getProperty(JAVA_PROPERTY, own)));
  }

  /** A JVM that is given two collectors does not start. */
  public static boolean collectorIsChosen() {
    return Stream.of("LUMEN_JAVA_OPTS", "JDK_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS")
        .anyMatch(name -> COLLECTOR.matcher(System.getenv().getOrDefault(name, "")).find());
  }
}
