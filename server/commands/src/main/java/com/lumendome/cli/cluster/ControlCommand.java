package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.http.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "control",
    description = "Repairs the control log, which orders revocations and the catalogue.",
    subcommands = ControlCommand.Rebuild.class)
public final class ControlCommand {
  private ControlCommand() {}

  @Command(
      name = "rebuild",
      description =
          "Begins the log anew from the latest copy that any node has, after two registrars have lost their disks.")
  static final class Rebuild implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @Mixin private ClusterArgument clusterFile;

    @Option(
        names = "--from",
        paramLabel = "NODE",
        description =
            "Take this node's copy, or the longest that continues it, even if the log works. Changes that it lacks are lost.")
    private @Nullable String from;

    @Option(
        names = "--skip-silent",
        description =
            "Go on without origins and sites that do not answer. Changes that only they have are lost.")
    private boolean skipSilent;

    @Spec private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      ClusterFile cluster = clusterFile.read();
      String source = from == null ? null : cluster.member(from).id();
      // The one that rebuilds unasked, so that two rebuilds do not halt each other.
      String member = Collections.min(cluster.registrarIds().getFirst());
      try (OperatorClient client = new OperatorClient(cluster, TIMEOUT);
          ControlClient log = new ControlClient(cluster)) {
        spec.commandLine()
            .getOut()
            .println(
                member + " " + ControlClient.rebuild(client, member, source, skipSilent) + ".");
        spec.commandLine()
            .getOut()
            .println("The log works, at index " + log.readIndex().join() + ".");
      }
      return ExitStatus.OK;
    }
  }
}
