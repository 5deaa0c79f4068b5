package com.lumendome.lab.run.meters;

import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.report.WireLoad;
import com.lumendome.lab.run.NodeProcess;
import com.lumendome.lab.run.Rig;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.net.RunNetwork.Counters;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Decimals;
import com.lumendome.transport.client.OperatorClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Measures every site from outside while viewers play: its CPU, its memory and its shaper. */
public final class SiteUsageMeter implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);

  /**
   * Out of a site through its shaper, and into it from origins and neighbors, and from its disk.
   */
  public record Traffic(Counters shaper, long fetchedBytes, long diskReadBytes) {}

  private final RunNetwork network;
  private final double seconds;
  private final List<Meter> meters;
  private final ExecutorService pollers = Executors.newVirtualThreadPerTaskExecutor();

  public SiteUsageMeter(Scenario scenario, Rig rig) {
    network = rig.network();
    seconds = scenario.durationUs() / 1e6;
    meters =
        scenario.sites().parallelStream()
            .filter(site -> rig.has(site.id()))
            .map(site -> new Meter(site.id(), rig.node(site.id()), rig.operator()))
            .toList();
    Set<String> atRisk = scenario.faults().stream().map(Fault::target).collect(Collectors.toSet());
    meters.stream()
        .filter(meter -> atRisk.contains(meter.site))
        .forEach(meter -> pollers.submit(meter::pollUntilInterrupted));
  }

  public void started() {
    meters.forEach(meter -> meter.atStart = meter.node.usage());
  }

  /** Rates are of the time until now, though the last viewers play on a little. */
  public void ended() {
    meters.forEach(meter -> meter.atEnd = meter.node.usage());
    meters.parallelStream()
        .forEach(
            meter -> meter.sent = network.counters(meter.site).since(meter.shaper).wireBytes());
    meters.parallelStream().forEach(meter -> meter.filled = meter.poll() - meter.fillBefore);
  }

  /** Call this once the viewers have left. */
  public Map<String, RunFacts.Site> finish() {
    close();
    return meters.parallelStream().collect(Collectors.toMap(meter -> meter.site, Meter::finish));
  }

  /** What each site sent and fetched between the start and {@link #finish}. */
  public Map<String, Traffic> traffic() {
    return meters.stream().collect(Collectors.toMap(meter -> meter.site, Meter::traffic));
  }

  @Override
  public void close() {
    pollers.shutdownNow();
  }

  private final class Meter {
    final String site;
    final NodeProcess node;
    final SiteWatch watch;
    final long fetchedBefore;
    final long readBefore;
    final long fillBefore;
    Counters shaper;
    long sent;
    long filled;
    Usage atStart = Usage.NONE;
    Usage atEnd = Usage.NONE;

    Meter(String site, NodeProcess node, OperatorClient operator) {
      this.site = site;
      this.node = node;
      watch = new SiteWatch(site, operator);
      watch.poll();
      fetchedBefore = watch.fetchedBytes();
      readBefore = watch.diskReadBytes();
      fillBefore = watch.fillBytes();
      shaper = network.counters(site);
    }

    Traffic traffic() {
      return new Traffic(
          shaper, watch.fetchedBytes() - fetchedBefore, watch.diskReadBytes() - readBefore);
    }

    boolean pollUntilInterrupted() throws InterruptedException {
      while (true) {
        watch.poll();
        Thread.sleep(POLL);
      }
    }

    /** Returns the bytes of its fill so far. */
    long poll() {
      if (node.running()) {
        watch.poll();
      }
      return watch.fillBytes();
    }

    RunFacts.Site finish() {
      poll();
      shaper = network.counters(site).since(shaper);
      return watch.facts(
          Decimals.rounded(sent * 8 / 1e9 / seconds, 4),
          Decimals.rounded(filled * 8 / 1e9 / seconds, 4),
          atEnd.coresSince(atStart, seconds),
          atEnd.peakRssMb(),
          new WireLoad(network.peakShare(site), shaper.drops()));
    }
  }
}
