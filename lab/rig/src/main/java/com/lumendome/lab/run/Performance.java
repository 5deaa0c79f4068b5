package com.lumendome.lab.run;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.config.MapInFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.Outcome;
import com.lumendome.control.client.ControlClient;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.run.meters.BackendMeters;
import com.lumendome.lab.run.meters.DriftMeter;
import com.lumendome.lab.run.meters.OriginMeter;
import com.lumendome.lab.run.meters.SiteUsageMeter;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.state.map.KnownMap;
import com.lumendome.state.map.MapState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One playing of a scenario's viewers and faults on a cluster that is ready. */
final class Performance {
  private static final Duration POLL = Duration.ofMillis(50);

  /** Time for every crowd to hear when to start, and to start its threads. */
  private static final Duration LEAD = Duration.ofMillis(700);

  /** Nodes take up a map within a second, and should not be reading it as viewers join. */
  private static final Duration RELOAD = Duration.ofSeconds(1);

  /** Viewers soon leave. Crowds then write their files, and may first judge a replay. */
  private static final long OVERRUN_US = 60_000_000;

  /**
   * What the runner saw.
   *
   * @param faults as they happened
   */
  record Seen(
      List<Fault> faults,
      Map<String, RunFacts.Site> sites,
      Map<String, SiteUsageMeter.Traffic> traffic,
      @Nullable OriginLoad origins) {}

  private final Scenario scenario;
  private final Rig rig;
  private final RunListener listener;
  private final List<CrowdProcess> crowds;
  private final DriftMeter drift;
  private long zeroNs;

  /** It measures, and applies the faults of, those nodes that the rig has. */
  Performance(
      Scenario scenario,
      Rig rig,
      RunListener listener,
      List<CrowdProcess> crowds,
      DriftMeter drift) {
    this.scenario = scenario;
    this.rig = rig;
    this.listener = listener;
    this.crowds = crowds;
    this.drift = drift;
  }

  /** Takes how long the crowds need, once they know the start. */
  Seen play(Duration notice) throws IOException, InterruptedException {
    awaitCrowdsReady();
    retireRehearsalSites();
    return play(() -> Instant.now().plus(LEAD).plus(notice));
  }

  Seen playFrom(Instant start) throws IOException, InterruptedException {
    return play(() -> start);
  }

  void awaitCrowdsReady() throws IOException, InterruptedException {
    listener.step("Getting " + scenario.viewers().size() + " viewers ready");
    while (!crowds.stream().allMatch(CrowdProcess::ready)) {
      rig.alarm().sleep(POLL);
    }
  }

  /** The start is chosen once the meters are ready, which takes a while with many sites. */
  private Seen play(Supplier<Instant> startTime) throws IOException, InterruptedException {
    try (SiteUsageMeter meters = new SiteUsageMeter(scenario, rig)) {
      OriginMeter origins = new OriginMeter(scenario, rig);
      Instant start = startTime.get();
      zeroNs = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
      rig.network().start(zeroNs);
      for (CrowdProcess crowd : crowds) {
        crowd.startAt(start);
      }
      FaultDriver faults = new FaultDriver(scenario, rig, listener);
      faults.start(crowds, this::nowUs);
      sleepUntil(0);
      meters.started();
      BackendMeters backend = new BackendMeters(scenario, rig);
      watch();
      meters.ended();
      backend.write();
      awaitCrowds();
      return new Seen(faults.finish(), meters.finish(), meters.traffic(), origins.finish());
    }
  }

  void retireRehearsalSites() throws IOException, InterruptedException {
    ClusterFile all = rig.cluster();
    List<SiteSpec> sites = all.sites().stream().filter(site -> scenario.isSite(site.id())).toList();
    if (sites.equals(all.sites())) {
      return;
    }
    all.sites().stream()
        .map(SiteSpec::id)
        .filter(site -> !scenario.isSite(site) && rig.has(site))
        .forEach(site -> rig.node(site).stop());
    new ClusterFile(all.settings(), all.origins(), all.registrarGroups(), all.traceGroups(), sites)
        .write(rig.folder().clusterFile());
    Path file = rig.folder().clusterFile();
    ClusterFile rest = new MapInFile(file).asWritten();
    ClusterFile running = KnownMap.committed(rest, file).cluster();
    // A cluster of release 0.6.1 goes by the file. On separate machines, another may be first.
    if (!running.mapDigest().equals(rest.mapDigest())) {
      try (ControlClient log = new ControlClient(rest)) {
        Outcome outcome =
            MapState.propose(log, running.mapVersion() + 1, MapEdition.pack(rest), List.of())
                .join();
        if (!(outcome instanceof Outcome.Refused)) {
          outcome.orThrow();
        }
      }
    }
    rig.alarm().sleep(RELOAD);
  }

  private void watch() throws IOException, InterruptedException {
    for (long atUs = 0; atUs < scenario.durationUs(); ) {
      atUs = Math.min(atUs + 1_000_000, scenario.durationUs());
      sleepUntil(atUs);
      if (drift.isDue(atUs)) {
        drift.sample(
            scenario.nodesAndBuckets().stream()
                .filter(rig::has)
                .collect(Collectors.toMap(id -> id, id -> rig.node(id).residentMb())));
      }
      listener.playing(
          atUs,
          scenario.durationUs(),
          crowds.stream().mapToInt(crowd -> crowd.progress().watching()).sum(),
          crowds.stream().mapToDouble(CrowdProcess::gbps).sum());
    }
  }

  private void awaitCrowds() throws IOException, InterruptedException {
    while (!crowds.stream().allMatch(CrowdProcess::finished)) {
      if (nowUs() > 2 * scenario.durationUs() + OVERRUN_US) {
        throw new IOException("a crowd has not finished, long after the end of the run");
      }
      rig.alarm().sleep(POLL);
    }
  }

  private void sleepUntil(long atUs) throws IOException, InterruptedException {
    rig.alarm().sleep(Duration.ofNanos((atUs - nowUs()) * 1_000));
  }

  private long nowUs() {
    return (System.nanoTime() - zeroNs) / 1_000;
  }
}
