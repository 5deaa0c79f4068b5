package com.lumendome.edge.site.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.link.PathQueues.Baseline;
import com.lumendome.edge.site.link.PathQueues.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class PathQueuesTest {
  private static final long LONG_US = 50_000;

  private final PathQueues queues = new PathQueues();
  private final List<Path> paths = new ArrayList<>();

  /** Keeps its least round trip as TCP does. */
  private static final class Path {
    final Baseline baseline = new Baseline();
    final int distanceMs;
    int leastMs = Integer.MAX_VALUE;

    Path(int distanceMs) {
      this.distanceMs = distanceMs;
    }

    Reading behind(int queueMs) {
      int roundTripMs = distanceMs + queueMs;
      leastMs = Math.min(leastMs, roundTripMs);
      return new Reading(
          baseline,
          new TcpState(0, 0, 0, roundTripMs * 1_000L, leastMs * 1_000L, false, 1e6, 15_000, 1e5));
    }
  }

  @Test
  void thoseWhoJoinBehindAStandingQueueShowItEvenOnceTheFirstHaveLeft() {
    join(4, 20);
    assertThat(queuedAfterASecond(_ -> 0)).isZero();
    assertThat(queuedAfterASecond(_ -> 80)).isEqualTo(4);

    join(20, 40);
    assertThat(queuedAfterASecond(_ -> 80)).isEqualTo(24);
    paths.subList(0, 4).clear();
    join(20, 60);
    assertThat(queuedAfterASecond(_ -> 80)).isEqualTo(40);

    assertThat(queuedAfterASecond(_ -> 0)).as("once it has drained").isZero();
  }

  @Test
  void farNewcomersAreNotTakenToHaveTheQueuesThatThreeInFourHaveOfTheirOwn() {
    join(8, 20);
    queued(_ -> 0);
    queued(path -> path < 6 ? 300 : 0);
    join(20, 150);

    assertThat(queuedAfterASecond(path -> path < 6 ? 300 : 0)).isEqualTo(6);
  }

  @Test
  void newcomersAsNearAsAnybodyHaveNoQueueWhateverTheOthersHave() {
    join(8, 20);
    queued(_ -> 0);
    queued(_ -> 300);
    join(20, 20);

    assertThat(queuedAfterASecond(path -> path < 8 ? 300 : 0)).isEqualTo(8);
  }

  @Test
  void theUsualWaveringDoesNotAddUpFromOneAudienceToTheNext() {
    join(8, 1);
    queued(_ -> 0);
    for (int audience = 0; audience < 10; audience++) {
      queued(_ -> 19);
      join(8, 150);
      queued(path -> path < 8 ? 19 : 0);
      paths.subList(0, 8).clear();
    }

    assertThat(queuedAfterASecond(_ -> 19)).isZero();
  }

  @Test
  void aQueueThatHasOnlyJustGrownIsNotInANewcomersLeastRoundTrip() {
    join(8, 20);
    queued(_ -> 0);
    join(20, 150);

    assertThat(queuedAfterASecond(path -> path < 8 ? 300 : 0)).isEqualTo(8);
  }

  @Test
  void aQueueThatHasNotStoodForASecondCountsOnlyWhereItIsSeen() {
    join(8, 20);
    queued(_ -> 0);
    queued(_ -> 80);
    join(20, 20);
    queued(_ -> 80);
    queued(_ -> 80);

    assertThat(queued(_ -> 80)).isEqualTo(8);
    assertThat(queued(_ -> 80)).isEqualTo(28);
  }

  @Test
  void aRecountForgetsWhatWasInferredAndIsNoRound() {
    join(8, 20);
    queued(_ -> 0);
    queued(_ -> 80);
    join(1, 20);
    queued(_ -> 80);
    assertThat(PathQueues.recountAlone(LONG_US, readings(_ -> 80))).isEqualTo(8);
    join(20, 20);
    queued(_ -> 80);

    assertThat(queued(_ -> 80)).as("in the fourth round").isEqualTo(8);
    assertThat(queued(_ -> 80)).as("all but the one that forgot").isEqualTo(28);
  }

  private void join(int viewers, int distanceMs) {
    for (int i = 0; i < viewers; i++) {
      paths.add(new Path(distanceMs));
    }
  }

  private int queuedAfterASecond(IntUnaryOperator queueMs) {
    for (int round = 1; round < 5; round++) {
      queued(queueMs);
    }
    return queued(queueMs);
  }

  /** Plays a round, given each path's queue in milliseconds by its place in the list. */
  private int queued(IntUnaryOperator queueMs) {
    return queues.countOver(LONG_US, readings(queueMs));
  }

  private List<Reading> readings(IntUnaryOperator queueMs) {
    List<Reading> readings = new ArrayList<>();
    for (int i = 0; i < paths.size(); i++) {
      readings.add(paths.get(i).behind(queueMs.applyAsInt(i)));
    }
    return readings;
  }
}
