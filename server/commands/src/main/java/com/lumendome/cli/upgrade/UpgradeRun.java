package com.lumendome.cli.upgrade;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.FormatGate;
import com.lumendome.control.client.ControlClient;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One run of {@code lumen upgrade finish}, and what its steps work with.
 *
 * @param stopped the nodes that the operator says are not running
 * @param out takes a line for the operator
 */
public record UpgradeRun(
    ClusterFile cluster,
    ControlClient log,
    OperatorClient nodes,
    Set<String> stopped,
    Consumer<String> out) {
  /** How long a node may take to answer. */
  public static final Duration SILENCE = Duration.ofSeconds(10);

  private static List<UpgradeStep> steps() {
    return List.of(
        // In the order in which they run.
        new ReleaseCheck(),
        new MapHandOver(),
        new TicketKeysStep(),
        new UncommittedShows(),
        new TraceDeletesStep());
  }

  /** Of every node that is not named as stopped. It throws if one is silent. */
  List<NodeStatus> statuses() throws IOException {
    List<Member> running =
        cluster.members().stream().filter(node -> !stopped.contains(node.id())).toList();
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodePoll.Answer<NodeStatus> answer :
        NodePoll.ask(running, id -> nodes.get(id, NodeStatus.PATH, NodeStatus.class))) {
      statuses.add(
          Optional.ofNullable(answer.value()).orElseThrow(() -> new IOException(answer.failure())));
    }
    return statuses;
  }

  void say(String line) {
    out.accept(line);
  }

  /** Throws unless the upgrade can be finished, and changes nothing. */
  void dryRun() throws IOException {
    check(steps());
  }

  public void finish() throws IOException {
    List<UpgradeStep> steps = steps();
    check(steps);
    FormatGate.pass(log).join().orThrow();
    for (UpgradeStep step : steps) {
      step.carryOver(this);
    }
    FormatGate.finish(log).join().orThrow();
  }

  private void check(List<UpgradeStep> steps) throws IOException {
    for (UpgradeStep step : steps) {
      step.check(this);
    }
  }
}
