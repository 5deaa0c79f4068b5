package com.lumendome.edge.site.lease;

import static com.lumendome.edge.site.lease.LinkRig.LINK;
import static com.lumendome.edge.site.lease.LinkRig.REGISTRARS;
import static com.lumendome.edge.site.lease.LinkRig.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.seats.SeatMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults, with clocks that are all 1% off. {@code -Dlease.seeds=N} plays more of them. */
class LinkLeaseChaosTest {
  private static final int SEEDS = Integer.getInteger("lease.seeds", 100);
  private static final List<String> IDS = List.of("a", "b", "c", "d", "e");

  @Test
  void slicesAndFloorsFitTheLinkAndFillItAgainAfterwards() {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(
            seed -> {
              LinkRig rig = new LinkRig(seed);
              LinkTerms file = firstMachines(rig.random.nextInt(2, 6), LINK);
              play(rig, file, _ -> file);
              assertThat(rig.peak()).as("seed %d", seed).isLessThanOrEqualTo(LINK);
              assertRecovered(rig, file, seed);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slicesAndFloorsFitTheLinkWhateverCapacitiesTheMachinesHave(boolean keepsDisks) {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(
            seed -> {
              LinkRig rig = new LinkRig(seed);
              LinkTerms file = firstMachines(rig.random.nextInt(2, 6), LINK);
              rig.keepsDisks = keepsDisks;
              List<String> ids = file.machines().ids();
              play(rig, file, _ -> file("site", LINK, rig.random.nextInt(50, 400), ids));
              assertThat(rig.peak()).as("seed %d", seed).isLessThanOrEqualTo(LINK);
              assertRecovered(rig, file, seed);
            });
  }

  @Test
  void grantsFitTheLinkWhateverFilesTheMachinesHave() {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(
            seed -> {
              LinkRig rig = new LinkRig(seed);
              LinkTerms file = firstMachines(IDS.size(), LINK);
              play(
                  rig,
                  file,
                  id ->
                      firstMachines(
                          rig.random.nextInt(IDS.indexOf(id), IDS.size()) + 1,
                          LINK / rig.random.nextInt(1, 3)));
              assertThat(rig.leasedPeak()).as("seed %d", seed).isLessThanOrEqualTo(LINK);
              assertRecovered(rig, file, seed);
            });
  }

  @Test
  void grantsFitTheLinkThroughEditsOfTheSitesIdMachinesLinkAndCapacity() {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(
            seed -> {
              LinkRig rig = new LinkRig(seed);
              LinkTerms file = firstMachines(IDS.size(), LINK);
              play(rig, file, id -> anyFileWith(id, rig.random));
              assertThat(rig.leasedPeak()).as("seed %d", seed).isLessThanOrEqualTo(LINK);
              assertRecovered(rig, file, seed);
            });
  }

  /** One machine stays cut off on the old file, with a floor that may exceed the new link. */
  @Test
  void grantsFitALinkThatWasLoweredBesideASilentMachine() {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(
            seed -> {
              LinkRig rig = new LinkRig(seed);
              int count = rig.random.nextInt(2, 6);
              LinkTerms lowered =
                  firstMachines(count, Math.rint(LINK * rig.random.nextDouble(0.1, 0.8)));
              String silent = IDS.get(rig.random.nextInt(count));
              List<String> others = lowered.machines().without(silent);
              Runnable keepSilent =
                  () -> List.of(others, REGISTRARS).forEach(it -> rig.cutOff(silent, it));
              rig.start(firstMachines(count, LINK));
              rig.run(5);
              keepSilent.run();
              rig.run(rig.random.nextDouble(2));
              others.forEach(id -> rig.edit(lowered, id));
              rig.run(SeatMap.MAX_LEASE_US / 1e6);
              rig.forgetPeaks();

              for (int step = 0; step < 60; step++) {
                rig.run(rig.random.nextDouble(0.8));
                harm(rig, others, _ -> lowered);
                keepSilent.run();
              }

              assertThat(rig.leasedPeak()).as("seed %d", seed).isLessThanOrEqualTo(lowered.link());
            });
  }

  /** All list "a": files with no id in common would be those of two sites. */
  private static LinkTerms anyFileWith(String id, SplittableRandom random) {
    return file(
        List.of("site", "oslo", "a").get(random.nextInt(3)),
        LINK / random.nextInt(1, 3),
        random.nextInt(50, 400),
        IDS.stream()
            .filter(it -> it.equals("a") || it.equals(id) || random.nextBoolean())
            .toList());
  }

  private static LinkTerms firstMachines(int count, double link) {
    return file(link, IDS.subList(0, count).toArray(String[]::new));
  }

  private static void assertRecovered(LinkRig rig, LinkTerms file, long seed) {
    assertThat(
            file.machines().ids().stream()
                .map(rig::share)
                .filter(it -> it.leased())
                .mapToDouble(it -> it.slice())
                .sum())
        .as("seed %d", seed)
        .isGreaterThan(0.98 * LINK);
  }

  /** Ends with some calm seconds, in which every machine runs and has {@code file}. */
  private static void play(LinkRig rig, LinkTerms file, Function<String, LinkTerms> files) {
    List<String> machines = file.machines().ids();
    rig.drift = 0.01;
    rig.jitterUs = 1L << rig.random.nextInt(8, 19);
    rig.loss = rig.random.nextDouble(0.2);
    rig.stragglers = rig.random.nextDouble(0.1);
    REGISTRARS.forEach(rig::startRegistrar);
    rig.start(file);
    for (int step = 0; step < 60; step++) {
      rig.run(rig.random.nextDouble(0.8));
      harm(rig, machines, files);
    }
    rig.cuts.clear();
    rig.jitterUs = 500;
    rig.loss = 0;
    rig.stragglers = 0;
    machines.stream().filter(id -> !rig.runs(id)).forEach(id -> rig.start(id, file));
    machines.forEach(id -> rig.edit(file, id));
    rig.run(10);
  }

  private static void harm(LinkRig rig, List<String> machines, Function<String, LinkTerms> files) {
    List<String> nodes = Stream.concat(machines.stream(), REGISTRARS.stream()).toList();
    Function<List<String>, String> any = ids -> ids.get(rig.random.nextInt(ids.size()));
    String machine = any.apply(machines);
    int viewers = rig.random.nextBoolean() ? 0 : rig.random.nextInt(100);
    rig.demands.put(
        any.apply(machines), new LinkDemand(viewers, viewers * 1e5, rig.random.nextDouble()));
    switch (rig.random.nextInt(14)) {
      case 0 -> rig.crash(machine);
      case 1, 2 -> rig.start(machine, files.apply(machine));
      case 3 -> rig.edit(files.apply(machine), machine);
      case 4 -> rig.pause(any.apply(nodes), rig.random.nextDouble(2));
      case 5 -> rig.cutOff(machine, machines);
      case 6 -> rig.cutOff(machine, REGISTRARS);
      case 7, 8 -> rig.cuts.add(List.of(machine, any.apply(machines)));
      case 9 -> rig.startRegistrar(any.apply(REGISTRARS));
      case 10, 11 -> rig.cuts.clear();
      default -> {}
    }
  }
}
