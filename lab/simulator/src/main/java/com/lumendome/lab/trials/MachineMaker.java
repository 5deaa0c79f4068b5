package com.lumendome.lab.trials;

import static com.lumendome.lab.trials.TrialMaker.DURATION_US;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.OriginLink;
import com.lumendome.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Gives a trial far or narrow origins, slow disks and warmed caches. It has random numbers of its
 * own, so that the rest of a seed's trial does not depend on it.
 */
final class MachineMaker {
  private static final List<Integer> IOPS = List.of(0, 0, 5, 20, 100);

  /** A base layer and its index, once a second. */
  private static final double BASE_MBPS = 1.33;

  /** Even a lone viewer needs its first two base layers within a second, and not two. */
  private static final double LEAST_MBPS = 2 * BASE_MBPS;

  private final SplittableRandom random;
  private final SplittableRandom rates;
  private final boolean wild;

  MachineMaker(long seed, boolean wild) {
    this.random = new SplittableRandom(~seed).split();
    rates = new SplittableRandom(31 * seed).split();
    this.wild = wild;
  }

  Scenario.Backend equip(Scenario.Backend backend, int viewers) {
    long rttUs = random.nextInt(3) == 0 ? random.nextLong(wild ? 400_000 : 150_001) : 0;
    double mbps = wild && random.nextInt(4) == 0 ? random.nextInt(5, 200) : OriginLink.NEAR.mbps();
    if (!wild && rates.nextInt(3) == 0) {
      // Either origin may fail, so each carries the base layers alone.
      mbps = LEAST_MBPS + viewers * BASE_MBPS * 1.3 * Math.pow(2, rates.nextDouble(3));
    }
    return new Scenario.Backend(
        backend.registrarGroups(),
        backend.traceGroups(),
        new Scenario.Cache(Optional.empty(), Optional.empty(), random.nextInt(3) == 0),
        new OriginLink(rttUs, mbps, Double.isInfinite(mbps) || rates.nextBoolean()));
  }

  /** A site's disk may be slow whatever else goes on. An origin's is an outage, so only if wild. */
  List<Fault> addSlowDisks(
      List<Fault> faults, List<Scenario.Site> sites, Scenario.Backend backend) {
    List<String> nodes = new ArrayList<>(sites.stream().map(Scenario.Site::id).toList());
    nodes.addAll(wild ? backend.origins() : List.of());
    List<Fault> all = new ArrayList<>(faults);
    if (!wild) {
      all.replaceAll(fault -> wipesTooSoon(fault, faults, backend) ? restartInstead(fault) : fault);
    }
    for (String node : nodes) {
      if (random.nextInt(3) == 0) {
        long atUs = random.nextLong(DURATION_US / 2);
        int iops = IOPS.get(random.nextInt(IOPS.size()));
        all.add(new Fault.SlowDisk(atUs, node, random.nextLong(1, DURATION_US), iops));
      }
    }
    all.sort(Comparator.comparingLong(Fault::atUs));
    return all;
  }

  /** A wiped origin stays empty, so any later fault of the other would leave no origin at all. */
  private static boolean wipesTooSoon(Fault fault, List<Fault> faults, Scenario.Backend backend) {
    return fault instanceof Fault.Wipe
        && backend.origins().contains(fault.target())
        && faults.stream()
            .anyMatch(
                later ->
                    later.atUs() > fault.atUs()
                        && backend.origins().contains(later.target())
                        && !later.target().equals(fault.target()));
  }

  private static Fault restartInstead(Fault wipe) {
    return new Fault.Restart(wipe.atUs(), wipe.target(), false);
  }
}
