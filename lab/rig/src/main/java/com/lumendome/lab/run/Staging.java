package com.lumendome.lab.run;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.SteeringMode;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.run.meters.SiteWatch;
import com.lumendome.lab.run.net.NodeLocation;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.ExitHook;
import com.lumendome.lab.run.os.SlowClock;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.lab.run.shows.WarmDisks;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeLauncher;
import com.lumendome.transport.client.OperatorClient;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;

/**
 * The steps of a run on separate machines, each of which has a copy of the prepared folder. {@link
 * #play} does them all; whoever runs them one by one also shapes the links and applies the faults.
 * See docs/tasks/separate-machines.md.
 */
public final class Staging {
  /** What {@code plan.json} keeps, so that every machine makes the same choices. */
  record Choices(
      String policy,
      List<String> policyJars,
      double linkScale,
      boolean plain,
      @Nullable SlowClock clock,
      @Nullable SteeringMode steering,
      @Nullable Machines machines) {}

  private final RunPlan plan;
  private final Scenario scenario;
  private final RunFolder folder;
  private final SlowClock clock;
  private final RunListener listener;
  private final @Nullable Machines machines;

  /** Writes the cluster file, the keys and the plan, for a run that is led step by step. */
  public static ClusterFile prepare(RunPlan plan, Path out, Placement placement)
      throws IOException {
    Scenario staged = CrowdRehearsal.withSite(checked(plan));
    if (staged.backend().bucketServers() > 0) {
      throw new BadInputException(
          "the separate steps start no 'bucket_servers'; use 'lumen stage place'");
    }
    return write(plan, staged, placement.places(staged.nodes()), null, out);
  }

  /** The same, for a run that is one command on each machine. */
  public static ClusterFile place(RunPlan plan, Path out, FleetPlacement placement)
      throws IOException {
    if (plan.slowdown() != 1) {
      throw new BadInputException(
          "'stage play' runs in real time; use 'stage prepare' for --slowdown");
    }
    Scenario scenario = checked(plan);
    FleetPlacement.Layout layout = placement.of(scenario);
    write(plan, layout.machines().staged(scenario), layout.places(), layout.machines(), out);
    // Reading it refuses what the nodes would, such as two stores of a group on one machine.
    return ClusterFile.read(new RunFolder(out).clusterFile());
  }

  private static Scenario checked(RunPlan plan) {
    Scenario scenario = plan.checkedScenario();
    scenario.refuseCores("a run on separate machines");
    scenario.refuseLinkConditions("a run on separate machines");
    scenario.refuseQueues("a run on separate machines");
    scenario.refuseNetworkShares("a run on separate machines");
    scenario.backend().originLink().refuse("a run on separate machines");
    Fault.SlowDisk.refuse(scenario.faults(), "a run on separate machines");
    return scenario;
  }

  private static ClusterFile write(
      RunPlan plan,
      Scenario staged,
      Map<String, NodeLocation> places,
      @Nullable Machines machines,
      Path out)
      throws IOException {
    RunFolder folder = new RunFolder(out);
    try (Closeable _ = folder.claim()) {
      List<String> jars = plan.policyJars().stream().map(Path::toString).toList();
      Choices choices =
          new Choices(
              plan.policy(),
              jars,
              plan.linkScale(),
              plan.plain(),
              new SlowClock(plan.slowdown(), Instant.now()),
              plan.steering(),
              machines);
      ReportJson.MAPPER.writeValue(folder.root().resolve("plan.json"), choices);
      return new ClusterLayout(plan, staged, folder)
          .write(node -> Objects.requireNonNull(places.get(node)));
    }
  }

  /** Opens a folder that was prepared. */
  public Staging(Path scenarioFile, Path out, RunListener listener) {
    this.folder = new RunFolder(out);
    this.listener = listener;
    Choices choices = read("plan.json", new TypeReference<>() {}, "prepare");
    machines = choices.machines();
    clock = Objects.requireNonNullElse(choices.clock(), new SlowClock(1, Instant.now()));
    List<Path> jars = choices.policyJars().stream().map(Path::of).toList();
    plan =
        new RunPlan(
            scenarioFile,
            choices.policy(),
            jars,
            choices.linkScale(),
            choices.plain(),
            clock.slowdown(),
            choices.steering());
    scenario = ScenarioReader.read(scenarioFile).steered(plan.steering());
  }

  /** Plays this machine's share of the run. Only the leading machine has an outcome. */
  public Optional<JudgedRun> play(String host) throws IOException, InterruptedException {
    if (machines == null) {
      throw new BadInputException(folder.root() + " was not written by 'lumen stage place'");
    }
    return new MachineRunner(plan, scenario, machines, host, folder, listener).run();
  }

