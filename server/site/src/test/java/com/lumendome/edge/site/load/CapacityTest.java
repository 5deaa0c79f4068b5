package com.lumendome.edge.site.load;

import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.TickLength;
import com.lumendome.edge.site.load.Capacity.Limit;
import org.junit.jupiter.api.Test;

class CapacityTest {
  private static final double LINK = 1e6;

  private final TickLength tick = new TickLength(10);
  private final CpuGovernor cpu = new CpuGovernor(tick);
  private final Capacity capacity = new Capacity(LINK, cpu, tick);
  private double demandShare = 1;

  @Test
  void aCollectionCostsNothing() {
    play(4, 40_000);

    assertThat(capacity.bytesPerSecond()).isEqualTo(LINK);
    assertThat(cpu.shortTicks()).isZero();
  }

  @Test
  void onePauseOfAnyLengthIsNoShortageButSkippedTicksThatGoOnAre() {
    tickAfter(60_000_000);
    assertThat(capacity.limit()).isEqualTo(Limit.LINK);

    skipMostTicks();
    assertThat(capacity.limit()).isEqualTo(Limit.CPU);
    assertThat(capacity.share()).isBetween(0.15, 0.35);

    for (int tick = 0; tick < 160; tick++) {
      tickAfter(LinkBudget.TICK_US);
    }
    assertThat(capacity.limit()).isEqualTo(Limit.LINK);
  }

  @Test
  void anEmptySitesFigureDoesNotFallAndRisesOnlyAsItsPausesEnd() {
    cpu.hasViewers(false);
    skipMostTicks();
    assertThat(capacity.share()).isEqualTo(1);

    cpu.hasViewers(true);
    tickAfter(LinkBudget.TICK_US);
    assertThat(capacity.limit()).isEqualTo(Limit.CPU);

    cpu.hasViewers(false);
    skipMostTicks();
    assertThat(capacity.limit()).isEqualTo(Limit.CPU);
    play(160, 0);
    assertThat(capacity.limit()).isEqualTo(Limit.LINK);
  }

  @Test
  void aPauseAtAColdSiteIsNotTakenForWhatTheCpuCanWrite() {
    demandShare = 0.1;
    play(80, 0);
    play(12, 150_000);
    play(1, 0);

    assertThat(capacity.tickShare()).isEqualTo(1);
    assertThat(capacity.share()).isEqualTo(1);
  }

  @Test
  void theSameQueueAtAFullSiteLowersTheFigureAtOnce() {
    play(80, 0);
    play(12, 150_000);

    assertThat(capacity.share()).isLessThan(0.35);
  }

  @Test
  void aBacklogThatLastsIsWhatTheCpuCanWrite() {
    demandShare = 0.1;
    play(80, 0);
    play(80, 60_000);

    assertThat(capacity.share()).isLessThan(0.15);
    assertThat(capacity.limit()).isEqualTo(Limit.CPU);
  }

  @Test
  void theWholeLinkIsBackASecondAfterAnyShortage() {
    play(400, 1_000_000);
    play(40, 0);

    assertThat(capacity.bytesPerSecond()).isEqualTo(LINK);
    assertThat(capacity.limit()).isEqualTo(Limit.LINK);
  }

  @Test
  void slowSourcesLowerTheFigureButHoldBackNothingThatIsAtHand() {
    capacity.tick(0, POSITIVE_INFINITY, 300);

    assertThat(capacity.bytesPerSecond()).isEqualTo(300);
    assertThat(capacity.limit()).isEqualTo(Limit.SOURCES);
    assertThat(capacity.tickShare()).isEqualTo(1);
  }

  @Test
  void aWireThatIsBookedAheadIsLeftPartOfTheTick() {
    capacity.tick(25_000, POSITIVE_INFINITY, POSITIVE_INFINITY);

    assertThat(capacity.wireShare()).isEqualTo(0.5);
    assertThat(capacity.limit()).isEqualTo(Limit.LINK);
  }

  private void skipMostTicks() {
    for (int cycle = 0; cycle < 20; cycle++) {
      tickAfter(275_000);
      tickAfter(LinkBudget.TICK_US);
    }
  }

  private void tickAfter(long sinceUs) {
    cpu.tick(sinceUs, sinceUs - LinkBudget.TICK_US, capacity.sentShare(), false, 0);
  }

  private void play(int ticks, long lateUs) {
    for (int i = 0; i < ticks; i++) {
      cpu.writesBehind(lateUs);
      tickAfter(LinkBudget.TICK_US);
      capacity.tick(0, POSITIVE_INFINITY, POSITIVE_INFINITY);
      capacity.sent(
          (long) (Math.min(demandShare, capacity.tickShare()) * LINK * LinkBudget.TICK_US / 1e6));
    }
  }
}
