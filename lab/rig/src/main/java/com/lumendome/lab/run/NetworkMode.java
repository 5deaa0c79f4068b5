package com.lumendome.lab.run;

import com.lumendome.config.SiteMachines;
import com.lumendome.lab.run.net.KernelNetwork;
import com.lumendome.lab.run.net.LoopbackNetwork;
import com.lumendome.lab.run.net.NearLinks;
import com.lumendome.lab.run.net.OriginPaths;
import com.lumendome.lab.run.net.PacketPaths;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.net.ViewerLinks;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The networks that {@code --network} chooses from. */
public enum NetworkMode {
  KERNEL,
  FAR,
  PACKET,
  LOOPBACK;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Refuses a scenario that this network cannot play. */
  void check(Scenario scenario, RunPlan plan) {
    if (scenario.nodesAndBuckets().size() > KernelNetwork.MAX_NODES) {
      throw new BadInputException(
          "a run on one machine has at most " + KernelNetwork.MAX_NODES + " nodes");
    }
    if (plan.slowdown() != 1 && this != KERNEL) {
      throw new BadInputException("--slowdown needs the kernel network; see docs/tasks/running.md");
    }
    if (this != PACKET) {
      scenario.refuseLinkConditions("the " + label() + " network");
    }
    if (this == LOOPBACK) {
      scenario.refuseQueues("the loopback network");
      scenario.backend().originLink().refuse("the loopback network");
      Fault.SlowDisk.refuse(scenario.faults(), "the loopback network");
      checkLoopback(scenario);
    }
    if (plan.slowdown() != 1) {
      scenario.backend().originLink().refuse("a run with --slowdown");
      Fault.SlowDisk.refuse(scenario.faults(), "a run with --slowdown");
    }
  }

  private static void checkLoopback(Scenario scenario) {
    for (Fault fault : scenario.faults()) {
      if (!LoopbackNetwork.canProduce(fault)) {
        throw new BadInputException(
            ("the loopback network cannot cut %s off from the cluster (at_s %s); it can only"
                    + " isolate a site 'from: viewers'. Use --network kernel")
                .formatted(fault.target(), fault.atUs() / 1e6));
      }
    }
    long files = Usage.mostOpenFiles();
    // The shaper has two sockets for each connection, and a viewer that moves has two of those.
    if (4L * scenario.peakViewers() > files) {
      throw new BadInputException(
          "with %d open files, the loopback network carries %d viewers, not %d; use --network kernel"
              .formatted(files, files / 4, scenario.peakViewers()));
    }
  }

  RunNetwork build(Scenario scenario, RunPlan plan, CoreShares cores, Children children)
      throws IOException {
    Map<String, Long> linkBitsPerS = new HashMap<>();
    for (Scenario.Site site : scenario.sites()) {
      double mbps = scenario.scaledMbps(site) * plan.linkScale() * site.networkShare();
      linkBitsPerS.put(site.id(), Math.max(1_000, Math.round(mbps * 1e6)));
    }
    Function<String, SiteMachines> machinesWith = edge -> scenario.site(edge).machines();
    if (this == LOOPBACK) {
      return new LoopbackNetwork(scenario.nodesAndBuckets(), linkBitsPerS, machinesWith);
    }
    NearLinks near =
        new NearLinks(
            linkBitsPerS, site -> scenario.site(site).queueUs(), plan.slowdown(), machinesWith);
    ViewerLinks links =
        switch (this) {
          case FAR -> PacketPaths.batched(scenario, near, cores.bySite());
          case PACKET -> PacketPaths.single(scenario, near);
          default -> near;
        };
    return new KernelNetwork(
        scenario.nodesAndBuckets(),
        linkBitsPerS.keySet(),
        links,
        new OriginPaths(scenario),
        children);
  }
}
