package com.lumendome.cli.cluster;

import com.lumendome.cli.common.AccessReport;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.LostChanges;
import com.lumendome.control.client.ControlClient;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    subcommands = {ControlCommand.Rebuild.class, ControlCommand.Lost.class})
public final class ControlCommand {
  private ControlCommand() {}

  @Command(
      name = "rebuild",
      description =
          "Starts the log from the latest copy that any node has, when 'lumen status' asks for that.")
  static final class Rebuild implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @Mixin private ClusterArgument clusterFile;

    @Option(
        names = "--from",
        paramLabel = "NODE",
        description =
            "Take this node's copy, or the longest that continues it, even if the log works. The revocations and deletes of other copies are merged into it.")
    private @Nullable String from;

    @Option(
        names = "--skip-silent",
        description =
            "Go on without the nodes that do not answer; two registrars must. A revocation or delete that only they have is out of force until they return.")
    private boolean skipSilent;

    @Spec private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      ClusterFile cluster = clusterFile.read();
      String source = from == null ? null : cluster.member(from).id();
      String member = firstThatAnswers(cluster);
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

    /** The one that rebuilds unasked, so that two rebuilds do not halt each other. */
    private static String firstThatAnswers(ClusterFile cluster) {
      List<Member> members = cluster.registrarGroups().getFirst();
      try (OperatorClient client = new OperatorClient(cluster, AccessReport.TIMEOUT)) {
        return NodePoll.ask(members, id -> ControlClient.standing(client, id)).stream()
            .min(
                Comparator.comparing((NodePoll.Answer<?> answer) -> answer.value() == null)
                    .thenComparing(answer -> answer.node().id()))
            .orElseThrow()
            .node()
            .id();
      }
    }
  }

  @Command(
      name = "lost",
      description = "Lists the changes that a restore has lost, and that only you may repeat.")
  static final class Lost implements Callable<Integer> {
    @Mixin private ClusterArgument clusterFile;

    @Option(names = "--dismiss", description = "Take them off the list, which ends the warning.")
    private boolean dismiss;

    @Mixin private JsonOption output;

    @Override
    public Integer call() {
      try (ControlClient log = new ControlClient(clusterFile.read())) {
        List<String> lost = log.view(LostChanges.KIND).part(LostChanges.KIND).all();
        List<String> lines = new ArrayList<>(lost);
        if (lost.isEmpty()) {
          lines.add("No lost change waits for your word.");
        } else if (dismiss) {
          lost.forEach(text -> LostChanges.dismiss(log, text).join().orThrow());
          lines.add("Dismissed: " + lost.size() + ".");
        } else {
          lines.add("Repeat those that you still want, and then run this with --dismiss.");
        }
        output.print(lost, String.join("\n", lines));
      }
      return ExitStatus.OK;
    }
  }
}
