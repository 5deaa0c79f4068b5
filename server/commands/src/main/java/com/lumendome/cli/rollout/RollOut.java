package com.lumendome.cli.rollout;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.control.client.ControlClient;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeStatus;
import com.lumendome.routing.RollOutPlan;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Restarts nodes wave by wave, and stops at the first wave in which one fails. */
public final class RollOut implements AutoCloseable {
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /**
   * What {@code --json} prints.
   *
   * @param ready the version of each node that has come back
   * @param failed the cause for each node at which it has stopped
   */
  private record Result(
      List<List<String>> waves, Map<String, String> ready, Map<String, String> failed) {}

  private final Map<String, String> versions = new LinkedHashMap<>();
  private final Map<String, String> failures = new LinkedHashMap<>();
  private final ClusterFile cluster;
  private final RollOutOptions options;
  private final Optional<String> version;
  private final Consumer<String> out;
  private final RollOutPlan plan;
  private final List<String> skipped;
  private final OperatorClient client;

  /** Those that have been restarted, and are not ready yet. */
  private final Map<String, NodeRestart> returning = new ConcurrentHashMap<>();

  /** Each node must come back with {@code version}, if that is given. */
  public RollOut(ClusterFile cluster, RollOutOptions options, Optional<String> version) {
    if (options.timeoutS < 1 || Objects.requireNonNullElse(options.atOnce, 1) < 1) {
      throw new BadInputException("--timeout-s and --at-once must be at least 1");
    }
    this.cluster = cluster;
    this.options = options;
    this.version = version;
    out = options.output.words()::println;
    plan = RollOutPlan.of(cluster);
    skipped = idsOf(options.skipped);
    client = new OperatorClient(cluster, SILENCE);
  }

  /**
   * Takes all nodes, which must be ready, or else those that are named, as they are.
   *
   * @param isDone says of a node that it needs no restart
   */
  public void run(List<String> named, Predicate<NodeStatus> isDone)
      throws IOException, InterruptedException {
    List<String> nodes = new ArrayList<>(named.isEmpty() ? plan.everyNode() : idsOf(named));
    nodes.removeAll(skipped);
    List<NodePoll.Answer<NodeStatus>> answers = ask(nodes);
    if (named.isEmpty()) {
      checkFleet(answers);
    }
    answers.stream()
        .filter(it -> it.value() != null && isReady(it) && isDone.test(it.value()))
        .forEach(it -> nodes.remove(it.node().id()));
    List<List<String>> waves =
        plan.waves(nodes, Objects.requireNonNullElseGet(options.atOnce, plan::usualEdgesAtOnce));
    try {
      play(waves, named.isEmpty());
    } finally {
      options.output.print(new Result(waves, versions, failures), "");
    }
  }

  private void play(List<List<String>> waves, boolean careful)
      throws IOException, InterruptedException {
    for (int i = 0; i < waves.size(); i++) {
      out.accept(
          "Wave %d of %d: %s".formatted(i + 1, waves.size(), String.join(", ", waves.get(i))));
      if (options.dryRun) {
        continue;
      }
      if (careful) {
        awaitStandIns(waves.get(i));
      }
      restart(waves.get(i), waves.stream().skip(i + 1).flatMap(List::stream).toList());
    }
  }

  public boolean isDryRun() {
    return options.dryRun;
  }

  /** The nodes that were left alone at the operator's word. */
  public List<String> skipped() {
    return skipped;
  }

  @Override
  public void close() {
    client.close();
  }

  private void checkFleet(List<NodePoll.Answer<NodeStatus>> answers) throws IOException {
    if (answers.stream()
        .anyMatch(it -> it.value() != null && it.value().map().version() > cluster.mapVersion())) {
      throw new IOException(
          "nothing was restarted, since the cluster has a later map than it gave just now. Repeat this");
    }
    List<String> unwell = unready(answers);
    if (!unwell.isEmpty()) {
      throw new IOException(
          "nothing was restarted, since these are not ready: %s. See 'lumen status', or leave them out with --skip"
              .formatted(String.join(", ", unwell)));
    }
  }

