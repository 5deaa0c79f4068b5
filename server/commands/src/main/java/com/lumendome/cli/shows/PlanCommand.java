package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Manifest;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "plan",
    description =
        "Says what a premiere needs: links, machines, the origins' bytes and the time to warm. Exits with 3 if it does not fit.")
public final class PlanCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;
  @Mixin private JsonOption output;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SHOW",
      description = "A published show's id, or its title.")
  private @Nullable String show;

  @Option(
      names = "--minutes",
      description = "In place of SHOW: the length of a show of the usual rates. It needs no node.")
  private @Nullable Integer minutes;

  @Option(names = "--viewers", required = true, description = "How many watch at once.")
  private int viewers;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if ((show == null) == (minutes == null)) {
      throw new BadInputException("give either a show or --minutes");
    }
    if (viewers < 1) {
      throw new BadInputException("--viewers takes 1 or more");
    }
    // The file may be a draft with more sites than the cluster has.
    ClusterFile cluster = ClusterFile.read(clusterFile.path());
    if (cluster.sites().isEmpty()) {
      throw new BadInputException(clusterFile.path() + ": there is no site to plan for");
    }
    PremierePlan plan;
    if (show != null) {
      Manifest manifest = manifestOf(cluster, show);
      plan = PremierePlan.of(cluster, manifest.bitrates(), manifest.segments(), viewers);
    } else if (minutes != null && minutes >= 1 && minutes <= Manifest.MAX_SEGMENTS / 60) {
      Bitrates usual = Bitrates.FULL_SIZE.times(cluster.settings().byteScale());
      plan = PremierePlan.of(cluster, usual, minutes * 60, viewers);
    } else {
      throw new BadInputException("--minutes takes 1 to " + Manifest.MAX_SEGMENTS / 60);
    }
    output.print(plan, plan.describe());
    plan.shortfalls().forEach(it -> spec.commandLine().getErr().println("lumen: " + it));
    return plan.shortfalls().isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private static Manifest manifestOf(ClusterFile cluster, String named) throws IOException {
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      OriginClient origins = new OriginClient(cluster, client);
      String id = origins.holdings().find(named).id();
      String path = OriginServer.SHOWS_PATH + "/" + id + "/manifest";
      byte[] manifest =
          origins.fromAny(
              "read the show",
              OriginClient.unknown(named),
              origin -> client.call(origin, "GET", path, new byte[0]));
      return Manifest.decode(ByteBuffer.wrap(manifest));
    }
  }
}
