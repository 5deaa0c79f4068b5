package com.lumendome.player.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.protocol.SiteMessage.Standing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RivalryTest {
  @ParameterizedTest
  @CsvSource({"2790, false", "2800, true"})
  void withoutRegistrarsAPlayerGivesWayOnlyOnceItIsNoLongerNew(int cutOffMs, boolean givesWay) {
    Rivalry rivalry = new Rivalry();
    rivalry.stands(Standing.CUT_OFF, 0);
    rivalry.stands(Standing.CUT_OFF, cutOffMs * 1_000L);

    assertThat(rivalry.isEstablished()).isEqualTo(givesWay);
  }
}
