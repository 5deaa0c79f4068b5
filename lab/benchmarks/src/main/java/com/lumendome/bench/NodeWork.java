package com.lumendome.bench;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.Simulation.Received;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Simulates ever larger fleets of like sites, with backend groups in proportion. */
@Command(name = "node-work", description = "Counts the busiest node's messages as a fleet grows.")
final class NodeWork implements Callable<Integer> {
  /** One site in five is full, so that steering has work to do. */
  private static final List<Integer> VIEWERS = List.of(20, 4, 8, 2, 6);

  private static final int SITES_A_GROUP = 30;
  private static final int SECONDS = 10;

  @Option(names = "--sites", split = ",", defaultValue = "30,240,1200")
  List<Integer> sizes;

  @Option(names = "--no-registrars", description = "Every registrar is down.")
  boolean noRegistrars;

  @Override
  public Integer call() throws IOException {
    System.out.println("Messages and kB from other nodes, a second, at the busiest of each kind");
    System.out.println(
        "| Sites | Edge | Registrar | Trace store | Origin |\n|---|---|---|---|---|");
    for (int sites : sizes) {
      Scenario fleet = fleet(sites);
      SimulationSettings settings =
          new SimulationSettings(new LumenPolicy(), 1, Runtime.getRuntime().availableProcessors());
      Map<String, Received> messages =
          new Simulation(fleet, settings, new Assets()).countMessages();
      System.out.print("| " + sites + " |");
      for (String kind : List.of("s", "registrar", "traces", "origin")) {
        List<Received> all =
            messages.entrySet().stream()
                .filter(node -> node.getKey().startsWith(kind))
                .map(Map.Entry::getValue)
                .toList();
        System.out.printf(
            " %d, %d kB |",
            all.stream().mapToLong(Received::messages).max().orElseThrow() / SECONDS,
            all.stream().mapToLong(Received::bytes).max().orElseThrow() / SECONDS / 1_000);
      }
      System.out.println();
    }
    return 0;
  }

  private Scenario fleet(int sites) throws IOException {
    int groups = Math.ceilDiv(sites, SITES_A_GROUP);
    List<Integer> audiences =
        IntStream.range(0, sites).mapToObj(site -> VIEWERS.get(site % VIEWERS.size())).toList();
    List<String> faults =
        IntStream.rangeClosed(1, noRegistrars ? 3 * groups : 0)
            .mapToObj("{at_s: 0, do: crash, target: registrar%d}"::formatted)
            .toList();
    Path file = Files.createTempFile("fleet", ".yaml");
    try {
      Files.writeString(
          file,
          """
          {name: fleet, seed: 1, duration_s: %d, registrar_groups: %d, trace_groups: %d,
           routed: true, faults: %s,
           generate: {site_viewers: %s, site_link_mbps: [100], shows: 3, timing: spread, history: 0}}
          """
              .formatted(SECONDS, groups, groups, faults, audiences));
      return ScenarioReader.read(file);
    } finally {
      Files.delete(file);
    }
  }
}
