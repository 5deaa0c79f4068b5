package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The browser player's reports, to a site that the test plays. */
class BrowserReportsIT {
  @Test
  void aSiteThatKeepsThePlayerWaitingGetsAReportWhenItAsksUnlessItIsRested(@TempDir Path folder)
      throws IOException {
    String script =
        """
        const { Reporter } = await import('./experience.js');
        const playhead = { playedMs: 0, stalls: 0, startedLate: true, stalledMs: 1400, state: 'loading' };
        const player = { playhead, buffer: { levels: () => undefined }, failover: { moves: -1 }, trace: { viewing: new Uint8Array(8) } };
        const reporter = new Reporter(player, 0);
        const sentAtMs = [];
        for (const nowMs of [2000, 2100, 4000, 6000]) {
          const rested = nowMs === 6000;
          reporter.take({ asks: !rested, send: () => sentAtMs.push(nowMs) }, { type: 'report-taken', number: 0 });
          reporter.tick({ yaw: 0, pitch: 0 }, nowMs);
        }
        return sentAtMs;
        """;
    try (IdleViewerPage page = new IdleViewerPage(folder)) {
      assertThat(page.run(script)).isEqualTo(List.of(2_000L, 4_000L));
    }
  }
}
