package com.lumendome.lab.run;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SteeringMode;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdFacts;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.run.disk.ThrottledDisk;
import com.lumendome.lab.run.meters.DriftMeter;
import com.lumendome.lab.run.meters.LinkAudit;
import com.lumendome.lab.run.net.PacketPaths;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.ExitHook;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.lab.run.shows.WarmDisks;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.OperatorClient;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Plays a scenario on this machine, from an empty folder to its report. Use one once. However it
 * ends, no process is left.
 */
public final class Runner {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** About what an edge opens besides its viewers' sockets. */
  private static final int SPARE_FILES = 400;

  private final RunPlan plan;
  private final Scenario scenario;

  /** The scenario with every node that is started, the rehearsal's site included. */
  private final Scenario staged;

  private final NetworkMode mode;
  private final CoreShares cores;
  private final RunFolder folder;
  private final RunListener listener;
  private final DriftMeter drift;
  private final Children children = new Children();
  private final Alarm alarm = new Alarm();

  private @Nullable Upgrade upgrade;

  private @Nullable Taper taper;

  /** Writes the bids of a scenario's viewers into a file. */
  public interface Taper {
    void tape(Scenario scenario, Path file) throws IOException;
  }

  private interface Use {
    JudgedRun of(Rig rig) throws IOException, InterruptedException;
  }

  /** Refuses bad input, and touches nothing. */
  public Runner(RunPlan plan, NetworkMode mode, Path out, RunListener listener) {
    this.plan = plan;
    this.scenario = plan.checkedScenario();
    this.staged =
        plan.isLeisurely()
            ? scenario
            : CrowdRehearsal.withSite(
                scenario,
                mode == NetworkMode.PACKET || mode == NetworkMode.FAR
                    ? PacketPaths.VIEWER_WEIGHT
                    : 1);
    this.mode = mode;
    drift = new DriftMeter(scenario.durationUs());
    this.folder = new RunFolder(out);
    this.listener = listener;
    this.cores = CoreShares.onThisMachine(scenario);
    mode.check(staged, plan);
  }

  /** Makes every node begin on an earlier build. Refuses bad input. */
  public void upgradeFrom(Path jar) {
    upgrade = new Upgrade(jar, scenario);
  }

  /** Has the crowds replay bids, which takes less CPU. Refuses a run in which viewers may move. */
  public void replayBids(Taper with) {
    boolean steered = scenario.sites().size() > 1 && scenario.steering() != SteeringMode.OFF;
    if (!scenario.faults().isEmpty() || scenario.backend().routed() || steered) {
      throw new BadInputException(
          "--replay-bids keeps each viewer at its home site, so it needs a scenario without faults"
              + " or routing, and '--steering off' if that has several sites");
    }
    taper = with;
  }

  public JudgedRun run() throws IOException, InterruptedException {
    return withCluster(true, rig -> finish(rig, play(rig)));
  }

  /** Plays it again and again, unjudged, until Ctrl-C. Its faults must leave every node running. */
  public void repeat() throws IOException, InterruptedException {
    withCluster(
        false,
        rig -> {
          while (true) {
            play(rig);
            new Warmup(scenario, rig.cluster(), rig.operator(), listener, alarm).awaitNodes();
          }
        });
  }

