package com.lumendome.state.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.Json;
import com.lumendome.keys.Ticket;
import com.lumendome.media.BadInputException;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange.HourPassed;
import com.lumendome.state.access.AccessChange.OldRevocations;
import com.lumendome.state.access.AccessChange.RegistrarMerged;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.AccessChange.SiteDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept and what is dropped, in virtual time. */
class AccessStateTest {
  private static final long START_S = 1_800_000_000;
  private static final long HOUR_S = 3_600;
  private static final Duration A_YEAR_AHEAD = Duration.ofDays(366 + 7);

  private AccessState state = new AccessState(new MemoryLog());
  private long index;
  private long nowS = START_S;

  @Test
  void aRevocationIsKeptUntilThePassesOfTheTicketsBeforeItHaveEnded() {
    passHours(24 * 9, 0);
    sell(Duration.ofHours(1), 0);
    revoke("ann");
    sell(A_YEAR_AHEAD, 0);
    passHours(1, 0);
    revoke("bob");
    passHours(A_YEAR_AHEAD.plus(Ticket.VIEWING).toHours() - 1, 0);
    assertThat(state.revocations()).isEqualTo(2);

    passHours(3, 0);
    assertThat(state.revocations()).isZero();

    sell(Duration.ofHours(1), 0);
    revoke("cy");
    passHours(37, 0);
    assertThat(state.revocations()).isOne();
    passHours(3, 0);
    assertThat(state.revocations()).isZero();
  }

  @Test
  void aClockThatJumpsTenYearsAheadEndsNoAdvanceTicket() {
    long serial = sell(A_YEAR_AHEAD, 0);
    revoke("ann");

    passHours(A_YEAR_AHEAD.toHours(), Duration.ofDays(3_650).toSeconds());

    assertThat(state.horizon().floor()).isLessThan(serial);
  }

  @Test
  void norDoesOneThatWasAheadAtTheSaleAndHasBeenSetRight() {
    long serial = sell(Duration.ofDays(30), Duration.ofDays(30).toSeconds());
    revoke("ann");

    passHours(24 * 61, 0);

    assertThat(state.horizon().floor()).isLessThan(serial);
  }

  @Test
  void aRebuiltLogEndsNoAdvanceTicketWhoseSaleItHasLost() {
    long serial = AccessState.serialAt(index + 5);
    index = 1L << 40;
    revoke("ann");

    passHours(A_YEAR_AHEAD.plus(Ticket.VIEWING).toHours(), 0);

    assertThat(state.horizon().floor()).isLessThan(serial);
  }

  @Test
  void anHourThatTwoOriginsMeasuredCountsOnce() {
    commit(new HourPassed(0, nowS));
    commit(new HourPassed(0, nowS));

    assertThat(state.horizon().hour()).isOne();
  }

  /** Whatever the clocks say, a revoked ticket stays dead, and another lives out its true time. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void randomSalesRevocationsClocksAndSnapshots(long seed) throws IOException {
    record Sold(String viewer, long serial, long endS) {}
    Random random = new Random(seed);
    List<Sold> sales = new ArrayList<>();
    Map<String, Long> revoked = new HashMap<>();
    for (int step = 0; step < 1_500; step++) {
      String viewer = "v" + random.nextInt(200);
      long clockErrorS = random.nextInt(4) == 0 ? random.nextLong(-1_000, 100_000) * HOUR_S : 0;
      switch (random.nextInt(5)) {
        case 0 -> {
          Duration life = Duration.ofSeconds(random.nextLong(2, 200 * HOUR_S));
          long endS = nowS + life.plus(Ticket.VIEWING).toSeconds();
          sales.add(new Sold(viewer, sell(life, Math.min(0, clockErrorS)), endS));
        }
        case 1 -> revoked.put(viewer, revoke(viewer));
        case 2 -> state = copyOf(state);
        default -> passHours(random.nextInt(5), clockErrorS);
      }
      long floor = state.horizon().floor();
      for (Sold sold : sales) {
        boolean plays = sold.serial >= Math.max(floor, serialOf(sold.viewer));
        boolean isRevoked = sold.serial < revoked.getOrDefault(sold.viewer, 0L);
        if (isRevoked || nowS < sold.endS) {
          assertThat(plays).as("%s at step %d", sold, step).isEqualTo(!isRevoked);
        }
      }
    }
    assertThat(state.revocations()).isPositive().isLessThan(revoked.size() / 2);
  }

  @Test
  void aSnapshotHoldsEverything() throws IOException {
    sell(Duration.ofHours(1), 0);
    long serial = revoke("ann");
    passHours(2, 0);
    commit(new SiteDisk("s1", true));
    commit(new RegistrarMerged("registrar1"));
    commit(new OldRevocations(Map.of(RevocationKey.of("bob"), 5L), Map.of("run", 4L)));

    AccessState before = state;
    state = copyOf(state);

    assertThat(state).usingRecursiveComparison().ignoringFields("revocations").isEqualTo(before);
    assertThat(List.of(serialOf("ann"), serialOf("bob"), serialOf("cy")))
        .containsExactly(serial, 5L, 0L);
  }

  @Test
  void theLastRevocationThatFitsWorksAndTheNextIsRefusedUnlessItRepeatsOne() {
    for (int first = 1; first < AccessState.MAX_REVOCATIONS; first += 100_000) {
      int end = Math.min(first + 100_000, AccessState.MAX_REVOCATIONS);
      Map<String, Long> serials = new HashMap<>();
      IntStream.range(first, end).forEach(n -> serials.put("key" + n, 1L));
      commit(new OldRevocations(serials, Map.of()));
    }

    assertThat(revoke("ann")).isEqualTo(serialOf("ann"));
    assertThatThrownBy(() -> revoke("bob"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("at most 1500000");
    assertThat(revoke("ann")).isEqualTo(serialOf("ann"));
    assertThat(state.revocations()).isEqualTo(AccessState.MAX_REVOCATIONS);
  }

  /** Returns the ticket's serial. */
  private long sell(Duration toExpiry, long clockErrorS) {
    KeyUse use = new KeyUse("", nowS + clockErrorS + toExpiry.toSeconds());
    commit(new Sales(Map.of("key", use), TicketHorizon.hoursFor(toExpiry)));
    return AccessState.serialAt(index);
  }

  private long revoke(String viewer) {
    commit(new Revocation(List.of(RevocationKey.of(viewer))));
    return AccessState.serialAt(index);
  }

  private long serialOf(String viewer) {
    return state.revocationSerial(List.of(RevocationTable.digest(RevocationKey.of(viewer))));
  }

  private void passHours(long hours, long clockErrorS) {
    for (long i = 0; i < hours; i++) {
      nowS += HOUR_S;
      commit(new HourPassed(state.horizon().hour(), nowS + clockErrorS));
    }
  }

  private void commit(AccessChange change) {
    state.apply(++index, Json.write(change));
  }

  private static AccessState copyOf(AccessState state) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    state.save(new DataOutputStream(bytes));
    AccessState copy = new AccessState(new MemoryLog());
    copy.load(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    return copy;
  }
}
