package com.lumendome.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Has spin search every state of a model among the test's resources, in an empty folder. */
public record Spin(String model, Path folder) {
  /**
   * Returns the search's report. It skips the test if spin is not installed.
   *
   * @param variant the first macro to define, and any further options
   * @param optimization for gcc, which takes longer than a short search
   */
  public String search(String variant, String optimization)
      throws IOException, InterruptedException {
    if (!shell("command -v spin && command -v gcc && echo found").contains("found")) {
      String reason = "Skipping " + model + ": install spin and gcc to check it.";
      System.err.println(reason);
      assumeTrue(false, reason);
    }
    try (InputStream text = Objects.requireNonNull(Spin.class.getResourceAsStream("/" + model))) {
      Files.copy(text, folder.resolve(model));
    }
    return shell(
        "spin -D%s -a %s && gcc %s -w -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -m4000000"
            .formatted(variant, model, optimization));
  }

  private String shell(String command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("sh", "-c", command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }
}
