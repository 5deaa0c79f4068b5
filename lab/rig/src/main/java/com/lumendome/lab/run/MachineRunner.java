package com.lumendome.lab.run;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdFacts;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.run.meters.DriftMeter;
import com.lumendome.lab.run.meters.LinkAudit;
import com.lumendome.lab.run.meters.MachineUse;
import com.lumendome.lab.run.meters.SiteUsageMeter;
import com.lumendome.lab.run.net.MachineNetwork;
import com.lumendome.lab.run.net.NodeLocation;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.ExitHook;
import com.lumendome.lab.run.shows.SegmentPool;
import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.lab.run.shows.WarmDisks;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeLauncher;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plays one machine's share of a run on separate machines: its nodes, its sites' crowd, and their
 * faults. The leading machine also prepares the cluster, gathers the records and judges them.
 */
final class MachineRunner {
  /** Time for every machine to hear when to start, and for its crowd to start its threads. */
  private static final Duration LEAD = Duration.ofSeconds(3);

  private final RunPlan plan;
  private final Scenario scenario;
  private final Machines machines;
  private final String host;
  private final RunFolder folder;
  private final RunListener listener;
  private final ClusterFile cluster;
  private final boolean leads;
  private final Children children = new Children();
  private final Alarm alarm = new Alarm();

  MachineRunner(
      RunPlan plan,
      Scenario scenario,
      Machines machines,
      String host,
      RunFolder folder,
      RunListener listener) {
    if (!machines.hosts().contains(host)) {
      throw new BadInputException(
          "the run has no machine '" + host + "', only " + machines.hosts());
    }
    if (Files.exists(folder.disks())) {
      throw new BadInputException(
          folder.root() + " has been played; copy the prepared folder anew");
    }
    this.plan = plan;
    this.scenario = scenario;
    this.machines = machines;
    this.host = host;
    this.folder = folder;
    this.listener = listener;
    cluster = ClusterFile.read(folder.clusterFile());
    if (hasOutsideBucket() && scenario.shows().stream().anyMatch(Scenario.Show::realSize)) {
      throw new BadInputException(
          "a bucket's shows are all at the byte scale, so none can be 'real_size'");
    }
    leads = machines.meetingPoint().host().equals(host);
  }

  /** Only the leading machine has an outcome. */
  Optional<JudgedRun> run() throws IOException, InterruptedException {
    Address at = machines.meetingPoint();
    try (MeetingPoint point =
            leads
                ? new MeetingPoint(at.port(), machines.token(), machines.hosts(), folder.gathered())
                : null;
        Meeting meeting = new Meeting(at, machines.token(), host, alarm);
        ShowCache shows = ShowCache.ofUser();
        ExitHook _ = new ExitHook(children::close)) {
      if (point != null) {
        point.onFailure(alarm::raise);
      }
      meeting.join();
      try {
        return play(meeting, shows);
      } catch (IOException | RuntimeException e) {
        meeting.fail(String.valueOf(e.getMessage()));
        throw e;
      }
    }
  }

