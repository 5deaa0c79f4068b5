package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.lab.scenario.Fault.Direction;
import com.lumendome.lab.scenario.Fault.From;
import com.lumendome.lab.scenario.Scenario.Backend;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.media.Manifest;
import com.lumendome.routing.RollOutPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a scenario's faults, and refuses those that could have no effect. */
final class FaultList {
  private static final int MAX_IOPS = 1_000_000;

  private final long durationUs;
  private final Set<String> sites;
  private final Map<String, List<String>> machinesByName = new HashMap<>();
  private final List<String> otherNodes;
  private final List<String> registrars;
  private final RollOutPlan plan;
  private final Map<String, Long> slowUntilUs = new HashMap<>();
  private final Map<String, Long> noisyUntilUs = new HashMap<>();
  private final Set<String> down = new HashSet<>();
  private final Map<String, Long> pausedUntilUs = new HashMap<>();

  FaultList(long durationUs, List<Site> sites, Backend backend) {
    this.durationUs = durationUs;
    this.sites = sites.stream().map(Site::id).collect(Collectors.toSet());
    for (Site site : sites) {
      site.place()
          .region()
          .ifPresent(
              region ->
                  machinesByName.computeIfAbsent(region, _ -> new ArrayList<>()).add(site.id()));
    }
    sites.forEach(site -> machinesByName.put(site.machines().site(), site.machines().ids()));
    this.otherNodes = backend.nodes();
    this.plan =
        new RollOutPlan(
            Scenario.fleetMapOf(sites),
            backend.registrars(),
            backend.traceStores(),
            backend.origins());
    this.registrars = backend.registrars().stream().flatMap(List::stream).toList();
  }

  List<Fault> read(YamlValue list) {
    return list.items().stream()
        .flatMap(entry -> faults(entry).map(fault -> Map.entry(entry, fault)))
        .sorted(Comparator.comparingLong(it -> it.getValue().atUs()))
        .map(it -> inSequence(it.getKey(), it.getValue()))
        .toList();
  }

  private Stream<Fault> faults(YamlValue entry) {
    return entry.get("do").text().equalsIgnoreCase("roll_out")
        ? rollOut(entry.only("at_s", "do", "wave_s"))
        : targets(entry).stream().map(id -> fault(entry, id));
  }

  /** The waves of {@code lumen restart}, at fixed times. */
  private Stream<Fault> rollOut(YamlValue entry) {
    List<List<String>> waves = plan.waves(plan.everyNode(), plan.usualEdgesAtOnce());
    long atUs = microseconds(entry.get("at_s"));
    long waveUs =
        Math.round(ScenarioReader.positive(entry.get("wave_s"), Manifest.MAX_SEGMENTS) * 1e6);
    if (atUs + waves.size() * waveUs > durationUs) {
      throw entry.error("its %d waves end after the run".formatted(waves.size()));
    }
    return IntStream.range(0, waves.size())
        .boxed()
        .flatMap(
            wave ->
                waves.get(wave).stream()
                    .map(id -> new Fault.Restart(atUs + wave * waveUs, id, true)));
  }

  /** A fault on a region, or on a site of several machines, befalls them all. */
  private List<String> targets(YamlValue entry) {
    String target = entry.get("target").text();
    return sites.contains(target) || otherNodes.contains(target)
        ? List.of(target)
        : machinesByName.getOrDefault(target, List.of(target));
  }

