package com.lumendome.seats;

import static com.lumendome.seats.SeatWorld.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.seats.SeatWorld.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of registrars are lost, added and removed, while each viewer dials several sites. */
class GroupFaultsTest {
  private static final List<List<String>> GROUPS =
      List.of(List.of("r1", "r2", "r3"), List.of("r4", "r5", "r6"), List.of("r7", "r8", "r9"));
  private static final List<SeatMap> MAPS =
      List.of(map(0), map(0, 1), map(0, 1, 2), map(0, 2), map(0, 2, 1));
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final List<String> VIEWERS =
      IntStream.range(0, 12).mapToObj(i -> "v" + i).toList();

  /** A rule of the change of groups. */
  enum Rule {
    STOP_FOR_AN_UNCONFIRMED_LIST,
    WAIT_FOR_THE_CONFIRMATION,
    CONFIRM_AFTER_EVERY_SITE,
    CATCH_UP_AT_A_START
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLostGroupCostsOnlyItsOwnViewers(int lost) {
    SeatMap map = map(0, 1, 2);
    SeatWorld world = new SeatWorld(lost);
    world.registrars(map);
    Node site = world.site("a", map, 1);
    List<Seat> seats = VIEWERS.stream().map(viewer -> site.claim(viewer, 1, 0)).toList();
    List<Boolean> spared = VIEWERS.stream().map(viewer -> map.groupOf(viewer) != lost).toList();
    world.run(2_000 * MS);

    GROUPS.get(lost).forEach(registrar -> world.node(registrar).crash());

    assertThat(world.runGranting(site, seats.get(spared.indexOf(true)), 5_000 * MS)).isTrue();
    assertThat(seats).map(site::mayGrant).isEqualTo(spared).contains(false);
    assertThat(site.keeper().seatsNobody(site.clockUs())).isFalse();

    site.crash();
    Node neighbor = world.site("b", map, 1);
    List<Seat> moved = VIEWERS.stream().map(viewer -> neighbor.claim(viewer, 2, 0)).toList();
    world.run(1_400 * MS);
    assertThat(moved).map(neighbor::mayGrant).isEqualTo(spared);
    assertThat(world.overlaps).isEmpty();
  }

  @Test
  void noViewerHasTwoSeatsWhileTheGroupsChange() {
    int confirmed = 0;
    int handovers = 0;
    for (long seed = 0; seed < 200; seed++) {
      History history = new History(seed, Set.of(Rule.values()));
      assertThat(history.world.overlaps).as("seed %d", seed).isEmpty();
      confirmed += history.log.size() / 2;
      handovers += history.world.handovers;
    }
    assertThat(confirmed).isGreaterThan(400);
    assertThat(handovers).isGreaterThan(2_000);
  }

  @ParameterizedTest
  @EnumSource
  void withoutAnyOneRuleSomeViewerHasTwo(Rule broken) {
    List<Rule> rules = new ArrayList<>(List.of(Rule.values()));
    rules.remove(broken);
    assertThat(LongStream.range(0, 200))
        .anyMatch(seed -> !new History(seed, Set.copyOf(rules)).world.overlaps.isEmpty());
  }

  private static SeatMap map(int... groups) {
    return new SeatMap(IntStream.of(groups).mapToObj(GROUPS::get).toList(), SeatMap.MAX_LEASE_US);
  }

  /**
   * Sites hear the log at any time or never. Any node may restart on any map that it ever had, and
   * a group that has left may run on, so nothing here rests on the registrars' own check.
   */
  private static final class History {
    private record Entry(SeatMap confirmed, SeatMap latest) {}

    private static final class Follower {
      SeatMap running;
      int index;
    }

    final SeatWorld world;
    final List<Entry> log = new ArrayList<>();
    private final Map<String, Follower> followers = new LinkedHashMap<>();
    private final Set<Rule> rules;
    private final Random random;

    History(long seed, Set<Rule> rules) {
      this.rules = rules;
      world = new SeatWorld(seed);
      random = world.random;
      world.longestGrantUs = 50 * MS;
      SeatMap first = pick(MAPS);
      log.add(new Entry(first, first));
      GROUPS.forEach(group -> group.forEach(name -> world.registrar(name, first, 1.01)));
      SITES.forEach(site -> start(site, 0));
      for (int step = 0; step < 150; step++) {
        step(step);
        world.run(random.nextLong(600 * MS));
      }
    }

    private void step(int step) {
      String site = pick(SITES);
      List<String> group = pick(GROUPS);
      int index = random.nextInt(3) > 0 ? log.size() - 1 : random.nextInt(log.size());
      switch (random.nextInt(16)) {
        case 0, 1 -> start(site, index);
        case 2, 3, 4 -> group.forEach(name -> world.registrar(name, log.get(index).latest, 1.01));
        case 5 -> group.forEach(name -> world.cut(site, name));
        case 6 -> world.heal();
        case 7 -> world.node(site).pause(random.nextLong(2_500 * MS));
        case 8, 9, 10 -> hear(site, log.size() - 1);
        case 11, 12 -> operate();
        default -> VIEWERS.forEach(viewer -> world.node(site).claim(viewer, step, 0));
      }
    }

    private void start(String site, int indexOnDisk) {
      int oldest = followers.values().stream().mapToInt(it -> it.index).min().orElse(0);
      Follower follower = new Follower();
      follower.running = log.get(indexOnDisk).latest;
      followers.put(site, follower);
      Node node = world.site(site, follower.running, 0.99);
      VIEWERS.forEach(viewer -> node.claim(viewer, 1, 0));
      // It may catch up from any neighbor, however far that lags.
      hear(
          site,
          rules.contains(Rule.CATCH_UP_AT_A_START) ? Math.max(indexOnDisk, oldest) : indexOnDisk);
    }

    private void hear(String site, int index) {
      Follower follower = followers.get(site);
      follower.index = index;
      Entry entry = log.get(index);
      SeatMap confirmed =
          rules.contains(Rule.WAIT_FOR_THE_CONFIRMATION) ? entry.confirmed : entry.latest;
      SeatMap latest =
          rules.contains(Rule.STOP_FOR_AN_UNCONFIRMED_LIST) ? entry.latest : entry.confirmed;
      world
          .node(site)
          .keeper()
          .vouchedBy(Voucher.of(later(follower.running), later(confirmed), later(latest)));
    }

    /** One step of {@code map apply}. */
    private void operate() {
      Entry last = log.getLast();
      if (log.size() % 2 == 1) {
        log.add(new Entry(last.confirmed, pick(MAPS)));
      } else if (!rules.contains(Rule.CONFIRM_AFTER_EVERY_SITE)
          || followers.values().stream().allMatch(it -> it.index == log.size() - 1)) {
        world.run(1_000 * MS);
        log.add(new Entry(last.latest, last.latest));
      }
    }

    private static List<Set<String>> later(SeatMap map) {
      return map.groups().stream().skip(1).map(Set::copyOf).toList();
    }

    private <T> T pick(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }
  }
}
