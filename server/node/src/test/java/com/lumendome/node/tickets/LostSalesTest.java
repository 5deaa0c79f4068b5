package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.control.MemoryLog;
import java.util.List;
import java.util.function.Function;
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

    long hours = 0;
    for (; state.revocations() > 0 && hours < 24 * 400; hours++) {
      duty.apply(state).forEach(change -> change.proposeTo(log).join().orThrow());
      new AccessChange.HourPassed(hours, hours * 3_600).proposeTo(log).join().orThrow();
    }
    assertThat(hours / 24).isEqualTo(cold ? 374 : 8);
  }
}