  private Fault fault(YamlValue entry, String target) {
    long atUs = microseconds(entry.get("at_s"));
    if (atUs >= durationUs) {
      throw entry.get("at_s").error("at_s is not before the end of the run");
    }
    YamlValue verb = entry.get("do");
    boolean noisyCrowd =
        target.equals(Fault.NoisyHost.CROWD) && verb.text().equalsIgnoreCase("noisy_host");
    if (!sites.contains(target) && !otherNodes.contains(target) && !noisyCrowd) {
      throw entry
          .get("target")
          .error("'" + target + "' is not a site or one of " + String.join(", ", otherNodes));
    }
    return switch (verb.text().toLowerCase(Locale.ROOT)) {
      case "crash" -> allow(entry, new Fault.Crash(atUs, target));
      case "wipe" -> allow(entry, new Fault.Wipe(atUs, target));
      case "drain" -> allow(entry, new Fault.Drain(atUs, site(entry, target, "be drained")));
      case "pause" -> allow(entry, new Fault.Pause(atUs, target, lengthUs(entry)), "for_s");
      case "noisy_host" -> {
        double share = entry.get("share").number(0.01, 0.9);
        yield allow(
            entry, new Fault.NoisyHost(atUs, target, lengthUs(entry), share), "for_s", "share");
      }
      case "restart" -> {
        boolean graceful = entry.find("graceful").map(YamlValue::flag).orElse(false);
        yield allow(entry, new Fault.Restart(atUs, target, graceful), "graceful");
      }
      case "rollback" -> {
        long toUs = entry.find("to_s").map(FaultList::microseconds).orElse(0L);
        if (toUs > atUs) {
          throw entry.get("to_s").error("to_s is after at_s");
        }
        yield allow(entry, new Fault.Rollback(atUs, target, toUs), "to_s");
      }
      case "isolate" -> {
        From from = entry.find("from").map(side -> side.choice(From.class)).orElse(From.ALL);
        Direction direction =
            entry.find("direction").map(way -> way.choice(Direction.class)).orElse(Direction.BOTH);
        String node =
            from == From.VIEWERS ? site(entry, target, "be cut off from viewers") : target;
        Fault fault = new Fault.Isolate(atUs, node, lengthUs(entry), from, direction);
        yield allow(entry, fault, "for_s", "from", "direction");
      }
      case "slow_disk" -> {
        if (registrars.contains(target)) {
          throw entry.get("target").error("a registrar keeps its seats in memory, not on a disk");
        }
        int iops = entry.get("iops").integer(0, MAX_IOPS);
        yield allow(
            entry, new Fault.SlowDisk(atUs, target, lengthUs(entry), iops), "for_s", "iops");
      }
      default ->
          throw verb.error(
              "'"
                  + verb.text()
                  + "' is not crash, restart, wipe, rollback, pause, noisy_host, isolate, drain, slow_disk or roll_out");
    };
  }

  private Fault inSequence(YamlValue entry, Fault fault) {
    String target = fault.target();
    boolean needsRunningNode =
        fault instanceof Fault.Pause
            || fault instanceof Fault.Drain
            || (fault instanceof Fault.Restart restart && restart.graceful());
    if (down.contains(target) && (needsRunningNode || fault instanceof Fault.Crash)) {
      throw entry.error(target + " has crashed by then, and has not been restarted");
    }
    if (needsRunningNode && fault.atUs() < pausedUntilUs.getOrDefault(target, 0L)) {
      throw entry.error(target + " is still paused then");
    }
    switch (fault) {
      case Fault.Crash _ -> down.add(target);
      case Fault.Pause pause -> pausedUntilUs.put(target, pause.atUs() + pause.forUs());
      case Fault.Restart _, Fault.Wipe _, Fault.Rollback _ -> {
        down.remove(target);
        pausedUntilUs.remove(target);
      }
      case Fault.SlowDisk slow -> {
        if (slow.atUs() < slowUntilUs.getOrDefault(target, 0L)) {
          throw entry.error("the disk of " + target + " is still slow then");
        }
        slowUntilUs.put(target, slow.atUs() + slow.forUs());
      }
      case Fault.NoisyHost noise -> {
        if (noise.atUs() < noisyUntilUs.getOrDefault(target, 0L)) {
          throw entry.error("the host of " + target + " is still noisy then");
        }
        noisyUntilUs.put(target, noise.atUs() + noise.forUs());
      }
      case Fault.Isolate _, Fault.Drain _ -> {}
    }
    return fault;
  }

  private String site(YamlValue entry, String target, String action) {
    if (!sites.contains(target)) {
      throw entry.get("target").error("only a site can " + action);
    }
    return target;
  }

  private static Fault allow(YamlValue entry, Fault fault, String... keys) {
    entry.only(
        Stream.concat(Stream.of("at_s", "do", "target"), Stream.of(keys)).toArray(String[]::new));
    return fault;
  }

  private static long lengthUs(YamlValue entry) {
    return Math.round(ScenarioReader.positive(entry.get("for_s"), Manifest.MAX_SEGMENTS) * 1e6);
  }

  private static long microseconds(YamlValue seconds) {
    return Math.round(seconds.number(0, Manifest.MAX_SEGMENTS) * 1e6);
  }
}
