package com.lumendome.player.predict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.CrowdMap;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.Surge;
import com.lumendome.media.Viewport;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.Window;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CalibratedPredictorTest {
  private final Predictor predictor = new CalibratedPredictor();
  private long nowMs;
  private double yawDeg;

  private void observe(long ms, double yaw, double pitch) {
    nowMs = ms;
    yawDeg = yaw;
    predictor.observe(ms * 1_000, ms * 1_000, new Pose(yaw, pitch));
  }

  private void moveUntil(long untilMs, double degPerS) {
    while (nowMs < untilMs) {
      observe(nowMs + 10, yawDeg + degPerS / 100, 0);
    }
  }

  private List<Window> bid() {
    return predictor.predict(nowMs * 1_000, nowMs * 1_000, 0);
  }

  /** The part of the view at a moment that the bid puts in the three columns nearest a yaw. */
  private double shareNear(double yaw, long atMs) {
    Window window = bid().stream().filter(w -> w.endMs() > atMs).findFirst().orElseThrow();
    return IntStream.range(0, Grid.TILES)
        .filter(tile -> Math.abs(Pose.wrapDeg(tile % Grid.COLUMNS * 30 - 165 - yaw)) <= 45)
        .mapToDouble(window::share)
        .sum();
  }

  private void announce(int segment, double turnDeg) {
    float[] shares = new float[Grid.TILES];
    Viewport.STANDARD.shares(Pose.FRONT, shares);
    Surge surge = new Surge(segment * 1_000_000L + 200_000, 400_000, turnDeg, 3, 250, 0, 0, 0.8);
    predictor.crowdMap(segment, new CrowdMap(shares, List.of(surge)).encode(segment));
  }

  @Test
  void followsAHeadAcrossTheSeam() {
    HeadMotion head = new HeadMotion();
    double[] yaws = {178, 179, -180, -179};
    for (int i = 0; i < yaws.length; i++) {
      head.observe(i * 10_000L, new Pose(yaws[i], 0));
      observe(i * 10L, yaws[i], 0);
    }
    assertThat(head.yawSpeed()).isCloseTo(100, within(0.01));
    assertThat(bid().getFirst().share(24)).isGreaterThan(0.05f);
    assertThat(bid().getFirst().share(35)).isGreaterThan(0.05f);
  }

  @ParameterizedTest
  @ValueSource(doubles = {90, 89, -89, -90})
  void bidsForAllTwelveTilesAtAPole(double pitch) {
    observe(0, 40, pitch);
    Window now = bid().getFirst();
    int first = pitch > 0 ? 0 : Grid.TILES - Grid.COLUMNS;
    assertThat(IntStream.range(first, first + Grid.COLUMNS))
        .allMatch(tile -> now.share(tile) > 0.01);
  }

  @Test
  void repeatedAndBackwardTimesAndAGapAreNotTakenForSpeed() {
    observe(64, 0, 0);
    observe(64, 3, 0);
    observe(55, 6, 0);
    assertThat(shareNear(0, 1_500)).isGreaterThan(0.9);
    observe(1_064, 90, 0);
    assertThat(shareNear(90, 2_500)).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"90, 900, true", "90, 50, false", "0, 900, false"})
  void bidsBesideTheViewOnlyForAHeadThatGlancesBehindABusyLink(
      double glanceDeg, long sendingMs, boolean beside) {
    for (int glance = 0; glance < 30; glance++) {
      moveUntil(nowMs + 500, glance % 2 == 0 ? 2 * glanceDeg : -2 * glanceDeg);
      moveUntil(nowMs + 2_500, 0);
    }
    predictor.sendingTime(sendingMs * 1_000);

    assertThat(shareNear(105, nowMs + 1_000)).isBetween(beside ? 0.01 : 0, beside ? 0.1 : 0.002);
    assertThat(shareNear(0, nowMs + 1_000)).isGreaterThan(0.85);
  }

  @Test
  void leadsAMovingHead() {
    moveUntil(900, 100);
    assertThat(shareNear(yawDeg + 30, 1_500)).isGreaterThan(shareNear(yawDeg - 30, 1_500) + 0.3);
  }

  @Test
  void leavesATileThatComesIntoViewLateForALaterBid() {
    moveUntil(1_000, 150);
    double soonShare = bid().getFirst().totalShare();
    assertThat(
            bid().stream().filter(w -> w.endMs() == 2_000).findFirst().orElseThrow().totalShare())
        .isLessThan(0.99f * (float) soonShare);
  }

  @Test
  void defersLessWhenALaterBidWouldTakeLonger() {
    moveUntil(1_000, 150);
    double near = shareNear(yawDeg + 120, 1_400);
    predictor.roundTrip(200_000);
    assertThat(shareNear(yawDeg + 120, 1_400)).isGreaterThan(near + 0.02);
  }

  @Test
  void bidsAgainWhenASlowTurnStarts() {
    moveUntil(500, 0);
    bid();
    moveUntil(900, 2);
    assertThat(predictor.stale(400_000)).isFalse();
    moveUntil(960, 30);
    assertThat(predictor.stale(460_000)).isTrue();
  }

  @Test
  void bidsAgainWhenAFastTurnStartsAndWhenItEnds() {
    moveUntil(500, 0);
    bid();
    moveUntil(600, 0);
    assertThat(predictor.stale(100_000)).isFalse();
    moveUntil(640, 300);
    assertThat(predictor.stale(140_000)).isTrue();
    moveUntil(800, 300);
    bid();
    moveUntil(840, 0);
    assertThat(predictor.stale(40_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"60, 600", "120, 800", "-170, 1200"})
  void knowsWhereATurnEndsOnceItHasPassedItsTopSpeed(double turnDeg, int turnMs) {
    for (int ms = 0; ms <= 0.6 * turnMs; ms += 30) {
      double done = (double) ms / turnMs;
      observe(ms, turnDeg * (done - Math.sin(2 * Math.PI * done) / (2 * Math.PI)), 0);
    }
    double[] middle = middle(2_500);
    assertThat(Pose.wrapDeg(middle[0] - turnDeg)).isCloseTo(0, within(15.0));
  }

  @Test
  void takesASurgesPitchFromWhereTheCrowdLooksAfterIt() {
    announce(2, 120);
    float[] shares = new float[Grid.TILES];
    Viewport.STANDARD.addShares(120, 40, 0.7f, shares);
    Viewport.STANDARD.addShares(0, 0, 0.3f, shares);
    moveUntil(1_500, 0);
    assertThat(middle(3_500)[1]).isCloseTo(0, within(2.0));
    predictor.crowdMap(3, new CrowdMap(shares, List.of()).encode(3));
    assertThat(middle(3_500)[1]).isCloseTo(40, within(6.0));
  }

  /** The yaw and pitch of the middle of what is bid for a moment. */
  private double[] middle(long atMs) {
    Window window = bid().stream().filter(w -> w.endMs() > atMs).findFirst().orElseThrow();
    double right = 0;
    double ahead = 0;
    double up = 0;
    for (int tile = 0; tile < Grid.TILES; tile++) {
      double yaw = Math.toRadians(tile % Grid.COLUMNS * 30 - 165);
      int row = tile / Grid.COLUMNS;
      double pitch = Math.toRadians(75 - row * 30);
      right += window.share(tile) * Math.cos(pitch) * Math.sin(yaw);
      ahead += window.share(tile) * Math.cos(pitch) * Math.cos(yaw);
      up += window.share(tile) * Math.sin(pitch);
    }
    return new double[] {
      Math.toDegrees(Math.atan2(right, ahead)),
      Math.toDegrees(Math.atan2(up, Math.hypot(right, ahead)))
    };
  }

  @Test
  void appliesASurgeToThisViewersOwnPoseUntilItHasTurned() {
    observe(0, -60, 0);
    announce(2, 150);
    moveUntil(1_500, 0);
    assertThat(shareNear(90, 2_100)).isLessThan(0.05);
    assertThat(shareNear(90, 3_500)).isGreaterThan(0.8);

    moveUntil(2_200, 0);
    moveUntil(2_800, 250);
    moveUntil(2_850, 0);
    announce(2, 150);
    assertThat(shareNear(90, 3_500)).isGreaterThan(0.9);
  }

  @Test
  void givesUpOnASurgeThatPassesWithoutTheViewer() {
    announce(2, 150);
    moveUntil(2_700, 0);
    assertThat(shareNear(0, 3_500)).isGreaterThan(0.9);
  }

  @Test
  void stopsTrustingAMapThatPointsTheWrongWayUntilItIsRightAgain() {
    followSurge(2, 150, -250);
    announce(6, 150);
    moveUntil(5_500, 0);
    assertThat(shareNear(yawDeg + 150, 7_500)).isLessThan(0.05);

    for (int segment = 6; segment <= 14; segment += 4) {
      followSurge(segment, 150, 250);
    }
    announce(18, 150);
    moveUntil(17_500, 0);
    assertThat(shareNear(yawDeg + 150, 19_500)).isGreaterThan(0.9);
  }

  private void followSurge(int segment, double announcedDeg, double degPerS) {
    announce(segment, announcedDeg);
    moveUntil(segment * 1_000L + 300, 0);
    moveUntil(segment * 1_000L + 900, degPerS);
    moveUntil(segment * 1_000L + 2_000, 0);
  }

  @Test
  void aSurgeThatASeekSkipsCostsNoTrust() {
    for (int segment = 2; segment <= 42; segment += 10) {
      announce(segment, 150);
      predictor.observe(segment, (segment - 1) * 1_000_000L, Pose.FRONT);
      predictor.observe(segment, (segment + 5) * 1_000_000L, Pose.FRONT);
    }
    observe(49_500, 0, 0);
    announce(50, 150);
    assertThat(shareNear(150, 51_500)).isGreaterThan(0.8);
  }

  @Property(tries = 200)
  void anyMotionAndAnyMapGiveAWellFormedBid(@ForAll short[] steps, @ForAll byte[] map) {
    predictor.crowdMap(1, map);
    announce(1, -120);
    for (short step : steps) {
      observe(nowMs + Math.floorMod(step, 50), yawDeg + step / 1_000.0, step % 91);
      List<Window> windows = bid();
      assertThat(windows).hasSizeBetween(3, Bid.MAX_WINDOWS);
      assertThat(windows.getFirst().startMs()).isEqualTo(nowMs);
      assertThat(windows.getFirst().totalShare()).isCloseTo(1, within(0.04f));
      assertThat(windows).allMatch(window -> window.totalShare() < 1.04);
    }
  }
}
