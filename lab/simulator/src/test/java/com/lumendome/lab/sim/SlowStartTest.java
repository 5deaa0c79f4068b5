package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.lines;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The start of play on the slowest links, against the arithmetic in docs/reference/promises.md. */
class SlowStartTest {
  /** One segment's base layer and head, with WebSocket, TLS and TCP/IP around them. */
  private static final double BASE_MEGABITS = 1.263;

  /** The wait for the site's next tick, the first burst's way out, and the messages between. */
  private static final double SLACK_S = 0.04;

  private static final int VIEWERS = 20;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"1.6, 0.02", "1.6, 0.2", "1.6, 0.3", "1.85, 0.2", "2.5, 0.3", "5, 0.2"})
  void theFirstTwoBaseLayersTakeWhatTheLinkNeeds(double mbps, double rttS) throws IOException {
    joining(mbps, rttS, 0.99).simulation().check(folder);

    for (int i = 0; i < VIEWERS; i++) {
      double leastS = 3 * rttS + 2 * BASE_MEGABITS / mbps;
      assertThat(lines(folder, "v" + i, "base").get(1).atS() - joinS(i))
          .isBetween(leastS, leastS + SLACK_S);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1.6,  0.2,   0.78,  0",
    "1.6,  0.2,   0.83,  20",
    "1.6,  0.125, 0.999, 0",
    "1.6,  0.145, 0.999, 20",
    "1.86, 0.2,   0.999, 0",
    "1.79, 0.2,   0.999, 20"
  })
  void aDeadlineIsMissedOnlyWhereTheBytesCannotArrive(
      double mbps, double rttS, double intoSegmentS, long late) throws IOException {
    Simulation.Checked result = joining(mbps, rttS, intoSegmentS).simulation().check(folder);

    assertThat(result.verdict().promises().get("base_deadline").violations()).isEqualTo(late);
  }

  /** The bytes can arrive 11 ms before they are due. */
  @Test
  @KnownBug(journal = "slow-link-starts-late", failsWith = "late base layers")
  void aStartThatTheLinkJustAllowsIsInTime() throws IOException {
    Simulation.Checked result = joining(1.6, 0.2, 0.81).simulation().check(folder);

    assertThat(result.verdict().promises().get("base_deadline").violations())
        .as("late base layers")
        .isZero();
  }

  /** Viewers that join at every phase of the site's tick, once its cache has the show. */
  private static Story joining(double mbps, double rttS, double intoSegmentS) {
    Story story = new Story(8).history(6).admitting(2_000).viewer("early", "A", 0);
    story.roundTrip(rttS).startingAt(intoSegmentS);
    for (int i = 0; i < VIEWERS; i++) {
      story.viewer("v" + i, "A", joinS(i), mbps);
    }
    return story;
  }

  private static double joinS(int viewer) {
    return 1 + viewer * 0.0063;
  }
}
