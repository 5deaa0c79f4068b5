package com.lumendome.cli;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.http.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "drain",
    description = "Moves a site's viewers to its neighbors, and waits until they have gone.")
final class DrainCommand implements Callable<Integer> {
  private static final String PATH = "/v1/drain";
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** A site's answer. */
  record Draining(int viewers) {}

  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "SITE", description = "The site's id.")
  private String site;

  @Option(
      names = "--timeout-s",
      defaultValue = "60",
      description = "How long to wait; default ${DEFAULT-VALUE}.")
  private int timeoutS;

  @Option(names = "--undo", description = "Take viewers again. A restart does that too.")
  private boolean undo;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = clusterFile.read();
    String id = cluster.site(site).id();
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(10))) {
      if (undo) {
        client.call(id, "DELETE", PATH, new byte[0]);
        spec.commandLine().getOut().println(id + " takes viewers again.");
      } else {
        drain(client, id);
        spec.commandLine().getOut().println(id + " has no viewers, and can be stopped.");
      }
    }
    return Lumen.OK;
  }

  private void drain(OperatorClient client, String id) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + Duration.ofSeconds(timeoutS).toNanos();
    int most = 0;
    try (Progress progress = new Progress("Draining")) {
      while (true) {
        int left = client.post(id, PATH, Map.of(), Draining.class).viewers();
        most = Math.max(most, left);
        if (most > 0) {
          progress.show(most - left, most);
        }
        if (left == 0) {
          return;
        }
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException(
              "%s still has %d viewers, and goes on draining. Its neighbors are full or down, or those players ignore the request to leave"
                  .formatted(id, left));
        }
        Thread.sleep(POLL_PERIOD);
      }
    }
  }
}
