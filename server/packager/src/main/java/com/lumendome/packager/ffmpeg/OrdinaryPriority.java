package com.lumendome.packager.ffmpeg;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts a program without the right to real-time priority. SVT-AV1 takes the highest if it may, as
 * under root, and then starves every node on the machine.
 */
final class OrdinaryPriority {
  /** The words to put before a command. A tool that is missing, or may not do this, is left out. */
  static final List<String> LAUNCHER =
      Stream.of(
              List.of("prlimit", "--rtprio=0"),
              List.of("setpriv", "--inh-caps=-sys_nice"),
              List.of("setpriv", "--bounding-set=-sys_nice"))
          .filter(OrdinaryPriority::works)
          .flatMap(List::stream)
          .toList();

  private OrdinaryPriority() {}

  private static boolean works(List<String> tool) {
    List<String> trial =
        Stream.concat(tool.stream(), Stream.of(tool.getFirst(), "--version")).toList();
    try {
      return new ProcessBuilder(trial)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException missing) {
      return false;
    }
  }
}
