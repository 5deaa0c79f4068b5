package com.lumendome.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.machine.Peers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forty sites in a row and no registrar. A site is near those that are up to two places away. */
class FleetClaimsTest {
  private static final SeatMap MAP = new SeatMap(List.of(List.of("r1")), SeatMap.MAX_LEASE_US);
  private static final int SITES = 40;
  private static final int ALL_TURNS_MS = SITES * 250;

  private final List<SeatKeeper> keepers = new ArrayList<>();
  private final List<ClaimExchange> exchanges = new ArrayList<>();
  private final List<Runnable> underWay = new ArrayList<>();
  private BiPredicate<Integer, Integer> connected = (_, _) -> true;
  private final Set<ByteBuffer> relayed = new HashSet<>();
  private final Set<Long> toldKeys = new HashSet<>();
  private long sentBytes;
  private long relayedBytes;
  private long nowUs;

  FleetClaimsTest() {
    IntStream.range(0, SITES).forEach(this::add);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 39})
  void aChainOfNeighborsEndsTheOlderPlayersSession(int far) {
    connected = (one, other) -> Math.abs(one - other) == 1;
    assertOnlyTheOlderEnds(far);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 35})
  void soDoesOneFarSiteThatBothReach(int common) {
    connected = (one, other) -> one == common || other == common;
    assertOnlyTheOlderEnds(39);
  }

  @Test
  void aDeadPlayersClaimEndsNothingThoughItComesDirectlyAndThenByTheChain() {
    Seat older = claim(0, "ann", 1);
    run(3_000);
    ClaimList dead = new ClaimList(false, List.of(new ClaimList.Claim(older.key, 9, 0)));
    for (int round = 0; round < 10; round++) {
      byte[] message = round < 5 ? dead.encode() : RelayedClaims.of("9", nowUs, dead).encode();
      exchanges.getFirst().receive("1", message, nowUs);
      run(250);
      assertThat(older.isOutlasted()).isFalse();
    }
  }

  /** A site's direct lists go to four nearby sites and one far one. */
  @Test
  void viewersThatMoveAboutCostLessThanTwiceTheDirectLists() {
    int viewersEach = 20;
    List<Seat> seats = new ArrayList<>();
    IntStream.range(0, SITES * viewersEach).forEach(i -> seats.add(claim(i % SITES, "v" + i, 1)));
    run(ALL_TURNS_MS);
    sentBytes = 0;
    for (int i = 0; i < 4 * SITES; i++) {
      keepers.get(i % SITES).drop(seats.get(i));
      seats.set(i, claim((i + 1) % SITES, "v" + i, 2));
      run(250);
    }

    long listBytes = 3 + 24L * viewersEach;
    assertThat(sentBytes).isLessThan(2 * 4 * SITES * (SITES * 5 * listBytes));
    assertThat(seats).noneMatch(Seat::isOutlasted);
  }

  @Test
  void sitesThatStartTogetherTakeTurnsAtTheChain() {
    IntStream.range(0, SITES * 20).forEach(i -> claim(i % SITES, "v" + i, 1));
    run(2_000);
    LongSummaryStatistics bytesASecond = new LongSummaryStatistics();
    for (int ms = 0; ms < ALL_TURNS_MS; ms += 1_000) {
      sentBytes = 0;
      run(1_000);
      bytesASecond.accept(sentBytes);
    }
    assertThat((double) bytesASecond.getMax()).isLessThan(2 * bytesASecond.getAverage());
  }

  @Test
  void rivalsThatReachEachOtherLeaveTheChainAlone() {
    run(2_000);
    Seat older = claim(0, "ann", 1);
    claim(20, "ann", 9);
    run(ALL_TURNS_MS);
    assertThat(relayed).as("one turn of each site").hasSize(2);
    run(2_500);
    assertThat(older.isOutlasted()).isTrue();
  }

  @Test
  void aLargeSiteTellsNearbyOnesAPartEachTimeAndStillMeetsEveryRival() {
    List<Seat> seats = IntStream.range(0, 10_000).mapToObj(i -> claim(0, "v" + i, 1)).toList();
    connected = (_, _) -> false;
    run(2_000);
    connected = (from, to) -> from == 0 && to == 1;
    run(1_000);
    assertThat(sentBytes - relayedBytes).isBetween(24L * 10_000, 25L * 10_000);
    assertThat(toldKeys).hasSize(10_000);

    connected = (from, to) -> from + to == 1;
    claim(1, "v7", 9);
    run(2_000);
    assertThat(seats).filteredOn(Seat::isOutlasted).containsExactly(seats.get(7));
  }

  private void note(byte[] message) {
    sentBytes += message.length;
    ClaimList list = ClaimList.decode(message);
    if (list == null) {
      relayed.add(RelayedClaims.idOf(message));
      relayedBytes += message.length;
    } else {
      list.claims().forEach(claim -> toldKeys.add(claim.key()));
    }
  }

  private void assertOnlyTheOlderEnds(int far) {
    Seat older = claim(0, "ann", 1);
    Seat bystander = claim(0, "bob", 1);
    run(3_000);
    Seat newer = claim(far, "ann", 9);
    run(ALL_TURNS_MS + 6_000);

    assertThat(older.isOutlasted()).isTrue();
    assertThat(older.supersededBy()).isEqualTo(9);
    assertThat(List.of(newer, bystander)).allMatch(seat -> seat.supersededBy() < 0);
  }

  private Seat claim(int site, String viewer, long counter) {
    return keepers.get(site).claim(viewer, counter, 0, nowUs);
  }

  private void add(int site) {
    String id = String.valueOf(site);
    Peers peers =
        (node, message) -> {
          int to = node.equals("r1") ? -1 : Integer.parseInt(node);
          if (to >= 0 && connected.test(site, to)) {
            note(message);
            underWay.add(() -> exchanges.get(to).receive(id, message, nowUs));
          }
        };
    List<String> others =
        IntStream.range(1, SITES).mapToObj(i -> String.valueOf((site + i) % SITES)).toList();
    List<String> nearby =
        others.stream().filter(it -> Math.abs(Integer.parseInt(it) - site) <= 2).toList();
    SeatKeeper keeper = new SeatKeeper(id, 1, MAP, peers, 0);
    keepers.add(keeper);
    exchanges.add(new ClaimExchange(keeper, peers, () -> nearby, () -> others));
  }

  /** A message takes one tick. */
  private void run(int ms) {
    for (long untilUs = nowUs + ms * 1_000L; nowUs < untilUs; nowUs += 25_000) {
      List<Runnable> arriving = List.copyOf(underWay);
      underWay.clear();
      arriving.forEach(Runnable::run);
      keepers.forEach(keeper -> keeper.tick(nowUs));
      exchanges.forEach(exchange -> exchange.tick(nowUs));
    }
  }
}
