package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecalledClocksTest {
  private static final long HOUR_MS = 3_600_000;

  /** The origin's clock is an hour ahead of this machine's. */
  private static final Instant STOP = Instant.ofEpochMilli(1_000 * HOUR_MS);

  private static final long ORIGINS_STOP_MS = STOP.toEpochMilli() + HOUR_MS;

  @Test
  void aClockThatIsBehindTheStopTellsNothing() {
    RecalledClocks clocks = restarted(heardAtTheStop(), 0);

    assertThat(clocks.timesMs(STOP.minusMillis(2_000), 0))
        .isEqualTo(Map.of("origin1", ORIGINS_STOP_MS - 2_000));
    assertThat(clocks.timesMs(STOP.minusMillis(2_001), 0)).isEmpty();
  }

  @Test
  void norOnceItHasRunPastTheStopOrRestartedAgainUntilItIsSetRight() {
    RecalledClocks clocks = restarted(heardAtTheStop(), 0);
    Instant stillBehind = STOP.plusMillis(HOUR_MS);

    assertThat(clocks.timesMs(stillBehind, 2 * HOUR_MS)).isEmpty();
    RecalledClocks again = restarted(clocks, 2 * HOUR_MS);
    assertThat(again.timesMs(stillBehind, 0)).isEmpty();
    assertThat(again.timesMs(stillBehind.plusMillis(HOUR_MS), 0))
        .isEqualTo(Map.of("origin1", ORIGINS_STOP_MS + 2 * HOUR_MS));
  }

  @Test
  void norOneThatLostTimeInAStopThatTheMachineMeasured() {
    RecalledClocks clocks = restartedOn("boot", heardAtTheStop(), 0, HOUR_MS);
    RecalledClocks again = restartedOn("boot", clocks, HOUR_MS, 2 * HOUR_MS);
    Instant now = STOP.plusMillis(2 * HOUR_MS);

    assertThat(again.timesMs(now.minusMillis(2_000), 2 * HOUR_MS))
        .isEqualTo(Map.of("origin1", ORIGINS_STOP_MS + 2 * HOUR_MS - 2_000));
    assertThat(again.timesMs(now.minusMillis(2_001), 2 * HOUR_MS)).isEmpty();
  }

  @Test
  void theUptimeOfAnotherBootCountsForNothing() {
    RecalledClocks clocks = restartedOn("another", heardAtTheStop(), 0, HOUR_MS);

    assertThat(clocks.timesMs(STOP, HOUR_MS)).isEqualTo(Map.of("origin1", ORIGINS_STOP_MS));
  }

  /** The earlier process counted an hour's suspend, which the next one's clock leaves out. */
  @Test
  void anUptimeThatHasGoneBackTakesNothingFromTheTimeThatHasPassed() {
    RecalledClocks clocks = restartedOn("boot", heardAtTheStop(), HOUR_MS, 0);

    assertThat(clocks.passedMs(0)).isEqualTo(Map.of("origin1", ORIGINS_STOP_MS + HOUR_MS));
  }

  @Test
  void anOriginWhoseClockIsSetBackIsFollowed() {
    RecalledClocks clocks = heardAtTheStop();
    clocks.note("origin1", STOP.toEpochMilli(), STOP, 0);

    assertThat(restarted(clocks, 0).timesMs(STOP, 0))
        .isEqualTo(Map.of("origin1", STOP.toEpochMilli()));
  }

  @Test
  void whatIsSavedChangesOnceAMinute() {
    RecalledClocks clocks = heardAtTheStop();

    assertThat(clocks.passedMs(59_999)).isEqualTo(Map.of("origin1", ORIGINS_STOP_MS));
    assertThat(clocks.passedMs(60_000)).isEqualTo(Map.of("origin1", ORIGINS_STOP_MS + 60_000));
  }

  @Test
  void anEarlierVersionsFileIsTakenAtItsWord() {
    RecalledClocks clocks = new RecalledClocks("boot");
    clocks.restore(Map.of("origin1", HOUR_MS), Map.of(), 0);

    assertThat(clocks.timesMs(STOP, 0)).isEqualTo(Map.of("origin1", ORIGINS_STOP_MS));
  }

  private static RecalledClocks heardAtTheStop() {
    RecalledClocks clocks = new RecalledClocks("boot");
    clocks.note("origin1", ORIGINS_STOP_MS, STOP, 0);
    return clocks;
  }

  /** After a reboot, so the monotonic clock begins at 0. */
  private static RecalledClocks restarted(RecalledClocks before, long nowMs) {
    return restartedOn(before.floors().boot() + "+", before, nowMs, 0);
  }

  private static RecalledClocks restartedOn(
      String boot, RecalledClocks before, long stopMs, long startMs) {
    RecalledClocks after = new RecalledClocks(boot);
    after.restore(before.offsetsMs(), before.passedMs(stopMs), startMs);
    after.carryOver(before.floors());
    return after;
  }
}