  private Optional<JudgedRun> play(Meeting meeting, ShowCache shows)
      throws IOException, InterruptedException {
    Files.createDirectories(folder.root().resolve("logs"));
    List<Member> members =
        cluster.members().stream().filter(node -> node.address().host().equals(host)).toList();
    linkShows(members, shows);
    WarmDisks.lay(scenario, cluster, members, shows, listener::step);
    if (leads && hasOutsideBucket()) {
      publishToBucket();
    }
    Finish finish = new Finish(folder);
    try (RunNetwork network = network(members);
        OperatorClient operator = new OperatorClient(cluster, Runner.CALL_TIMEOUT)) {
      Map<String, NodeProcess> buckets =
          new Buckets(scenario, folder, cluster, network, children, alarm)
              .start(List.copyOf(ownBuckets().keySet()), shows, listener);
      meeting.reach("published");
      Map<String, NodeProcess> nodes = start(members, network);
      nodes.putAll(buckets);
      Rig rig = new Rig(folder, cluster, network, operator, nodes, children, alarm);
      if (leads) {
        new Warmup(machines.staged(scenario), cluster, operator, listener, alarm).run();
      }
      meeting.reach("warm");
      playShowing(rig, meeting).write(folder.root());
      meeting.upload(folder.root(), MachineFacts.FILE);
      meeting.reach("played");
      if (leads) {
        listener.step("Reading the traces back");
        List<String> running =
            gathered().values().stream().flatMap(each -> each.running().stream()).toList();
        finish.readBack(cluster, running::contains);
      }
      meeting.reach("read");
      rig.stopSites(scenario);
      rig.nodes().values().forEach(NodeProcess::stop);
    }
    if (!leads) {
      for (String name : List.of("record", "scores", "crowds", "logs")) {
        meeting.upload(folder.root(), name);
      }
    }
    meeting.reach("gathered");
    return leads ? Optional.of(judge(finish)) : Optional.empty();
  }

  /** The leading machine needs the shows to check the tiles. */
  private void linkShows(List<Member> members, ShowCache shows) throws IOException {
    List<Path> folders = new ArrayList<>(leads ? List.of(folder.shows()) : List.of());
    members.stream()
        .filter(member -> member.role() == Role.ORIGIN && !hasBucket())
        .forEach(origin -> folders.add(cluster.dataFolder(origin.id())));
    if (!folders.isEmpty()) {
      shows.linkInto(folders, scenario, listener::step);
    }
  }

  private boolean hasBucket() {
    return cluster.settings().store().s3().isPresent();
  }

  private boolean hasOutsideBucket() {
    return hasBucket() && scenario.backend().bucketServers() == 0;
  }

  /** Those of the scenario's bucket servers that are on this machine. */
  private Map<String, NodeLocation> ownBuckets() {
    Map<String, NodeLocation> own = new LinkedHashMap<>();
    List<String> ids = scenario.backend().buckets();
    for (int i = 0; i < ids.size(); i++) {
      Address address = Address.parse(cluster.settings().store().urls().get(i).getAuthority());
      if (address.host().equals(host)) {
        own.put(ids.get(i), Placement.location(address, address));
      }
    }
    return own;
  }

