package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.client.ControlClient;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restart",
    description =
        "Ends one node after another, and waits until 'up' or systemd has it ready again.")
public final class RestartCommand implements Callable<Integer> {
  private static final String PATH = "/v1/restart";
  private static final String NOT_ENDED = "it has not ended";
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** For the answer to leave before the process does. */
  private static final Duration PARTING = Duration.ofMillis(300);

  private static final Logger LOG = LoggerFactory.getLogger(RestartCommand.class);

  @Mixin private ClusterArgument clusterFile;

  @Parameters(
      index = "1..*",
      paramLabel = "ID",
      description = "The nodes, or sites. By default all, which must then be ready.")
  private List<String> only = new ArrayList<>();

  @Option(
      names = "--timeout-s",
      defaultValue = "120",
      description = "How long to wait for each; default ${DEFAULT-VALUE}.")
  private int timeoutS;

  @Spec private CommandSpec spec;

  /** A node's process before its restart, and when its status had arrived. */
  private record Former(NodeStatus status, long seenNs) {
    /**
     * In a container each process may have the same id, but a new one is younger than this one
     * would be by now. A hundredth is allowed for clocks that run at different rates.
     */
    boolean hasGivenWayTo(NodeStatus now, long askedNs) {
      long passedS = TimeUnit.NANOSECONDS.toSeconds((askedNs - seenNs) / 100 * 99);
      return now.pid() != status.pid() || now.uptimeS() < status.uptimeS() + passedS;
    }
  }

  /** The node ends as it does for SIGTERM, so a site drains first. */
  public static void addRoute(Node node, Path file) {
    node.routes()
        .post(
            PATH,
            Access.OPERATOR,
            _ -> {
              // With a bad file or key it would not come back.
              StartChecks.checkRestart(
                  node, ClusterFile.read(file).under(node.lastMapHeard(), file));
              LOG.info("the operator has asked for a restart");
              CompletableFuture.delayedExecutor(
                      PARTING.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                  .execute(() -> System.exit(ExitStatus.OK));
              return Response.text("restarting");
            });
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = clusterFile.read();
    List<Member> nodes =
        only.isEmpty()
            ? cluster.members()
            : only.stream().flatMap(id -> cluster.membersCalled(id).stream()).distinct().toList();
    if (only.isEmpty()) {
      List<NodePoll.Answer<NodeStatus>> answers = StatusCommand.ask(cluster);
      if (!new MapSurvey(answers).idsWhere(map -> map.version() > cluster.mapVersion()).isEmpty()) {
        throw new IOException(
            "nothing was restarted, since the cluster has a later map than it gave just now. Repeat this");
      }
      List<String> unwell =
          answers.stream()
              .filter(answer -> answer.value() == null || answer.value().problem() != null)
              .map(answer -> answer.node().id())
              .toList();
      if (!unwell.isEmpty()) {
        throw new IOException(
            "nothing was restarted, since these are not ready: "
                + String.join(", ", unwell)
                + ". See 'lumen status', or name the nodes");
      }
    }
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      Deque<String> later = new ArrayDeque<>(nodes.stream().map(Member::id).toList());
      Map<String, Former> restarted = new LinkedHashMap<>();
      for (String id; (id = later.poll()) != null; ) {
        try {
          restarted.put(id, restart(client, id));
          reportReady(client, restarted, now -> waitsFor(later, now, client, cluster));
        } catch (IOException | HttpError e) {
          throw new IOException(
              "stopped at " + id + ", and left the nodes after it alone: " + e.getMessage(), e);
        }
      }
    }
    return ExitStatus.OK;
  }

  /** Those that cannot be ready before a later node has restarted stay in {@code restarted}. */
  private void reportReady(
      OperatorClient client, Map<String, Former> restarted, Predicate<NodeStatus> waitsForLater)
      throws IOException, InterruptedException {
    for (Map.Entry<String, Former> node : Map.copyOf(restarted).entrySet()) {
      NodeStatus now = awaitReturn(client, node.getKey(), node.getValue(), waitsForLater);
      if (now.problem() == null) {
        restarted.remove(node.getKey());
        spec.commandLine()
            .getOut()
            .println(node.getKey() + " is ready, with version " + now.version() + ".");
      }
    }
  }

  private static Former restart(OperatorClient client, String id) throws IOException {
    NodeStatus before = client.get(id, NodeStatus.PATH, NodeStatus.class);
    Former former = new Former(before, System.nanoTime());
    client.call(id, "POST", PATH, new byte[0]);
    return former;
  }

  /**
   * A trace store whose group has a new member waits for its old peer to restart too. So does a
   * registrar whose group has become the first, and to end a peer that lacks the log cannot stop
   * it.
   */
  private static boolean waitsFor(
      Deque<String> later, NodeStatus now, OperatorClient client, ClusterFile cluster) {
    String next = later.peek();
    if (next != null && cluster.registrarIds().getFirst().containsAll(List.of(now.id(), next))) {
      return ControlClient.lacksLog(client, next);
    }
    String problem = String.valueOf(now.problem());
    return later.stream().anyMatch(id -> problem.startsWith(id + TraceStore.OTHER_GROUP));
  }

  private NodeStatus awaitReturn(
      OperatorClient client, String id, Former former, Predicate<NodeStatus> waitsForLater)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + Duration.ofSeconds(timeoutS).toNanos();
    String state = NOT_ENDED;
    for (boolean ended = false; System.nanoTime() - deadlineNs < 0; ) {
      Thread.sleep(POLL_PERIOD);
      try {
        long askedNs = System.nanoTime();
        NodeStatus now = client.get(id, NodeStatus.PATH, NodeStatus.class);
        ended = ended || former.hasGivenWayTo(now, askedNs);
        if (ended && (now.problem() == null || waitsForLater.test(now))) {
          return now;
        }
        state = ended ? String.valueOf(now.problem()) : NOT_ENDED;
      } catch (IOException | HttpError down) {
        state = "nothing has started it again (" + down.getMessage() + ")";
      }
    }
    throw new IOException("after " + timeoutS + " s, " + state);
  }
}
