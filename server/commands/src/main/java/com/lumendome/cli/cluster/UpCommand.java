package com.lumendome.cli.cluster;

import com.lumendome.cli.access.WatchLink;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.host.Causes;
import com.lumendome.host.LogQueue;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.ops.Supervisor;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = "Runs a cluster's nodes on this machine until Ctrl-C, and restarts any that end.")
public final class UpCommand implements Callable<Integer> {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** When no further node gets ready for this long, the dashboard starts without the rest. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1..*", paramLabel = "ID", description = "The nodes; by default, all.")
  private List<String> only = new ArrayList<>();

  @Spec private CommandSpec spec;

  private final Set<String> ready = new HashSet<>();
  private boolean asked;
  private @Nullable Dashboard dashboard;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LogQueue.install();
    try (Supervisor supervisor = new Supervisor(clusterFile.path(), only, UpCommand::log)) {
      Runtime.getRuntime().addShutdownHook(new Thread(supervisor::close));
      // A machine with part of a cluster has no operator credential to ask with.
      if (only.isEmpty()) {
        LocalOperator operator = new LocalOperator(clusterFile.path(), supervisor, UpCommand::log);
        Thread.ofPlatform().daemon().name("operator").start(operator);
        awaitReady(supervisor, operator);
      }
      while (supervisor.tend()) {
        Thread.sleep(PERIOD);
      }
    } finally {
      if (dashboard != null) {
        dashboard.close();
      }
    }
    return ExitStatus.OK;
  }

  private void awaitReady(Supervisor supervisor, LocalOperator operator)
      throws IOException, InterruptedException {
    long progressNs = System.nanoTime();
    boolean complained = false;
    boolean settled = false;
    while (supervisor.tend()) {
      Thread.sleep(PERIOD);
      // The file may be edited meanwhile, and a node that has left it must not be asked.
      ClusterFile cluster = supervisor.cluster();
      if (!settled && operator.hasSettled()) {
        // It may have restarted some.
        settled = true;
        ready.clear();
      }
      int before = ready.size();
      ask(supervisor, cluster);
      List<String> waiting = notReady(cluster).stream().map(Member::id).toList();
      if (waiting.isEmpty() && settled) {
        announce(
            "All " + cluster.members().size() + " nodes are ready. Ctrl-C stops them.", cluster);
        return;
      }
      if (ready.size() > before) {
        progressNs = System.nanoTime();
      } else if (!complained
          && !ready.isEmpty()
          && !waiting.isEmpty()
          && System.nanoTime() - progressNs > PATIENCE.toNanos()) {
        complained = true;
        announce(
            "Not ready yet: " + String.join(", ", waiting) + ". 'lumen status' says why.", cluster);
      }
    }
  }

  /** Through the queue, which picocli's writer is not. */
  private static void log(String line) {
    System.err.println(line);
  }

  private List<Member> notReady(ClusterFile cluster) {
    return cluster.members().stream().filter(node -> !ready.contains(node.id())).toList();
  }

  private void ask(Supervisor supervisor, ClusterFile cluster) {
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      NodePoll.ask(notReady(cluster), node -> client.get(node, NodeStatus.PATH, NodeStatus.class))
          .stream()
          .filter(answer -> answer.value() != null && supervisor.isReady(answer.value()))
          .forEach(answer -> ready.add(answer.node().id()));
      asked = true;
    } catch (BadInputException e) {
      // A key that was good at the start is being replaced, and the nodes must run on.
      if (!asked) {
        throw e;
      }
    }
  }

  /** The nodes run on without a dashboard. */
  private void announce(String news, ClusterFile cluster) {
    PrintWriter out = spec.commandLine().getOut();
    try {
      if (dashboard == null) {
        dashboard = Dashboard.start(clusterFile.path(), cluster);
      }
      out.printf(
          "%s%nDashboard: %s%n%s%n",
          news, dashboard.link(), new WatchLink(cluster, dashboard.link()).invitation());
    } catch (IOException | BadInputException e) {
      out.printf("%s%nThere is no dashboard: %s%n", news, Causes.describe(e));
    }
  }
}
