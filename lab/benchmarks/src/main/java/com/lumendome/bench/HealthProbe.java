package com.lumendome.bench;

import com.lumendome.config.ClusterFile;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Times a node's health checks from a JVM of its own, which a benchmark's pauses do not hold up.
 */
final class HealthProbe implements AutoCloseable {
  private static final int WARM_UP_CHECKS = 200;

  private final Process process;

  HealthProbe(Path clusterFile, String node) throws IOException {
    process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                HealthProbe.class.getName(),
                clusterFile.toString(),
                node)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (process.inputReader().readLine() == null) {
      throw new IOException(node + " answers no health check");
    }
  }

  /** Ends the checks. */
  long slowestMs() throws IOException {
    process.outputWriter().append('\n').close();
    return Long.parseLong(process.inputReader().readLine());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofMinutes(1))) {
      long slowestNs = 0;
      for (int check = 0; System.in.available() == 0; check++) {
        long askedNs = System.nanoTime();
        client.call(arguments[1], "GET", "/health", new byte[0]);
        if (check == WARM_UP_CHECKS) {
          System.out.println("ready");
        } else if (check > WARM_UP_CHECKS) {
          slowestNs = Math.max(slowestNs, System.nanoTime() - askedNs);
          Thread.sleep(20);
        }
      }
      System.out.println(slowestNs / 1_000_000);
    }
  }
}
