package com.lumendome.tickets.stories;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.history.LogPosition;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.AccessUpkeep;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostSalesTest {
  private static final long DAY_S = 86_400;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterAColdStartARevocationOutlastsTheLongestAdvance(boolean cold) {
    MemoryLog log = new MemoryLog();
    AccessState state = log.part(AccessState.KIND);
    Function<AccessState, List<AccessChange>> duty = AccessUpkeep.keepRevocations(() -> cold);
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
    KeyLedger ledger = new KeyLedger();
    assertThat(ledger.hasAccountedFor("o1", 0)).isTrue();

    ledger.account(new AccessChange.SalesMayBeLost("o1", 1, 2, 3, 0));
    assertThat(daysKept(ledger)).containsExactly(373L, 373L, 373L);
    ledger.account(new AccessChange.SalesMayBeLost("o1", 2, 2, 3, DAY_S * 100));
    assertThat(daysKept(ledger)).containsExactly(373L, 473L, 473L);
    assertThat(ledger.hasAccountedFor("o1", 2)).isTrue();
    assertThat(ledger.hasAccountedFor("o2", 2)).isFalse();
  }

  @Test
  void whatTheLastReleaseNotedOfKeysHoldsPastTheGate() {
    MemoryLog log = new MemoryLog().beginIn(Format.OF_0_6);
    Map<String, KeyUse> notes =
        Map.of(
            "lost-sales-of-2-0000000b", new KeyUse("", DAY_S * 400),
            "lost-sales-kept-by-o1", KeyUse.noting(LogPosition.GENERATION + 5),
            "dropped-1-0000000a", new KeyUse("", 1));
    new AccessChange.Sales(notes, 0).proposeTo(log).join().orThrow();
    FormatGate.pass(log).join().orThrow();

    KeyLedger ledger = log.part(AccessState.KIND).keys();
    assertThat(daysKept(ledger)).containsExactly(0L, 400L, 0L);
    assertThat(ledger.isDropped("1-0000000a")).isTrue();
    assertThat(ledger.hasAccountedFor("o1", 1)).isTrue();
    assertThat(ledger.hasAccountedFor("o1", 2)).isFalse();
  }

  /** For a key that is replaced, the one that signs, and one that waits. */
  private static List<Long> daysKept(KeyLedger ledger) {
    AccessClient.Survey survey =
        new AccessClient.Survey(
            Map.of(), ledger.unknownSales(), Optional.empty(), Map.of(), Map.of());
    return Stream.of("1-0000000a", "2-0000000b", "3-0000000c")
        .map(key -> survey.keptUntilS(key) / DAY_S)
        .toList();
  }
}