  private JudgedRun withCluster(boolean recorded, Use use)
      throws IOException, InterruptedException {
    try (Closeable _ = folder.claim();
        Closeable _ = cores.reserve();
        ShowCache shows = ShowCache.ofUser();
        ExitHook _ = new ExitHook(this::cleanUp)) {
      warnOfFiles();
      if (taper != null) {
        listener.step("Simulating the viewers' bids");
        Files.createDirectories(folder.disks());
        taper.tape(scenario.leavingInTurn(), folder.bids());
      }
      List<Path> shelves = new ArrayList<>(List.of(folder.shows()));
      if (scenario.backend().bucketServers() == 0) {
        scenario.backend().origins().forEach(origin -> shelves.add(folder.data(origin)));
      }
      shows.linkInto(shelves, scenario, listener::step);
      listener.step(
          "Starting " + scenario.nodes().size() + " nodes on the " + mode.label() + " network");
      try (RunNetwork network = mode.build(staged, plan, cores, children)) {
        ClusterLayout layout = new ClusterLayout(plan, staged, folder);
        ClusterFile cluster = layout.write(network::place);
        WarmDisks.lay(scenario, cluster, cluster.members(), shows, listener::step);
        layout.shapeFills(cluster, cluster.members(), network);
        Map<String, NodeProcess> buckets =
            new Buckets(scenario, folder, cluster, network, children, alarm)
                .start(scenario.backend().stores(), shows, listener);
        Map<String, NodeProcess> nodes = new LinkedHashMap<>();
        for (String id : staged.nodes()) {
          List<String> command =
              Tool.concat(cores.launcher(id), layout.command(cluster, id, recorded));
          ThrottledDisk disk = hasSlowDisk(id) ? new ThrottledDisk(folder.disks(), children) : null;
          nodes.put(
              id, new NodeProcess(id, command, folder, network, disk, children, alarm::raise));
        }
        start(nodes.values(), cluster);
        nodes.putAll(buckets);
        try (OperatorClient operator = new OperatorClient(cluster, CALL_TIMEOUT)) {
          new Warmup(staged, cluster, operator, listener, alarm).run();
          listener.ready(folder.clusterFile());
          return use.of(new Rig(folder, cluster, network, operator, nodes, children, alarm));
        }
      }
    }
  }

  private Performance.Seen play(Rig rig) throws IOException, InterruptedException {
    Optional<Thread> finishing = Optional.ofNullable(upgrade).map(it -> it.finishWhenDue(rig));
    try {
      return new Performance(
              scenario, rig, listener, CrowdProcess.start(plan, scenario, List.of(), rig), drift)
          .play(Crowd.timeToBook(scenario).dividedBy((long) plan.slowdown()));
    } finally {
      finishing.ifPresent(Thread::interrupt);
    }
  }

  private void warnOfFiles() {
    long files = Usage.mostOpenFiles();
    for (Scenario.Site site : scenario.sites()) {
      int viewers = scenario.homeAt(List.of(site.id())).peakViewers();
      if (viewers + SPARE_FILES > files) {
        listener.step(
            "An edge may open only %d files, too few for the %d viewers of %s; raise 'ulimit -Hn'"
                .formatted(files, viewers, site.id()));
      }
    }
  }

  private boolean hasSlowDisk(String node) {
    return scenario.faults().stream()
        .anyMatch(fault -> fault instanceof Fault.SlowDisk && fault.target().equals(node));
  }

  private void start(Collection<NodeProcess> nodes, ClusterFile cluster) throws IOException {
    Upgrade from = upgrade;
    if (from == null) {
      nodes.forEach(NodeProcess::start);
    } else {
      from.remakeKeys(cluster, folder.clusterFile());
      nodes.forEach(node -> node.start(from::earlier));
    }
  }

  private JudgedRun finish(Rig rig, Performance.Seen seen)
      throws IOException, InterruptedException {
    listener.step("Reading the traces back and checking the promises");
    Finish finish = new Finish(folder);
    LinkAudit audit = LinkAudit.of(seen.traffic(), CrowdFacts.read(folder.root()));
    audit.write(folder.root());
    finish.note(audit.summary());
    finish.note(rig.network().notes());
    if (upgrade != null) {
      finish.note(upgrade.summary(rig));
    }
    finish.readBack(rig.cluster(), store -> rig.node(store).running());
    finish.keepViewings(rig.cluster(), site -> rig.node(site).running());
    rig.stopSites(scenario);
    children.close();
    JudgedRun run =
        finish.judge(
            plan.facts(scenario, mode.label(), seen.faults(), seen.sites(), seen.origins()),
            List.of(folder.root()));
    return new JudgedRun(
        run.report(), run.verdict(), run.notes() + drift.summary(run.report().timeline()));
  }

  private void cleanUp() {
    alarm.raise("interrupted");
    children.close();
    Folders.delete(folder.disks());
  }
}
