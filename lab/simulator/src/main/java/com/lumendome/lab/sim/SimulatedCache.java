package com.lumendome.lab.sim;

import com.lumendome.config.EdgeMemory;
import com.lumendome.edge.cache.machine.CacheMachine;
import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.scenario.CacheSizes;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.PhantomDisk;
import com.lumendome.lab.sim.media.PhantomSlabs;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.Bitrates;
import com.lumendome.transport.pacing.Urgency;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The production cache of one start of a site, on simulated memory, disk and sources. */
final class SimulatedCache {

  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final Host host;
  private final CacheMachine machine;

  SimulatedCache(World world, Scenario.Site site, Host host, PhantomDisk disk) {
    this.host = host;

    Consumer<Runnable> deliver = this::deliver;
    machine =
        new CacheMachine(
            limits(world, site),
            new CachePorts(
                new OriginPath(world, host, deliver),
                List.of(disk.open(host, deliver)),
                new PhantomSlabs(inbox::add),
                inbox::add,
                new HealthPort() {},
                new CompositeMeterRegistry()),
            host.clockUs());
    machine.useOrigins(world.scenario().backend().origins());
    Scenario scenario = world.scenario();

    machine.useSites(
        FeedingFleet.of(
            site.id(),
            scenario.fleetMap(),
            edge -> scenario.site(edge).linkMbps(),
            scenario.byteScaleOf(site)));
  }

  CacheMachine machine() {
    return machine;
  }

  /** The site, with this cache running after each of its ticks. */
  PeerMachine beside(PeerMachine site) {
    return new PeerMachine() {
      @Override
      public void receive(String from, byte[] message, long nowUs) {
        site.receive(from, message, nowUs);
      }

      @Override
      public void tick(long nowUs) {

        site.tick(nowUs);

        machine.tick(nowUs);
        for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
          machine.run(nowUs, task);
        }
      }
    };
  }

  /** Answers another site. */
  void serve(Wanted wanted, Urgency urgency, PeerReply reply) {
    PeerRequest request = PeerRequest.of(wanted);
    machine.run(host.clockUs(), () -> machine.serve(request, urgency, reply));
  }

  private void deliver(Runnable event) {
    host.run(() -> machine.run(host.clockUs(), event));
  }

  private static CacheLimits limits(World world, Scenario.Site site) {
    Scenario scenario = world.scenario();
    CacheSizes sizes = CacheSizes.of(scenario, site);
    return new CacheLimits(
        (long) sizes.memoryMb() << 20,
        (long)
                (sizes.memoryMb()
                    * EdgeMemory.indexShare(Bitrates.FULL_SIZE.times(scenario.byteScaleOf(site))))
            << 20,
        (long) sizes.diskMb() << 20,
        site.capacity(),
        scenario.scaledMbps(site) * world.settings().linkScale() * 1e6 / 8);
  }
}
