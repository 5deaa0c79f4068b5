package com.lumendome.suite;

import java.lang.reflect.Method;
import java.util.List;
import picocli.CommandLine;

/**
 * Loads the classes that nodes and commands load, so that the JVM can archive them as it ends. It
 * runs from this source file, with only {@code lumen.jar} on the class path, in an empty folder.
 */
final class ClassDataRun {
  private ClassDataRun() {}

  public static void main(String[] none) throws InterruptedException {
    lumen("init . --sites 1 --byte-scale 0.01");
    lumen("publish cluster.yaml encore --seconds 2");
    for (String node :
        List.of(
            "registrar registrar1",
            "registrar registrar2",
            "registrar registrar3",
            "origin origin1",
            "origin origin2",
            "traces traces1",
            "traces traces2",
            "traces traces3",
            "edge s1")) {
      Thread.ofPlatform().daemon().start(() -> lumen(node.replace(" ", " cluster.yaml ")));
    }
    while (lumen("status cluster.yaml") != 0) {
      Thread.sleep(1_000);
    }
    lumen("ticket cluster.yaml encore ann");
    lumen("warm cluster.yaml encore");
    System.exit(lumen("revoke cluster.yaml --viewer ann"));
  }

  private static int lumen(String words) {
    try {
      Method commands = Class.forName("com.lumendome.cli.Lumen").getDeclaredMethod("commandLine");
      commands.setAccessible(true);
      return ((CommandLine) commands.invoke(null)).execute(words.split(" ", -1));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("lumen.jar is not on the class path", e);
    }
  }
}