  /** A node may have failed since the start, or be among the skipped. */
  private void awaitStandIns(List<String> wave) throws IOException, InterruptedException {
    List<String> all = wave.stream().flatMap(id -> plan.standIns(id).stream()).distinct().toList();
    long deadlineNs = System.nanoTime() + patience().toNanos();
    while (true) {
      List<String> unwell = unready(ask(all));
      Optional<String> exposed = wave.stream().filter(id -> !canSpare(id, unwell)).findFirst();
      if (exposed.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            "stopped before %s, since these would have to stand in for it, and are not ready: %s"
                .formatted(
                    exposed.get(),
                    plan.standIns(exposed.get()).stream()
                        .filter(unwell::contains)
                        .collect(Collectors.joining(", "))));
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  /** A group needs both its other members. An edge or an origin needs one other, if it has any. */
  private boolean canSpare(String id, List<String> unwell) {
    List<String> others = plan.standIns(id);
    Role role = cluster.member(id).role();
    return (role == Role.REGISTRAR || role == Role.TRACES)
        ? others.stream().noneMatch(unwell::contains)
        : others.isEmpty() || !unwell.containsAll(others);
  }

  /** Those that cannot be ready before a later node has restarted are waited for again then. */
  private void restart(List<String> wave, List<String> later) throws IOException {
    List<String> awaited = new ArrayList<>(returning.keySet());
    awaited.addAll(wave);
    for (NodePoll.Answer<NodeStatus> answer :
        NodePoll.ask(members(awaited), id -> bringBack(id, later))) {
      String id = answer.node().id();
      NodeStatus status = answer.value();
      if (status == null) {
        failures.put(id, String.valueOf(answer.failure()));
      } else if (!version.orElse(status.version()).equals(status.version())) {
        failures.put(
            id,
            "it came back with version %s, not %s"
                .formatted(status.version(), version.orElseThrow()));
      } else if (status.problem() == null) {
        returning.remove(id);
        versions.put(id, status.version());
        out.accept(id + " is ready, with version " + status.version() + ".");
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(
          "stopped at %s%s"
              .formatted(
                  failures.entrySet().stream()
                      .map(it -> it.getKey() + ": " + it.getValue())
                      .collect(Collectors.joining("; ")),
                  later.isEmpty() ? "" : ". The later waves were left alone"));
    }
  }

  private NodeStatus bringBack(String id, List<String> later)
      throws IOException, InterruptedException {
    NodeRestart restart = returning.get(id);
    if (restart == null) {
      restart = new NodeRestart(client, cluster.member(id), patience(), options.command);
      restart.begin();
      returning.put(id, restart);
    }
    return restart.awaitReturn(now -> waitsFor(later, now));
  }

  /**
   * A trace store whose group has a new member waits for its old peer to restart too. So does a
   * registrar whose group has become the first, and to end a peer that lacks the log cannot stop
   * it.
   */
  private boolean waitsFor(List<String> later, NodeStatus now) {
    List<String> first = cluster.registrarIds().getFirst();
    if (first.contains(now.id())) {
      return later.stream()
          .filter(first::contains)
          .limit(1)
          .anyMatch(next -> ControlClient.lacksLog(client, next));
    }
    String problem = String.valueOf(now.problem());
    return later.stream().anyMatch(id -> problem.startsWith(id + TraceStore.OTHER_GROUP));
  }

  private List<NodePoll.Answer<NodeStatus>> ask(List<String> ids) {
    return NodePoll.ask(members(ids), id -> client.get(id, NodeStatus.PATH, NodeStatus.class));
  }

  private static List<String> unready(List<NodePoll.Answer<NodeStatus>> answers) {
    return answers.stream().filter(it -> !isReady(it)).map(it -> it.node().id()).toList();
  }

  private static boolean isReady(NodePoll.Answer<NodeStatus> answer) {
    return answer.value() != null && answer.value().problem() == null;
  }

  private List<String> idsOf(List<String> names) {
    return names.stream()
        .flatMap(name -> cluster.membersCalled(name).stream())
        .map(Member::id)
        .distinct()
        .toList();
  }

  private List<Member> members(List<String> ids) {
    return ids.stream().map(cluster::member).toList();
  }

  private Duration patience() {
    return Duration.ofSeconds(options.timeoutS);
  }
}
