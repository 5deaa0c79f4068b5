package com.lumendome.edge.site.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Bitrates;
import com.lumendome.protocol.LinkReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewerPathTest {
  private static final long ROUND_TRIP_US = 40_000;

  private ViewerPath path = new ViewerPath(Bitrates.FULL_SIZE, new TickLength(10), 0);
  private long nowUs;
  private long pendingBytes;
  private long resentBytes;
  private long roundTripUs = ROUND_TRIP_US;
  private double pace = 20e6;
  private long windowBytes = 800_000;
  private double deliveryRate = 10e6;

  @BeforeEach
  void reportTenMegabytesASecond() {
    path.report(new LinkReport(10_000_000, 40, 0), 0);
    tick();
  }

  @Test
  void aCleanPathKeepsThePlayersRateAndNeedsNoMargin() {
    for (int i = 0; i < 100; i++) {
      send(100_000);
      tick();
      pendingBytes = 0;
    }

    assertThat(path.bytesPerSecond()).isEqualTo(10e6);
    assertThat(path.marginUs()).isZero();
    assertThat(path.reserveUs()).isZero();
  }

  @Test
  void aPathIsFullByWhatItHasCarriedWhateverThePlayerReports() {
    path = new ViewerPath(Bitrates.FULL_SIZE, new TickLength(10), nowUs);
    path.report(new LinkReport(250_000_000, 40, 0), nowUs);
    deliveryRate = 400_000;

    sendSteadily(2_500);
    assertThat(path.isFull()).isFalse();
    sendSteadily(8_000);
    assertThat(path.isFull()).isTrue();
    sendSteadily(2_500);
    assertThat(path.isFull()).isFalse();
  }

  private void sendSteadily(int bytesATick) {
    for (int i = 0; i < 200; i++) {
      send(bytesATick);
      pendingBytes = 0;
      tick();
    }
  }

  @Test
  void aSmallWindowOverrulesThePlayer() {
    windowBytes = 8_000;
    ticks(80);

    assertThat(path.bytesPerSecond()).isBetween(600_000.0, 610_000.0);
    assertThat(path.windowRoomBytes()).isEqualTo(8_000);
  }

  @Test
  void aLinkThatQueuesIsAsFastAsItDrains() {
    roundTripUs = 200_000;
    send(5_000_000);
    for (int i = 0; i < 80; i++) {
      pendingBytes -= 25_000;
      tick();
    }

    assertThat(path.bytesPerSecond()).isBetween(1e6, 1.01e6);
    assertThat(path.queuedUs()).isBetween(2_900_000L, 3_000_000L);
  }

  @Test
  void aLinkThatHasOnceBeenSlowBuildsUpAFullReserve() {
    windowBytes = 20_000;
    roundTripUs = 100_000;
    ticks(80);
    send(50_000);
    for (int i = 0; i < 10; i++) {
      pendingBytes -= 5_000;
      tick();
    }
    assertThat(path.reserveUs()).isLessThan(1_000_000);

    ticks(400);

    assertThat(path.reserveUs()).isEqualTo(ViewerPath.MAX_RESERVE_US);
  }

  @Test
  void aDropoutStopsMediaAtOnceAndLeavesAMarginButNoLowerRate() {
    send(10_000);
    ticks(3);
    assertThat(path.roomBytes(LinkBudget.TICK_US)).isPositive();
    ticks(2);
    assertThat(path.roomBytes(LinkBudget.TICK_US)).isZero();

    ticks(20);
    pendingBytes = 0;
    tick();

    assertThat(path.roomBytes(LinkBudget.TICK_US)).isPositive();
    assertThat(path.bytesPerSecond()).isEqualTo(10e6);
    assertThat(path.marginUs()).isEqualTo(600_000);
    assertThat(path.reserveUs()).isBetween(1_500_000L, 2_000_000L);
  }

  @Test
  void eachResentByteIsBookedOnce() {
    resentBytes = 3_000;
    assertThat(tick()).isEqualTo(3_000);
    assertThat(tick()).isZero();
  }

  @Test
  void aPeerInTheSameRoomSetsNoLimitThoughWhatIsResentToItIsBooked() {
    TcpState proxy = new TcpState(0, 0, 3_000, 3_000, 999, false, 1e5, 8_000, 0);

    assertThat(path.tick(proxy, nowUs + LinkBudget.TICK_US)).isEqualTo(3_000);
    assertThat(path.windowRoomBytes()).isEqualTo(Long.MAX_VALUE);
  }

  /** The player reports a gigabit, twice a second, and the site always has more to send. */
  @ParameterizedTest
  @ValueSource(ints = {450_000, 6_000_000})
  void behindAProxyALinkIsKeptBusyAndItsQueueShort(int linkBytesPerSecond) {
    TcpState proxy = new TcpState(0, 0, 0, 100, 100, false, 1e5, 8_000, 0);
    path = new ViewerPath(Bitrates.FULL_SIZE, new TickLength(10), nowUs);
    long sent = 0;
    long received = 0;
    for (int tick = 0; tick < 1_200; tick++) {
      nowUs += LinkBudget.TICK_US;
      received = Math.min(sent, received + linkBytesPerSecond / 40);
      if (tick % 20 == 0) {
        path.report(new LinkReport(125_000_000, 20, received), nowUs);
      }
      path.tick(proxy, nowUs);
      int burst =
          Math.clamp(
              Math.min(path.roomBytes(LinkBudget.TICK_US), path.sharpRoomBytes()), 0, 200_000);
      path.sent(burst);
      sent += burst;
      assertThat(sent - received).isLessThan((long) (1.6 * linkBytesPerSecond));
    }
    assertThat(received).isGreaterThan(28L * linkBytesPerSecond);
  }

  @Test
  void aPaceThatFallsIsProbedAgainUnlessAQueueExplainsIt() {
    assertThat(path.takeProbe(nowUs)).isFalse();
    pace /= 2;
    roundTripUs = ROUND_TRIP_US + 20_001;
    tick();
    assertThat(path.takeProbe(nowUs)).isFalse();

    roundTripUs--;
    tick();
    assertThat(path.takeProbe(nowUs)).isTrue();
    ticks(4);
    assertThat(path.takeProbe(nowUs)).isFalse();
  }

  @Test
  void anUnpacedPathIsGivenNoMoreThanARouterHolds() {
    assertThat(path.roomBytes(1_000_000)).isGreaterThan(750_000);

    pace = Double.POSITIVE_INFINITY;
    tick();

    assertThat(path.roomBytes(1_000_000)).isEqualTo(400_000);
  }

  @Test
  void anUnpacedPathIsGivenWhatTcpHasSeenItCarryWhateverThePlayerReports() {
    path = new ViewerPath(Bitrates.FULL_SIZE, new TickLength(10), nowUs);
    path.report(new LinkReport(250_000_000, 40, 0), nowUs);
    pace = Double.POSITIVE_INFINITY;
    deliveryRate = 2e6;
    tick();
    assertThat(path.bytesPerSecond()).isEqualTo(5e6);

    send(100_000);
    tick();

    // A round trip of 40 ms holds 80 kB, and a queue of 45 ms 90 kB.
    assertThat(path.roomBytes(100_000)).isEqualTo(70_000);
    pendingBytes = 0;
    tick();
    send(10_000);
    assertThat(path.roomBytes(100_000)).isEqualTo(80_000);
  }

  @Test
  void anUnpacedPathThatHasSlowedGetsAShorterQueue() {
    pace = Double.POSITIVE_INFINITY;
    roundTripUs = 200_000;
    send(5_000_000);
    for (int i = 0; i < 80; i++) {
      pendingBytes -= 25_000;
      tick();
    }
    pendingBytes = 0;
    deliveryRate = 1e6;
    ticks(80);

    assertThat(path.roomBytes(100_000)).isBetween(45_000L, 50_000L);
  }

  @Test
  void aFarPathIsPacedAfterALossOrOnASlowSite() {
    TcpState clean = new TcpState(0, 0, 0, 20_000, 20_000, false, 1e5, 8_000, 0);
    TcpState lossy = new TcpState(0, 0, 1, 20_000, 20_000, false, 1e5, 8_000, 0);
    TcpState proxy = new TcpState(0, 0, 1, 3_000, 999, false, 1e5, 8_000, 0);

    assertThat(clean.needsPacing(250e6, false)).isFalse();
    assertThat(clean.needsPacing(249e6, false)).isTrue();
    assertThat(lossy.needsPacing(250e6, true)).isTrue();
    assertThat(lossy.needsPacing(250e6, false)).isFalse();
    assertThat(proxy.needsPacing(1e6, true)).isFalse();
  }

  @Test
  void noClaimMakesOneTickHoldMoreThanAGigabitLinkCarries() {
    ViewerPath unseen = new ViewerPath(Bitrates.FULL_SIZE, new TickLength(10), 0);
    unseen.report(new LinkReport(Integer.MAX_VALUE, 1, 0), 0);

    assertThat(unseen.roomBytes(LinkBudget.TICK_US)).isEqualTo(3_125_000);
  }

  private void send(int bytes) {
    path.sent(bytes);
    pendingBytes += bytes;
  }

  private void ticks(int count) {
    for (int i = 0; i < count; i++) {
      tick();
    }
  }

  private long tick() {
    nowUs += LinkBudget.TICK_US;
    return path.tick(
        new TcpState(
            pendingBytes,
            pendingBytes,
            resentBytes,
            roundTripUs,
            ROUND_TRIP_US,
            false,
            pace,
            windowBytes,
            deliveryRate),
        nowUs);
  }
}
