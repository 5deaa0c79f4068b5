package com.lumendome.seats;

import static com.lumendome.seats.SeatWorld.MS;
import static com.lumendome.seats.SeatWorld.THREE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.seats.SeatWorld.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MapChangeTest {
  private static final List<String> FIRST = List.of("r1", "r2", "r3");
  private static final SeatMap SIX =
      new SeatMap(List.of(FIRST, List.of("r4", "r5", "r6")), SeatMap.MAX_LEASE_US);
  private static final SeatMap SHORT = new SeatMap(List.of(FIRST), SeatMap.MIN_LEASE_US);
  private static final SeatMap OTHER_SIX =
      new SeatMap(List.of(FIRST, List.of("r4", "r7", "r8")), SeatMap.MAX_LEASE_US);

  @Test
  void aSiteWithAnotherMapGetsNoSeat() {
    SeatMap wider = new SeatMap(List.of(List.of("r1", "r2", "r3", "r4")), SeatMap.MAX_LEASE_US);
    for (SeatMap map : List.of(SIX, SHORT, wider)) {
      SeatWorld world = new SeatWorld(1);
      world.registrars(THREE);
      Node site = world.site("a", map, 1);
      Seat seat = site.claim("ann", 1, 0);
      assertThat(world.runUntilGrant(site, seat)).isEqualTo(10_000 * MS);
      assertThat(seat.unreachable(site.clockUs())).isTrue();
      assertThat(site.keeper().mapMismatches()).isPositive();
      assertThat(world.node("r1").status().mapMismatches()).isPositive();
      assertThat(world.node("r1").status().seats()).isZero();
    }
  }

  /**
   * Before the log has a list. Nodes take up the new map in any order, while each viewer is at two
   * sites.
   */
  @Property(tries = 200)
  void theOldMapIsOutOfServiceBeforeTheNewOneGrants(@ForAll long seed) {
    SeatWorld world = new SeatWorld(seed);
    List<SeatMap> maps = new ArrayList<>(List.of(THREE, SIX, SHORT, OTHER_SIX));
    Collections.shuffle(maps, world.random);
    SeatMap before = maps.get(0);
    SeatMap after = maps.get(1);
    world.registrars(before);
    Node oldSite = world.site("old", before, 1);
    Node newSite = world.site("new", after, 1);
    oldSite.keeper().vouchedBy(Voucher.FIRST_GROUP);
    newSite.keeper().vouchedBy(Voucher.FIRST_GROUP);
    List<Seat> oldSeats = claimEight(oldSite);
    List<Seat> newSeats = claimEight(newSite);
    world.run(2_000 * MS);
    assertThat(oldSeats).allMatch(oldSite::mayGrant);

    List<String> registrars =
        new ArrayList<>(after.groups().stream().flatMap(List::stream).toList());
    Collections.shuffle(registrars, world.random);
    for (String name : registrars) {
      world.registrar(name, after, 1);
      world.run(world.random.nextBoolean() ? 0 : world.random.nextLong(2_000 * MS));
    }
    world.run(2_000 * MS);

    assertThat(world.overlaps).isEmpty();
    assertThat(newSeats).allMatch(newSite::mayGrant);
  }

  private static List<Seat> claimEight(Node site) {
    return IntStream.range(0, 8).mapToObj(i -> site.claim("v" + i, 1, 0)).toList();
  }

  @Test
  void groupsShareTheViewersEvenly() {
    assertThat(IntStream.range(0, 10_000).map(i -> SIX.groupOf("v" + i)).sum())
        .isBetween(4_800, 5_200);
  }

  @Test
  void onlyTheOrderOfGroupsMatters() {
    long lease = SeatMap.MAX_LEASE_US;
    assertThat(new SeatMap(List.of(FIRST.reversed()), lease).fingerprint())
        .isEqualTo(THREE.fingerprint());
    assertThat(new SeatMap(SIX.groups().reversed(), lease).fingerprint())
        .isNotEqualTo(SIX.fingerprint());
  }

  @Test
  void unusableMapsAreRefused() {
    assertThatThrownBy(() -> new SeatMap(List.of(), SeatMap.MAX_LEASE_US))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> new SeatMap(List.of(FIRST, List.of("r2")), SeatMap.MAX_LEASE_US))
        .hasMessage("registrar r2 is listed twice");
    assertThatThrownBy(() -> new SeatMap(List.of(FIRST), SeatMap.MAX_LEASE_US + 1))
        .hasMessageContaining("200 to 1200 ms");
    assertThatThrownBy(() -> new SeatMap(List.of(FIRST), SeatMap.MIN_LEASE_US - 1))
        .hasMessageContaining("200 to 1200 ms");
  }
}
