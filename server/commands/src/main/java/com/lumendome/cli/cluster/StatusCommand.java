package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.host.Json;
import com.lumendome.keys.Privilege;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.ops.Table;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description =
        "Shows how every node is. Exits with 3 unless all are ready, follow the control log, and run on this file and these keys.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int CERTIFICATE_WARNING_DAYS = 30;

  /** The rest of a node's figures would not fit on a line; {@code --json} has them. */
  private static final int FIGURES_SHOWN = 4;

  @Mixin private ClusterArgument clusterFile;

  @Option(names = "--json", description = "Print all that each node reports, as JSON.")
  private boolean json;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws InterruptedException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    clusterFile.sayIfAlone();
    String settings = cluster.settingsDigest();
    List<NodePoll.Answer<NodeStatus>> answers = ask(cluster);
    if (!withOtherSettings(answers, settings).isEmpty()
        || !ignoringAnEdit(answers).isEmpty()
        || !warningOfLog(answers).isEmpty()
        || otherRanges(cluster, answers).isPresent()
        || !KeysSurvey.mismatches(cluster, new MapSurvey(answers)).isEmpty()) {
      // The file may have been saved, or a node started, a moment ago.
      Thread.sleep(Node.REFRESH_PERIOD.plusMillis(500));
      answers = ask(cluster);
    }
    List<String> others = withOtherSettings(answers, settings);
    long ready =
        answers.stream().filter(a -> a.value() != null && a.value().problem() == null).count();
    if (json) {
      printJson(answers);
    } else {
      printTable(answers);
      spec.commandLine().getOut().println(describeLog(cluster, answers));
      describeMaps(answers).ifPresent(spec.commandLine().getOut()::println);
      spec.commandLine().getOut().println(ready + " of " + answers.size() + " nodes are ready.");
    }
    if (!others.isEmpty()) {
      spec.commandLine()
          .getErr()
          .printf(
              "lumen: this file's settings are %s, but these nodes have another cluster file: %s%n",
              settings, String.join(", ", others));
    }
    List<String> behind = ignoringAnEdit(answers);
    if (!behind.isEmpty()) {
      spec.commandLine()
          .getErr()
          .println("lumen: an edit is not in force at these nodes: " + String.join(", ", behind));
    }
    List<String> offLog = warningOfLog(answers);
    if (!offLog.isEmpty()) {
      spec.commandLine()
          .getErr()
          .println(
              "lumen: not every node follows the control log; see the notes of "
                  + MapSurvey.some(offLog));
    }
    Optional<String> ranges = otherRanges(cluster, answers);
    ranges.ifPresent(why -> spec.commandLine().getErr().println("lumen: " + why));
    List<String> oldKeys = KeysSurvey.mismatches(cluster, new MapSurvey(answers));
    oldKeys.forEach(why -> spec.commandLine().getErr().println("lumen: " + why));
    if (clusterFile.hasMistake()) {
      return ExitStatus.BAD_INPUT;
    }
    return ready == answers.size()
            && others.isEmpty()
            && behind.isEmpty()
            && offLog.isEmpty()
            && ranges.isEmpty()
            && oldKeys.isEmpty()
            && !clusterFile.hasUnappliedEdit()
        ? ExitStatus.OK
        : ExitStatus.FAILED;
  }

  static List<NodePoll.Answer<NodeStatus>> ask(ClusterFile cluster) {
    try (OperatorClient client = new OperatorClient(cluster, Privilege.METRICS, TIMEOUT)) {
      return NodePoll.ask(
          cluster.members(), id -> client.get(id, NodeStatus.PATH, NodeStatus.class));
    }
  }

  private static String describeLog(
      ClusterFile cluster, List<NodePoll.Answer<NodeStatus>> answers) {
    List<Member> members =
        answers.stream()
            .filter(answer -> answer.value() != null)
            .map(NodePoll.Answer::node)
            .filter(cluster.registrarGroups().getFirst()::contains)
            .toList();
    try (OperatorClient client = new OperatorClient(cluster, Privilege.METRICS, TIMEOUT)) {
      for (NodePoll.Answer<LogStanding> answer :
          NodePoll.ask(members, id -> ControlClient.standing(client, id))) {
        LogStanding log = answer.value();
        if (log != null && answer.node().id().equals(log.leader())) {
          return "The control log of cluster %s is at index %d, and is led by %s."
              .formatted(log.last().cluster(), log.last().index(), log.leader());
        }
      }
    }
    if (answers.stream().anyMatch(NodePoll.Answer::refusesCredential)) {
      return "The control log cannot be asked, since nodes refuse this credential. If it is new,"
          + " run 'lumen keys export', and copy the keys to them.";
    }
    return "The control log has no leader, so nothing can be sold, revoked or published.";
  }

  /** Empty until the cluster has a map. */
  private static Optional<String> describeMaps(List<NodePoll.Answer<NodeStatus>> answers) {
    MapSurvey survey = new MapSurvey(answers);
    return survey.idsWhere(map -> map.version() > 0).isEmpty()
        ? Optional.empty()
        : Optional.of(survey.describe());
  }

  private static List<String> withOtherSettings(
      List<NodePoll.Answer<NodeStatus>> answers, String settings) {
    return answers.stream()
        .map(NodePoll.Answer::value)
        .filter(Objects::nonNull)
        .filter(status -> !status.settings().equals(settings))
        .map(NodeStatus::id)
        .toList();
  }

  private static Optional<String> otherRanges(
      ClusterFile cluster, List<NodePoll.Answer<NodeStatus>> answers) {
    return RangesSurvey.mismatch(cluster, new MapSurvey(answers));
  }

  private static List<String> ignoringAnEdit(List<NodePoll.Answer<NodeStatus>> answers) {
    return answers.stream()
        .map(NodePoll.Answer::value)
        .filter(Objects::nonNull)
        .filter(status -> status.ignoredEdit() != null)
        .map(NodeStatus::id)
        .toList();
  }

  private static List<String> warningOfLog(List<NodePoll.Answer<NodeStatus>> answers) {
    return new MapSurvey(answers)
        .statuses()
        .filter(NodeStatus::warnsOfLog)
        .map(NodeStatus::id)
        .toList();
  }

  private void printJson(List<NodePoll.Answer<NodeStatus>> answers) {
    Map<String, Object> byId = new LinkedHashMap<>();
    for (NodePoll.Answer<NodeStatus> answer : answers) {
      NodeStatus status = answer.value();
      byId.put(
          answer.node().id(),
          status != null ? status : Map.of("problem", String.valueOf(answer.failure())));
    }
    spec.commandLine()
        .getOut()
        .println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(byId));
  }

  private void printTable(List<NodePoll.Answer<NodeStatus>> answers) {
    Table table = new Table("NODE", "ROLE", "STATE", "UP", "VERSION", "SETTINGS", "NOTES");
    SteeringNotes steering =
        new SteeringNotes(
            answers.stream().map(NodePoll.Answer::value).filter(Objects::nonNull).toList());
    for (NodePoll.Answer<NodeStatus> answer : answers) {
      NodeStatus status = answer.value();
      String role = answer.node().role().command();
      if (status == null) {
        String state = answer.refusesCredential() ? "UNKNOWN" : "DOWN";
        table.row(answer.node().id(), role, state, "-", "-", "-", String.valueOf(answer.failure()));
      } else {
        String state = status.problem() == null ? "ready" : "NOT READY";
        table.row(
            status.id(),
            role,
            state,
            uptime(status.uptimeS()),
            status.version(),
            status.settings(),
            notes(status, steering));
      }
    }
    table.listing().lines().forEach(spec.commandLine().getOut()::println);
  }

  private static String notes(NodeStatus status, SteeringNotes steering) {
    List<String> notes = new ArrayList<>();
    if (status.problem() != null) {
      notes.add(status.problem());
    }
    if (status.ignoredEdit() != null) {
      notes.add("IGNORES AN EDIT: " + status.ignoredEdit());
    }
    Long daysLeft = status.certificateDaysLeft();
    if (daysLeft != null && daysLeft < CERTIFICATE_WARNING_DAYS) {
      notes.add("CERTIFICATE ENDS in " + daysLeft + " days");
    }
    notes.addAll(status.warnings());
    JsonNode detail = Json.MAPPER.valueToTree(status.detail());
    detail.properties().stream()
        .filter(figure -> figure.getValue().isIntegralNumber())
        .limit(FIGURES_SHOWN)
        .forEach(figure -> notes.add(figure.getKey() + " " + figure.getValue()));
    JsonNode link = detail.path("link");
    if (link.path("machines").asInt(1) > 1) {
      notes.add(
          "%d%% of the link of %s"
              .formatted(
                  Math.round(100 * link.path("share").asDouble()), link.path("site").asString()));
    }
    JsonNode mirror = detail.path("fill").path("mirror");
    if (mirror.path("shows").asInt(0) > 0) {
      notes.add(
          "%s of %s base layers%s"
              .formatted(
                  mirror.path("whole"),
                  mirror.path("shows"),
                  mirror.path("is_full").asBoolean(false) ? " (no room for more)" : ""));
    }
    notes.addAll(steering.of(status.id()));
    return String.join(", ", notes);
  }

  private static String uptime(long seconds) {
    return "%d:%02d:%02d".formatted(seconds / 3_600, seconds / 60 % 60, seconds % 60);
  }
}