  /**
   * As an operator would. The same seed or video gives the same show as the one that is checked
   * against.
   */
  private void publishToBucket() throws IOException {
    if (SegmentPool.isNeededOnDisk(scenario)) {
      throw new BadInputException(
          "shows this large are made of links, which only 'bucket_servers' can hold");
    }
    for (Scenario.Show show : scenario.shows()) {
      listener.step("Publishing " + show.id() + " to the bucket");
      List<String> publish = new ArrayList<>(List.of("publish", "--seconds=" + show.seconds()));
      publish.addAll(
          show.video() == null
              ? List.of("--seed=" + show.seed())
              : List.of("--video=" + show.video().file(), "--codec=" + show.video().codec()));
      publish.addAll(List.of("--", folder.clusterFile().toString(), show.id()));
      Process process =
          children.start(
              new ProcessBuilder(NodeLauncher.java(List.of(), publish))
                  .redirectErrorStream(true)
                  .redirectOutput(folder.log("publish").toFile()));
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(folder.causeOfExit("publish", process));
      }
    }
  }

  private RunNetwork network(List<Member> members) throws IOException {
    Map<String, NodeLocation> places = ownBuckets();
    Map<String, MachineNetwork.Link> links = new HashMap<>();
    Scenario staged = machines.staged(scenario);
    for (Member member : members) {
      Address viewers = member.address();
      if (member.role() == Role.EDGE) {
        SiteSpec site = cluster.site(member.id());
        viewers = site.viewerAddress();
        long bitsPerS = Math.round(cluster.linkMbpsAt(site.id()) * 1e6);
        links.put(site.id(), new MachineNetwork.Link(bitsPerS, staged.site(site.id()).queueUs()));
      }
      places.put(member.id(), Placement.location(member.address(), viewers));
    }
    return new MachineNetwork(host, places, links, children);
  }

  private Map<String, NodeProcess> start(List<Member> members, RunNetwork network)
      throws IOException {
    Files.createDirectories(folder.disks());
    ClusterLayout layout = new ClusterLayout(plan, machines.staged(scenario), folder);
    layout.shapeFills(cluster, members, network);
    Map<String, NodeProcess> nodes = new LinkedHashMap<>();
    for (Member member : members) {
      String id = member.id();
      List<String> command = layout.command(cluster, id, true);
      nodes.put(id, new NodeProcess(id, command, folder, network, null, children, alarm::raise));
    }
    if (!nodes.isEmpty()) {
      listener.step("Starting " + String.join(", ", nodes.keySet()));
    }
    nodes.values().forEach(NodeProcess::start);
    return nodes;
  }

  private MachineFacts playShowing(Rig rig, Meeting meeting)
      throws IOException, InterruptedException {
    Performance showing =
        new Performance(
            scenario,
            rig,
            listener,
            machines.startCrowds(host, plan, scenario, rig),
            new DriftMeter(scenario.durationUs()));
    showing.awaitCrowdsReady();
    meeting.reach("rehearsed");
    showing.retireRehearsalSites();
    Instant start = meeting.reach("ready").plus(LEAD).plus(Crowd.timeToBook(scenario));
    MachineUse.Reading before = MachineUse.Reading.now();
    Performance.Seen seen = showing.playFrom(start);
    List<String> running =
        rig.nodes().keySet().stream().filter(node -> rig.node(node).running()).toList();
    return new MachineFacts(seen, running, MachineUse.Reading.now().since(before));
  }

  private Map<String, MachineFacts> gathered() {
    return machines.hosts().stream()
        .collect(
            Collectors.toMap(
                Function.identity(), each -> MachineFacts.read(folder.gathered().resolve(each))));
  }

  private JudgedRun judge(Finish finish) throws IOException {
    listener.step("Checking the promises");
    List<Fault> faults = new ArrayList<>();
    Map<String, RunFacts.Site> sites = new TreeMap<>();
    Map<String, SiteUsageMeter.Traffic> traffic = new TreeMap<>();
    Map<String, MachineFacts> all = gathered();
    for (MachineFacts machine : all.values()) {
      faults.addAll(machine.seen().faults());
      sites.putAll(machine.seen().sites());
      traffic.putAll(machine.seen().traffic());
    }
    faults.sort(Comparator.comparingLong(Fault::atUs));
    List<Path> folders = new ArrayList<>(List.of(folder.root()));
    machines.hosts().stream()
        .map(folder.gathered()::resolve)
        .filter(each -> Files.isDirectory(each.resolve("record")))
        .forEach(folders::add);
    List<CrowdFacts> crowds = new ArrayList<>();
    for (Path each : folders) {
      crowds.addAll(CrowdFacts.read(each));
    }
    LinkAudit audit = LinkAudit.of(traffic, crowds);
    audit.write(folder.root());
    finish.note(audit.summary());
    finish.note(busiest(all));
    OriginLoad origins =
        all.values().stream()
            .flatMap(it -> Stream.ofNullable(it.seen().origins()))
            .max(Comparator.comparingLong(OriginLoad::sentBytes))
            .orElse(null);
    return finish.judge(plan.facts(scenario, "machines", faults, sites, origins), folders);
  }

  private static String busiest(Map<String, MachineFacts> all) {
    Map.Entry<String, MachineFacts> most =
        all.entrySet().stream()
            .max(Comparator.comparingDouble(entry -> entry.getValue().use().share()))
            .orElseThrow();
    MachineUse use = most.getValue().use();
    return "The busiest machine, %s, used %.1f of its %d cores, and its host kept %.1f from it.%n"
        .formatted(most.getKey(), use.busyCores(), use.cores(), use.stolenCores());
  }
}