  /**
   * Runs nodes until all have ended, and stops them in good order on SIGTERM or Ctrl-C.
   *
   * @param names of nodes, or of hosts, which stand for all their nodes
   * @return whether every node ended well
   */
  public boolean start(List<String> names) throws IOException {
    ClusterFile cluster = ClusterFile.read(folder.clusterFile());
    List<Member> members = names.stream().flatMap(name -> named(cluster, name)).distinct().toList();
    List<Path> shelves =
        members.stream()
            .filter(member -> member.role() == Role.ORIGIN)
            .map(origin -> cluster.dataFolder(origin.id()))
            .toList();
    ClusterLayout layout = new ClusterLayout(plan, CrowdRehearsal.withSite(scenario), folder);
    List<Process> processes = new CopyOnWriteArrayList<>();
    try (ShowCache shows = ShowCache.ofUser();
        Children children = new Children();
        ExitHook _ = new ExitHook(() -> stop(processes))) {
      if (!shelves.isEmpty()) {
        shows.linkInto(shelves, scenario, listener::step);
      }
      WarmDisks.lay(scenario, cluster, members, shows, listener::step);
      Files.createDirectories(folder.root().resolve("logs"));
      for (Member member : members) {
        Process process =
            children.start(
                slowed(layout.command(cluster, member.id(), true))
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(folder.log(member.id()).toFile())));
        processes.add(process);
        listener.step(member.id() + " is process " + process.pid());
        process.onExit().thenRun(() -> listener.step(folder.causeOfExit(member.id(), process)));
      }
      return processes.stream().filter(node -> node.onExit().join().exitValue() != 0).count() == 0;
    }
  }

  /**
   * Waits for every node, uploads the history, and warms caches if the scenario says so.
   *
   * @return an exit status
   */
  public int warmUp() throws IOException, InterruptedException {
    if (clock.slowdown() != 1 && !SlowClock.inEffect()) {
      // History is uploaded by players, which would take slowed sites for silent ones.
      return runSlowed(
          NodeLauncher.java(
              List.of(),
              List.of(
                  "stage", "warm-up", plan.scenarioFile().toString(), "--out=" + folder.root())));
    }
    ClusterFile cluster = ClusterFile.read(folder.clusterFile());
    try (OperatorClient operator = new OperatorClient(cluster, Runner.CALL_TIMEOUT)) {
      new Warmup(CrowdRehearsal.withSite(scenario), cluster, operator, listener, new Alarm()).run();
    }
    return 0;
  }

  /** Runs one crowd in a JVM that suits it, and returns its exit status. */
  public int crowd(Crowd.Part part, Instant startAt) {
    List<String> command = CrowdProcess.command(plan, scenario, part, folder);
    command.add("--start-at=" + clock.at(startAt));
    return runSlowed(command);
  }

  /** Reads the traces and the sites' figures from the nodes that still run. */
  public void collect() throws InterruptedException {
    ClusterFile cluster = ClusterFile.read(folder.clusterFile());
    Map<String, RunFacts.Site> sites = new TreeMap<>();
    try (OperatorClient operator = new OperatorClient(cluster, Runner.CALL_TIMEOUT)) {
      for (Scenario.Site site : scenario.sites()) {
        SiteWatch watch = new SiteWatch(site.id(), operator);
        watch.poll();
        sites.put(site.id(), watch.facts(null, null, null, null, null));
      }
    }
    ReportJson.MAPPER.writeValue(folder.root().resolve("sites.json"), sites);
    Finish finish = new Finish(folder);
    finish.readBack(cluster, _ -> true);
    finish.notes().lines().forEach(listener::step);
  }

  /** Judges the folders of all machines, taking the scenario's faults to have happened on time. */
  public JudgedRun finish(List<Path> others) throws IOException {
    Map<String, RunFacts.Site> sites = read("sites.json", new TypeReference<>() {}, "collect");
    List<Path> folders = new ArrayList<>(List.of(folder.root()));
    others.forEach(other -> folders.add(other.toAbsolutePath().normalize()));
    try (ShowCache shows = ShowCache.ofUser()) {
      shows.linkInto(List.of(folder.shows()), scenario, listener::step);
      RunFacts facts = plan.facts(scenario, "machines", scenario.faults(), sites, null);
      return new Finish(folder).judge(facts, folders.stream().distinct().toList());
    }
  }

  private int runSlowed(List<String> command) {
    try (Children children = new Children()) {
      return children.start(slowed(command).inheritIO()).onExit().join().exitValue();
    }
  }

  private ProcessBuilder slowed(List<String> command) {
    return new ProcessBuilder(Tool.concat(clock.launcher(), command));
  }

  private static Stream<Member> named(ClusterFile cluster, String name) {
    List<Member> members =
        cluster.members().stream()
            .filter(member -> member.id().equals(name) || member.address().host().equals(name))
            .toList();
    if (members.isEmpty()) {
      throw new BadInputException("the cluster file has no node and no host '" + name + "'");
    }
    return members.stream();
  }

  private static void stop(List<Process> processes) {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }

  private <T> T read(String name, TypeReference<T> type, String step) {
    Path file = folder.root().resolve(name);
    if (!Files.isRegularFile(file)) {
      throw new BadInputException(file + ": no such file; 'lumen stage " + step + "' writes it");
    }
    try {
      return ReportJson.MAPPER.readValue(file, type);
    } catch (JacksonException e) {
      throw new BadInputException(file + ": " + e.getOriginalMessage(), e);
    }
  }
}
