package com.lumendome.lab.run;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Security;
import com.lumendome.config.Settings;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.KernelClock;
import com.lumendome.keys.KeyMaker;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.crowd.HomeAddresses;
import com.lumendome.lab.run.bucket.MinioServer;
import com.lumendome.lab.run.net.FillShaper;
import com.lumendome.lab.run.net.NodeLocation;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.scenario.CacheSizes;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.node.NodeLauncher;
import com.lumendome.origin.SentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/** Turns a scenario into a cluster file, keys, and the command that starts each node. */
record ClusterLayout(RunPlan plan, Scenario scenario, RunFolder folder) {

  ClusterFile write(Function<String, NodeLocation> places) throws IOException {
    Scenario.Backend backend = scenario.backend();
    ClusterFile cluster =
        new ClusterFile(
            settings(places),
            backend.origins().stream()
                .map(id -> member(id, Role.ORIGIN, places.apply(id)))
                .map(origin -> origin.withLinkMbps(backend.originLink().statedMbps()))
                .toList(),
            groups(backend.registrars(), Role.REGISTRAR, places),
            groups(backend.traceStores(), Role.TRACES, places),
            scenario.sites().stream().map(site -> site(site, places.apply(site.id()))).toList());
    if (backend.routed()) {
      Files.write(
          folder.addressRanges(),
          scenario.viewers().stream()
              .map(Scenario.Viewer::site)
              .distinct()
              .map(HomeAddresses::range)
              .toList());
    }
    cluster.write(folder.clusterFile());
    KeyMaker.issueMissing(cluster);
    if (backend.bucketServers() > 0) {
      MinioServer.makeKey(cluster.settings().keys());
    }
    return cluster;
  }

  /** A site that is {@code recorded} writes every grant into the run's record. */
  List<String> command(ClusterFile cluster, String id, boolean recorded) {
    OptionalInt cores = scenario.isSite(id) ? scenario.site(id).cores() : OptionalInt.empty();
    List<String> command =
        cores.isPresent()
            ? NodeLauncher.commandOn(cores.getAsInt(), cluster, folder.clusterFile(), id)
            : NodeLauncher.command(cluster, folder.clusterFile(), id);
    if (plan.slowdown() != 1) {
      command.add(1, "-D" + KernelClock.SLOWDOWN_PROPERTY + "=" + plan.slowdown());
    }
    if (Crowd.isLight(scenario)) {
      command.add(1, Crowd.QUICK_COMPILER_ONLY);
    }
    if (scenario.isSite(id)) {
      if (plan.isLeisurely() && NodeLauncher.isSmallEdge(cluster, id)) {
        command.addAll(1, Crowd.FEWER_CACHE_MISSES);
      }
      command.addAll(plan.policyOptions());
      if (recorded && !CrowdRehearsal.isItsSite(id)) {
        command.add("--record=" + folder.root().resolve("record"));
      }
    } else if (scenario.backend().origins().contains(id)) {
      command.add(1, SentLog.OPTION);
    }
    // An edge that is short of CPU sells less. A crowd that is, dials more.
    boolean yields = plan.slowdown() != 1 && scenario.isSite(id);
    return Tool.concat(yields ? List.of("nice", "-n", "10") : List.of(), command);
  }

  /** Shapes the fill links of those of the nodes that have one. */
  void shapeFills(ClusterFile cluster, List<Member> nodes, RunNetwork network) {
    nodes.parallelStream()
        .map(Member::id)
        .filter(scenario::isSite)
        .map(scenario::site)
        .forEach(
            site ->
                site.place()
                    .fillMbps()
                    .ifPresent(mbps -> network.shapeFill(site.id(), fillOf(site, mbps, cluster))));
  }

  /** Seats, traces and what the machines of one site ask of each other take no part of it. */
  private FillShaper fillOf(Scenario.Site site, double mbps, ClusterFile cluster) {
    List<String> siblings = site.machines().without(site.id());
    return new FillShaper(
        Math.round(mbps * 1e6 * scenario.byteScaleOf(site) / site.machines().count()),
        cluster.members().stream()
            .filter(
                it ->
                    it.role() == Role.REGISTRAR
                        || it.role() == Role.TRACES
                        || siblings.contains(it.id()))
            .map(Member::address)
            .toList(),
        plan.slowdown());
  }

  private Settings settings(Function<String, NodeLocation> places) {
    Settings usual = Settings.defaults(folder.root());
    // Crowds get their tickets before the run, so a ticket must last until its viewer has joined.
    int ticketLifeS = usual.ticketLifeS() + (int) (scenario.durationUs() / 1_000_000);
    return new Settings(
        usual.keys(),
        folder.disks(),
        folder.shows(),
        plan.plain() ? Security.INSECURE : Security.TLS,
        scenario.byteScale(),
        usual.leaseMs(),
        ticketLifeS,
        Scenario.HISTORY_PREFIX,
        scenario.steering(),
        Buckets.settings(scenario, places),
        Optional.empty(),
        scenario.backend().routed() ? Optional.of(folder.addressRanges()) : Optional.empty(),
        Optional.empty());
  }

  /** Each origin has a folder of its own, so that one can lose its disk. */
  private Member member(String id, Role role, NodeLocation place) {
    Path data = role == Role.ORIGIN ? folder.data(id) : null;
    return new Member(id, role, place.cluster(), place.clusterListen(), data);
  }

  private List<List<Member>> groups(
      List<List<String>> ids, Role role, Function<String, NodeLocation> places) {
    return ids.stream()
        .map(group -> group.stream().map(id -> member(id, role, places.apply(id))).toList())
        .toList();
  }

  private SiteSpec site(Scenario.Site site, NodeLocation place) {
    CacheSizes cache = CacheSizes.of(scenario, site);
    return new SiteSpec(
        member(site.id(), Role.EDGE, place),
        place.viewers(),
        place.viewersListen(),
        site.linkMbps() * plan.linkScale(),
        site.realSize(),
        OptionalInt.of(site.capacity()),
        OptionalInt.empty(),
        site.neighbors(),
        site.place(),
        cache.memoryMb(),
        cache.diskMb(),
        List.of());
  }
}
