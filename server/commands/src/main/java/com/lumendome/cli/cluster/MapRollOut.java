package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapBasis;
import com.lumendome.config.MapChanges;
import com.lumendome.config.MapEdition;
import com.lumendome.config.MapInFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.edge.server.EdgeServer;
import com.lumendome.keys.KeyMaker;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.state.map.MapClient;
import com.lumendome.state.map.MapState;
import com.lumendome.transport.client.ClosedPorts;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps of applying a file's map: compare, check, commit, and wait for the nodes. */
final class MapRollOut implements AutoCloseable {
  static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** For bytes that a machine sent under its old share to leave the link. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private final ClusterFile next;
  private final MapBasis basis;
  private final ControlClient log;

  /** From each map that nodes may run on, the oldest first. */
  private final List<MapChanges> steps;

  /** Whether the log has this map already, as when the command is repeated. */
  private final boolean repeats;

  private MapState.Editions committed;

  MapRollOut(Path file) throws IOException {
    next = new MapInFile(file).asWritten();
    basis = new MapBasis(file);
    log = new ControlClient(next);
    try {
      committed = MapClient.committed(log);
      steps =
          Stream.of(committed.general(), committed.latest())
              .distinct()
              .map(edition -> new MapChanges(next.withMapAsWritten(edition, file), next))
              .toList();
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
    repeats = committed.latest().says(next);
  }

  List<String> changes() {
    return steps.getFirst().lines();
  }

  /** Whether the log has this map, and every node may run on it. */
  boolean isDone() {
    return repeats && committed.firstFor().isEmpty();
  }

  MapBasis.Age age() {
    return repeats ? MapBasis.Age.CURRENT : basis.ageOf(next, committed.latest());
  }

  void refuseIfOutdated() {
    if (age() == MapBasis.Age.OUTDATED) {
      throw MapState.stale(committed.latest().version());
    }
  }

  /** Throws {@link BadInputException} if a node could not run on the map. */
  void checkMap() {
    next.sites().forEach(edge -> EdgeServer.check(next, edge.id()));
    refuseIfAny(
        steps.getFirst().removedUnsealed().stream().flatMap(List::stream).toList(),
        "the map would give up a trace group with all that it has saved. Replace one store at a time, or first apply a map in which the group has 'sealed: true', and back it up");
    if (next.settings().tls()) {
      steps.getLast().placed().forEach(new KeyMaker(next, InstantSource.system())::check);
    }
  }

  /** The nodes that leave, or that could not be reached if they ran on as they are. */
  List<String> mustBeStopped() {
    return Stream.of(ids(MapChanges::removed), ids(MapChanges::regrouped), ids(MapChanges::placed))
        .flatMap(List::stream)
        .toList();
  }

  /** Throws {@link BadInputException} if the map would do harm to nodes that may be running. */
  void checkNodes(List<String> stopped) {
    stopped.forEach(running()::member);
    if (repeats) {
      return;
    }
    MapSurvey survey = MapSurvey.of(running(), _ -> true);
    List<String> mayRun = mayRun(survey.silent(), stopped);
    refuseIfAny(
        among(survey.idsWhere(_ -> true), MapChanges::removed),
        "the map would remove nodes that are running; drain and stop them first");
    refuseIfAny(
        among(mayRun, MapChanges::removed),
        "the map would remove nodes that do not answer, and that would serve on unchecked if they still ran; name them with --stopped if they are not running");
    refuseIfAny(
        among(
            survey.idsWhere(map -> !map.digest().equals(next.mapDigest())), MapChanges::regrouped),
        "the map would put running machines into a site of another id; keep the site's id, or drain and stop them first");
    refuseIfAny(
        StarvedMachines.among(survey.statuses(), running(), next),
        "the map would leave machines too little of the link for their viewers' base layers; add fewer machines at a time, wait for a quiet hour, or drain them first");
    if (!firstFor().isEmpty()) {
      refuseIfAny(
          mayRun.stream().filter(id -> running().member(id).role().servesShows()).toList(),
          (regroupsViewers()
                  ? "viewers fall to other registrars, and a site that kept the old groups, or caught up from one of these silent nodes, could seat them twice"
                  : "a site's link is divided anew, and a machine that caught up from one of these silent nodes could overfill it")
              + "; name them with --stopped if they are not running");
    }
  }

  /** The machines that must give something up before the map may be confirmed. */
  private List<String> firstFor() {
    return regroupsViewers()
        ? running().sites().stream()
            .map(SiteSpec::id)
            .filter(id -> next.find(id).isPresent())
            .toList()
        : ids(MapChanges::resharing);
  }

  private boolean regroupsViewers() {
    return Stream.of(committed.general(), committed.latest())
        .anyMatch(
            edition -> edition.isWhole() && !edition.laterGroups().equals(next.laterGroups()));
  }

  /** Commits the map, waits until the nodes run on it, and returns what is left to do. */
  List<String> apply(List<String> stopped, Consumer<String> out) throws InterruptedException {
    if (!repeats) {
      int version = committed.latest().version() + 1;
      String packed = MapEdition.pack(next);
      List<String> firstFor = firstFor();
      long index = MapState.propose(log, version, packed, firstFor).join().orThrow().index();
      MapEdition edition = new MapEdition(committed.latest().cluster(), index, version, packed);
      committed = new MapState.Editions(committed.general(), edition, firstFor);
    }
    basis.set(committed.latest());
    StoppedNodes fences = new StoppedNodes(log, running(), stopped);
    fences.raise();
    if (!committed.firstFor().isEmpty()) {
      List<String> problems = confirmDivision(stopped, fences);
      if (!problems.isEmpty()) {
        return problems;
      }
    }
    MapSurvey all = awaitMap(next, _ -> true);
    out.accept(
        "Map %d is in force at %d of %d nodes."
            .formatted(version(), all.idsWhere(this::isNext).size(), next.members().size()));
    if (!all.silent().isEmpty()) {
      out.accept(
          "These do not answer, and get it when they start or return: "
              + MapSurvey.some(all.silent())
              + ".");
    }
    List<String> problems = problems(all);
    String settings = next.settingsDigest();
    List<String> others =
        all.statuses()
            .filter(it -> it.map().version() == version() && !settings.equals(it.settings()))
            .map(NodeStatus::id)
            .toList();
    if (!others.isEmpty()) {
      problems.add(
          "the file also differs outside its map, so copy it to " + MapSurvey.some(others));
    }
    RangesSurvey.mismatch(next, all).ifPresent(problems::add);
    return problems;
  }

  @Override
  public void close() {
    log.close();
  }

  /**
   * Shares may rise only once they have fallen everywhere, and new groups may seat viewers only
   * once no site goes by the old ones. A machine that starts on an old disk may catch up from any
   * origin or site, so each of those must have the map in its copy of the log.
   */
  private List<String> confirmDivision(List<String> stopped, StoppedNodes fences)
      throws InterruptedException {
    MapSurvey machines = awaitMap(running(), committed.firstFor()::contains);
    List<String> problems = new ArrayList<>();
    List<String> behind = new ArrayList<>(machines.idsWhere(map -> !isNext(map)));
    behind.addAll(until(() -> mayRun(lackingTheEntry(), stopped), List::isEmpty));
    if (behind.isEmpty()) {
      List<String> open = until(fences::registrarsYetToHold, List::isEmpty);
      if (!open.isEmpty()) {
        return List.of(
            "map %d comes into force only once most of each group of registrars give no seats to the machines named with --stopped. Start these, or name them with --stopped too, and repeat this command: %s"
                .formatted(version(), MapSurvey.some(open)));
      }
      Thread.sleep(SETTLING);
      MapState.confirm(log, version()).join().orThrow();
    } else {
      problems.addAll(problems(machines));
      problems.add(
          "map %d comes into force only once these have it: %s. Repeat this command"
              .formatted(version(), MapSurvey.some(behind.stream().distinct().toList())));
    }
    return problems;
  }

  private List<String> lackingTheEntry() {
    List<Member> followers =
        running().members().stream()
            .filter(node -> node.role().servesShows() && next.find(node.id()).isPresent())
            .toList();
    // A copy that a restore has left behind may have come as far by another way.
    Ancestry.EntryName last = log.lastEntry();
    try (OperatorClient client = new OperatorClient(running(), SILENCE)) {
      return NodePoll.ask(followers, id -> hasEntry(ControlClient.standing(client, id), last))
          .stream()
          .filter(answer -> !Boolean.TRUE.equals(answer.value()))
          .map(answer -> answer.node().id())
          .toList();
    }
  }

  private boolean hasEntry(LogStanding node, Ancestry.EntryName lastInLog) {
    Ancestry.EntryName applied = node.applied();
    return applied != null
        && applied.epoch() == lastInLog.epoch()
        && applied.index() >= committed.latest().index();
  }

  private List<String> mayRun(List<String> nodes, List<String> stopped) {
    return nodes.stream()
        .filter(id -> !stopped.contains(id) && !ClosedPorts.ofNode(running(), id))
        .toList();
  }

  private int version() {
    return committed.latest().version();
  }

  private ClusterFile running() {
    return steps.getFirst().before();
  }

  private List<String> among(List<String> nodes, Function<MapChanges, List<Member>> kind) {
    return nodes.stream().filter(ids(kind)::contains).toList();
  }

  /** A machine that only an unconfirmed map has added has never been trusted, and is left out. */
  private List<String> ids(Function<MapChanges, List<Member>> kind) {
    Set<String> trusted = running().members().stream().map(Member::id).collect(Collectors.toSet());
    return steps.stream()
        .map(kind)
        .flatMap(List::stream)
        .map(Member::id)
        .filter(trusted::contains)
        .distinct()
        .toList();
  }

  private static void refuseIfAny(List<String> nodes, String why) {
    if (!nodes.isEmpty()) {
      throw new BadInputException(
          "nothing was changed, since " + why + ": " + MapSurvey.some(nodes));
    }
  }

  /** A later version counts only if the log has it, and not if a restore has lost it. */
  private boolean isNext(NodeStatus.MapUsed map) {
    return map.version() > version()
        ? map.version() <= MapState.in(log.view(MapState.KIND)).latest().version()
        : map.version() == version() && map.digest().equals(next.mapDigest());
  }

  private MapSurvey awaitMap(ClusterFile cluster, Predicate<String> asked)
      throws InterruptedException {
    return until(
        () -> MapSurvey.of(cluster, asked), it -> it.idsWhere(map -> !isNext(map)).isEmpty());
  }

  /** The first answer that will do, or else the last. */
  private static <T> T until(Supplier<T> ask, Predicate<T> willDo) throws InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      Thread.sleep(Node.REFRESH_PERIOD.dividedBy(4));
      T answer = ask.get();
      if (willDo.test(answer) || System.nanoTime() - startNs > PATIENCE.toNanos()) {
        return answer;
      }
    }
  }

  private List<String> problems(MapSurvey survey) {
    List<String> problems = new ArrayList<>();
    survey
        .statuses()
        .filter(it -> it.ignoredEdit() != null)
        .forEach(it -> problems.add(it.id() + " ignores an edit: " + it.ignoredEdit()));
    List<String> behind = survey.idsWhere(map -> !isNext(map));
    if (!behind.isEmpty()) {
      problems.add("these nodes run on another map: " + MapSurvey.some(behind));
    }
    return problems;
  }
}
