package com.lumendome.cli.cluster;

import com.lumendome.edge.server.EdgeServer;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.MapChanges;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.config.Member;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.http.ClosedPorts;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.KeyMaker;
import com.lumendome.node.map.MapClient;
import com.lumendome.node.map.MapState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The steps of {@code lumen map apply}: compare, check, commit, and wait for the nodes. */
final class MapRollOut implements AutoCloseable {
  static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Path file;
  private final ClusterFile next;
  private final String digest;
  private final List<String> stopped;
  private final boolean overruleFiles;

  /** From each map that nodes may run on, the oldest first. */
  private final List<MapChanges> steps = new ArrayList<>();

  /** Whether the log has this map already, as when the command is repeated. */
  private final boolean repeats;

  private final ControlClient log;
  private List<String> firstFor;
  private int version;
  private String packed;

  /** The highest version that the log has told of, once a node has named one above ours. */
  private int laterVersion;

  MapRollOut(
      Path file,
      ClusterFile next,
      MapState.Editions committed,
      List<String> stopped,
      boolean overruleFiles)
      throws IOException {
    this.file = file;
    this.next = next;
    digest = next.mapDigest();
    this.stopped = stopped;
    this.overruleFiles = overruleFiles;
    firstFor = committed.firstFor();
    version = committed.latest().version();
    packed = committed.latest().packed();
    for (MapEdition edition :
        new LinkedHashSet<>(List.of(committed.general(), committed.latest()))) {
      steps.add(
          new MapChanges(
              edition.version() == 0 ? fromFiles() : next.withMapAsWritten(edition, file), next));
    }
    // Only a higher version overrules a file.
    repeats =
        version >= Math.max(1, next.mapVersion() + (overruleFiles ? 1 : 0))
            && steps.getLast().before().mapDigest().equals(digest)
            && steps.getLast().lines().isEmpty();
    if (!repeats && version > next.mapVersion()) {
      throw MapState.stale(next.mapVersion(), version);
    }
    stopped.forEach(running()::member);
    log = new ControlClient(next);
  }

  List<String> changes() {
    return steps.getFirst().lines();
  }

  /** Throws {@link BadInputException} if the map would do harm. */
  void check() {
    next.sites().forEach(edge -> EdgeServer.check(next, edge.id()));
    if (next.settings().tls()) {
      steps.getLast().placed().forEach(new KeyMaker(next, InstantSource.system())::check);
    }
    if (repeats) {
      return;
    }
    MapSurvey survey = MapSurvey.of(running(), _ -> true);
    refuseIfAny(
        survey.statuses().filter(it -> it.map() == null).map(NodeStatus::id).toList(),
        "these nodes take no map from the cluster until they are upgraded");
    List<String> answering = survey.idsWhere(_ -> true);
    List<String> mayRun = survey.silent().stream().filter(id -> !stopped.contains(id)).toList();
    refuseIfAny(
        among(answering, MapChanges::removed),
        "the map would remove nodes that are running; drain and stop them first");
    refuseIfAny(
        among(mayRun, MapChanges::removed).stream()
            .filter(id -> !ClosedPorts.ofNode(running(), id, _ -> true))
            .toList(),
        "the map would remove nodes that do not answer, and that would serve on unchecked if they still ran; name them with --stopped if they are not running");
    refuseIfAny(
        among(survey.idsWhere(map -> !map.digest().equals(digest)), MapChanges::regrouped),
        "the map would put running machines into a site of another id; keep the site's id, or drain and stop them first");
    refuseIfAny(
        among(survey.silent(), step -> step.narrowedBeside(answering)),
        "the map lowers a link, of which the part of a silent machine stays set aside in full; start these, or take them out of the map");
    refuseIfAny(
        among(mayRun, MapChanges::resharing),
        "these machines do not answer, and could overfill their site's link if they missed the change; name them with --stopped if they are not running");
    Set<String> expected = new HashSet<>(Set.of(digest));
    steps.forEach(step -> expected.add(step.before().mapDigest()));
    refuseIfAny(
        survey.idsWhere(
            map -> !overruleFiles && map.version() >= version && !expected.contains(map.digest())),
        "these nodes' files have other edits of the map; take those into this file, and add --overrule-files");
  }

  /** Returns the map as the log has it, but for its place there. */
  MapEdition commit() {
    if (!repeats) {
      version = next.mapVersion() + 1;
      firstFor = ids(MapChanges::resharing);
      packed = MapEdition.pack(next);
      MapState.propose(log, version, packed, firstFor).join().orThrow();
    }
    return new MapEdition("", 0, version, packed);
  }

  /** Waits until the nodes run on the committed map, and returns what is left to do. */
  List<String> spread(Consumer<String> out) throws InterruptedException {
    if (!firstFor.isEmpty()) {
      MapSurvey first = await(running(), firstFor::contains);
      List<String> problems = problems(first);
      first.silent().stream()
          .filter(id -> !stopped.contains(id))
          .forEach(id -> problems.add(id + " does not answer"));
      if (!problems.isEmpty()) {
        problems.add(
            "the other nodes get map %d only after those machines. Repeat this command"
                .formatted(version));
        return problems;
      }
      MapState.confirm(log, version).join().orThrow();
    }
    MapSurvey all = await(next, _ -> true);
    out.accept(
        "Map %d is in force at %d of %d nodes."
            .formatted(version, all.idsWhere(this::isNext).size(), next.members().size()));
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
            .filter(it -> it.map() != null && isNext(it.map()) && !settings.equals(it.settings()))
            .map(NodeStatus::id)
            .toList();
    if (!others.isEmpty()) {
      problems.add(
          "the file also differs outside its origins and sites, so copy it to "
              + MapSurvey.some(others));
    }
    RangesSurvey.mismatch(next, all).ifPresent(problems::add);
    return problems;
  }

  @Override
  public void close() {
    log.close();
  }

  private ClusterFile running() {
    return steps.getFirst().before();
  }

  /** Before the first map, nodes run on their files. This takes the commonest other than ours. */
  private ClusterFile fromFiles() throws IOException {
    List<List<String>> others = new ArrayList<>();
    MapSurvey.of(next, _ -> true)
        .idsByMap()
        .forEach((map, ids) -> others.add(map.digest().equals(digest) ? List.of() : ids));
    List<String> most = others.stream().max(Comparator.comparingInt(List::size)).orElse(List.of());
    if (most.isEmpty()) {
      return next;
    }
    try (OperatorClient client = new OperatorClient(next, SILENCE)) {
      return next.withMap(MapClient.inForceAt(client, most.getFirst()), file);
    }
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

  /** A version that the log has not reached is from a file, or from before a restore. */
  private boolean isNext(NodeStatus.MapUsed map) {
    return (map.version() >= version && map.digest().equals(digest))
        || (map.version() > version && map.version() <= laterVersion);
  }

  private int committedVersion() {
    try {
      return MapCommand.committed(next).latest().version();
    } catch (IOException askedAgainSoon) {
      return 0;
    }
  }

  private MapSurvey await(ClusterFile cluster, Predicate<String> asked)
      throws InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      Thread.sleep(Node.REFRESH_PERIOD.dividedBy(2));
      MapSurvey survey = MapSurvey.of(cluster, asked);
      if (!survey.idsWhere(map -> map.version() > version && !isNext(map)).isEmpty()) {
        laterVersion = Math.max(laterVersion, committedVersion());
      }
      if (survey.idsWhere(map -> !isNext(map)).isEmpty()
          || System.nanoTime() - startNs > PATIENCE.toNanos()) {
        return survey;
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
