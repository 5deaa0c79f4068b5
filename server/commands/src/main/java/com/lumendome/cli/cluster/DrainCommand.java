package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
public final class DrainCommand implements Callable<Integer> {
  private static final String PATH = "/v1/drain";
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** A site's answer. */
  record Draining(int viewers, int staying) {}

  @Mixin private ClusterArgument clusterFile;

  @Parameters(
      index = "1",
      paramLabel = "SITE",
      description = "The id of a site, or of one of its edges.")
  private String site;

  @Option(
      names = "--timeout-s",
      defaultValue = "60",
      description = "How long to wait; default ${DEFAULT-VALUE}.")
  private int timeoutS;

  @Option(
      names = "--undo",
      description =
          "Take viewers again. A stop by SIGTERM or by restart does that too, and a crash does not.")
  private boolean undo;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    List<String> edges = cluster.edgesCalled(site).stream().map(SiteSpec::id).toList();
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(10))) {
      // All at once, or a site's machines would pass their viewers on to each other.
      for (String id : edges) {
        client.call(id, undo ? "DELETE" : "POST", PATH, new byte[0]);
      }
      for (String id : edges) {
        if (undo) {
          spec.commandLine().getOut().println(id + " takes viewers again.");
        } else {
          int staying = drain(client, id);
          spec.commandLine()
              .getOut()
              .println(
                  staying == 0
                      ? id + " has no viewers, and can be stopped."
                      : "%s can be stopped. That will cut off %d viewers, who ignore the request to leave or cannot reach a neighbor that has room."
                          .formatted(id, staying));
        }
      }
    }
    return ExitStatus.OK;
  }

  /** Returns how many viewers stay. */
  private int drain(OperatorClient client, String id) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + Duration.ofSeconds(timeoutS).toNanos();
    int most = 0;
    try (Progress progress = new Progress("Draining")) {
      while (true) {
        Draining answer = client.post(id, PATH, Map.of(), Draining.class);
        int left = answer.viewers();
        most = Math.max(most, left);
        if (most > 0) {
          progress.show(most - left, most);
        }
        if (left == 0) {
          return answer.staying();
        }
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException(
              "%s still has %d viewers, and goes on draining. Its neighbors are full, down or draining"
                  .formatted(id, left));
        }
        Thread.sleep(POLL_PERIOD);
      }
    }
  }
}
