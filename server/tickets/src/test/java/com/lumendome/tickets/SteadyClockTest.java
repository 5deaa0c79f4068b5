package com.lumendome.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SteadyClockTest {
  private static final long HOUR_MS = 3_600_000;

  private final SteadyClock clock = new SteadyClock();

  @Test
  void itIsNotSetByFewerThanTwoRegistrars() {
    clock.follow(List.of(7L), 7, () -> false);
    assertThat(clock.leadMs()).isEmpty();
  }

  @Test
  void oneWrongClockAtTheStartIsOutvoted() {
    assertThat(SteadyClock.middle(List.of(3L, 5L), HOUR_MS)).hasValue(5);
    assertThat(SteadyClock.middle(List.of(-HOUR_MS, 5L), 3)).hasValue(3);
    // A registrar and the origin on one machine count once.
    assertThat(SteadyClock.middle(List.of(HOUR_MS, 3L, 5L), HOUR_MS)).hasValue(5);
  }

  /** However far apart the three were before. */
  @ParameterizedTest
  @ValueSource(longs = {0, 40, 400, 600_000})
  void noOneMachinesSlipMovesIt(long apartMs) {
    List<Long> right = List.of(-apartMs, 0L, apartMs);
    clock.follow(right, 0, () -> false);
    for (int machine = 0; machine < 3; machine++) {
      for (long slipMs : List.of(-HOUR_MS, -8_000L, 8_000L, HOUR_MS)) {
        List<Long> slipped = new ArrayList<>(right);
        slipped.set(machine, slipMs);
        clock.follow(slipped, slipMs, () -> true);
        assertThat(clock.leadMs()).hasValue(0);
      }
    }
  }

  @Test
  void norDoesThatOfOneWhichHasTheOriginTooWhileARegistrarIsSilent() {
    clock.follow(List.of(0L, 0L), 0, () -> false);
    clock.follow(List.of(HOUR_MS, 0L), HOUR_MS, () -> false);
    assertThat(clock.leadMs()).hasValue(0);
  }

  @Test
  void twoRegistrarsCorrectItOnceNoShowingPlays() {
    clock.follow(List.of(0L, 0L, 0L), 0, () -> false);
    List<Long> corrected = List.of(HOUR_MS, 0L, HOUR_MS + SteadyClock.AGREE_MS);
    clock.follow(corrected, 0, () -> true);
    assertThat(clock.leadMs()).hasValue(0);
    clock.follow(corrected, 0, () -> false);
    assertThat(clock.leadMs()).hasValue(HOUR_MS);
  }

  @Test
  void driftIsCorrectedAmidAShowingAndNoiseIsNot() {
    clock.follow(List.of(0L, 0L, 0L), 0, () -> true);
    clock.follow(List.of(50L, 50L, 50L), 0, () -> true);
    assertThat(clock.leadMs()).hasValue(0);
    clock.follow(List.of(51L, 51L, 51L), 0, () -> true);
    assertThat(clock.leadMs()).hasValue(51);
  }

  @Test
  void aRestartedOriginGoesOnWithItsFormerTime() {
    clock.resume(8_000);
    clock.follow(List.of(0L, 0L, 0L), 0, () -> true);
    assertThat(clock.leadMs()).hasValue(8_000);
  }
}
