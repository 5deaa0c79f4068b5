package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.control.MemoryLog;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostSalesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterAColdStartARevocationOutlastsTheLongestAdvance(boolean cold) {
    MemoryLog log = new MemoryLog();
    AccessState state = log.part(AccessState.KIND);
    Function<AccessState, List<AccessChange>> duty = LostSales.keepRevocations(() -> cold);
    new AccessChange.Revocation(List.of(RevocationKey.of("ann"))).proposeTo(log).join().orThrow();

    AccessChange.noting("a serial", AccessState.serialAt(7)).proposeTo(log).join().orThrow();
    long hours = 0;
    for (; state.revocations() > 0 && hours < 24 * 400; hours++) {
      duty.apply(state).forEach(change -> change.proposeTo(log).join().orThrow());
      new AccessChange.HourPassed(hours, hours * 3_600).proposeTo(log).join().orThrow();
    }
    assertThat(hours / 24).isEqualTo(cold ? 374 : 8);
  }

  @Test
  void afterAnUnsureStartTheKeysThatCouldHaveSignedSinceTheLastAreKept() {
    MemoryLog log = new MemoryLog();
    assertThat(LostSales.keysAreKept(log, "o1")).isTrue();

    assertThat(daysKeptAfterUnsureStart(log, 0)).containsExactly(373L, 373L, 373L);
    assertThat(daysKeptAfterUnsureStart(log, 100)).containsExactly(373L, 473L, 473L);
    assertThat(LostSales.keysAreKept(log, "o1")).isTrue();
    assertThat(LostSales.keysAreKept(log, "o2")).isFalse();
  }

  /** For a key that is replaced, the one that signs, and one that waits. */
  private static List<Long> daysKeptAfterUnsureStart(MemoryLog log, int day) {
    List<String> keys = List.of("1-0000000a", "2-0000000b", "3-0000000c");
    AccessState state = log.part(AccessState.KIND);
    LostSales.noteUnsureStart(() -> true, log::index)
        .apply(state)
        .forEach(change -> change.proposeTo(log).join().orThrow());
    LostSales.keepKeys(log, "o1", keys, keys.get(1), Instant.EPOCH.plus(Duration.ofDays(day)))
        .forEach(change -> change.proposeTo(log).join().orThrow());
    return keys.stream()
        .map(key -> Duration.ofSeconds(state.use(LostSales.idFor(key)).lastExpiryS()).toDays())
        .toList();
  }
}
