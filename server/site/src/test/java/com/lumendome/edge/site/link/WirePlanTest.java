package com.lumendome.edge.site.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WirePlanTest {
  /** The plan fills 99,000 bytes a millisecond. */
  private final WirePlan plan = new WirePlan(100e6);

  @Test
  void burstsThatLeaveAtOnceFollowEachOtherAtTheLinksRate() {
    assertThat(IntStream.range(0, 3).mapToLong(_ -> place(1_000_000, null)))
        .containsExactly(0L, 10_000L, 21_000L);
    assertThat(plan.backlogUs(5_000)).isEqualTo(16_000);
  }

  @Test
  void pacedBurstsShareTheWireUntilTheirPacesFillIt() {
    TcpState tcp = new TcpState(0, 0, 0, 40_000, 40_000, false, 25e6, 1_000_000, 0);

    assertThat(IntStream.range(0, 5).mapToLong(_ -> place(250_000, tcp)))
        .containsExactly(0L, 0L, 0L, 0L, 10_000L);
  }

  @ParameterizedTest
  @CsvSource({"520000, true", "500000, false"})
  void burstsOfOverHalfAWindowTakeMoreOfTheWire(long windowBytes, boolean fiveFit) {
    TcpState tcp = new TcpState(0, 0, 0, 40_000, 40_000, false, 20e6, windowBytes, 0);
    IntStream.range(0, 4).forEach(_ -> place(250_000, tcp));

    assertThat(place(250_000, tcp) == 0).isEqualTo(fiveFit);
  }

  @Test
  void anIdleLinkSavesNothingUp() {
    place(1_000, null);

    assertThat(plan.place(1_000_000, null, 100_000)).isEqualTo(100_000);
    assertThat(plan.place(1_000, null, 100_000)).isEqualTo(110_000);
  }

  private long place(int bytes, @Nullable TcpState tcp) {
    return plan.place(bytes, tcp, 0);
  }
}
