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
    RecalledClocks clocks = new RecalledClocks();
    clocks.restore(Map.of("origin1", HOUR_MS), Map.of(), 0);

    assertThat(clocks.timesMs(STOP, 0)).isEqualTo(Map.of("origin1", ORIGINS_STOP_MS));
  }

  private static RecalledClocks heardAtTheStop() {
    RecalledClocks clocks = new RecalledClocks();
    clocks.note("origin1", ORIGINS_STOP_MS, STOP, 0);
    return clocks;
  }

  /** The new process's monotonic clock begins at 0. */
  private static RecalledClocks restarted(RecalledClocks before, long nowMs) {
    RecalledClocks after = new RecalledClocks();
    after.restore(before.offsetsMs(), before.passedMs(nowMs), 0);
    return after;
  }
}
