package com.lumendome.packager.ffmpeg;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrdinaryPriorityTest {
  /** Only a user with the right to real-time priority, such as root, can fail it. */
  @Test
  void noThreadOfAnAv1EncoderRunsInRealTime(@TempDir Path folder) throws IOException {
    TestFilms.assumeFfmpeg();
    Ffmpeg.Command encoder =
        Ffmpeg.ffmpeg()
            .options(
                "-re -f lavfi -i testsrc2=64x64:r=200 -c:v libsvtav1 -preset 12 -flush_packets 1 -f obu pipe:1");
    try (Ffmpeg run = encoder.start(folder)) {
      assertThat(run.output().read()).isNotNegative();
      long pid =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains("testsrc2=64x64"))
              .findFirst()
              .orElseThrow()
              .pid();
      try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
        for (Path thread : threads.toList()) {
          // The policy is field 41, and the name, which may have spaces, field 2.
          String[] fields =
              Files.readString(thread.resolve("stat")).replaceFirst(".*\\) ", "").split(" ", -1);
          assertThat(fields[41 - 3]).as("the policy").isNotIn("1", "2");
        }
      }
    }
  }
}
