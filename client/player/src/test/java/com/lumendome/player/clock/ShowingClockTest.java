package com.lumendome.player.clock;

import static com.lumendome.media.Grid.DECODE_US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerRig;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShowingClockTest {
  private final PlayerRig rig =
      new PlayerRig(1, List.of("home"), List.of(), Set.of(Ability.SHOWING));
  private final PlayerRig.Socket site = rig.last().welcome();

  @Test
  void anEarlyViewerWaitsWithAFullBufferAndStartsOnTheDot() {
    site.say(new ShowingStart(8_000_000)).base(0, 10);
    rig.runTo(7_990);
    assertThat(rig.frame()).isNull();
    assertThat(rig.player.untilStartUs(rig.nowUs)).isEqualTo(10_000);

    rig.player.seek(20_000_000, rig.nowUs, rig.nowUs);
    rig.runTo(9_000);
    assertThat(rig.frame().positionUs()).isEqualTo(1_000_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aLatecomerStartsWhereTheOthersAre() {
    site.say(new ShowingStart(-20_300_000));
    rig.runTo(100);
    assertThat(site.sent(ViewerMessage.Bid.class).getLast().playhead().baseFrom()).isEqualTo(22);

    site.base(22, 30);
    rig.runTo(2_000);
    assertThat(rig.frame().positionUs()).isEqualTo(22_300_000);
  }

  @Test
  void aSlowDialDoesNotPutTheViewerAheadOfTheOthers() {
    site.beating = false;
    rig.nowUs = 600_000; // Three round trips of 200 ms.
    site.say(new Beat(500_000, 0, 500_000, Standing.SEATED, false));
    site.say(new ShowingStart(800_000)).base(0, 10);

    rig.runTo(900);
    assertThat(rig.frame().positionUs()).isEqualTo(100_000);
  }

  /** As when a SYN is lost, or the connection waits in a busy site's queue. */
  @Test
  void aDialThatIsSlowOnlyOnItsWayThereLeavesTheViewerUnderATenthOfASecondAhead() {
    site.beating = false;
    rig.nowUs = 1_030_000;
    long heardUs = rig.nowUs - 5_000;
    site.say(new Beat(heardUs, 0, heardUs, Standing.SEATED, false));
    site.say(new ShowingStart(rig.nowUs + 200_000)).base(0, 10);

    rig.runTo(1_330);
    assertThat(rig.frame().positionUs() - 100_000).isEqualTo(95_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 3_000})
  void aViewerWhoStalledCatchesUp(int stallMs) {
    site.say(new ShowingStart(1_000_000)).base(0, 2);
    rig.runTo(3_000 + stallMs);
    assertThat(rig.frame()).isNull();

    site.base(2, 12);
    rig.runTo(7_000 + stallMs);
    assertThat(rig.frame().positionUs()).isBetween(rig.nowUs - 1_005_000, rig.nowUs - 1_000_000);
  }

  @Test
  void aSmallCorrectionOfTheStartCostsNoPictureAndNeverStepsBack() {
    site.say(new ShowingStart(1_000_000)).base(0, 10);
    rig.runTo(2_000);
    site.say(new ShowingStart(1_100_000));
    for (int ms = 2_010; ms <= 5_000; ms += 10) {
      long beforeUs = rig.frame().positionUs();
      rig.runTo(ms);
      assertThat(rig.frame().positionUs() - beforeUs).isBetween(9_500L, 10_000L);
    }
    assertThat(rig.frame().positionUs()).isBetween(3_900_000L, 3_905_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2_000, 8_000})
  void aViewerWhomACorrectionPutsAheadKeepsItsPictureUntilTheShowingComes(int stepMs) {
    site.say(new ShowingStart(1_000_000)).base(0, 10);
    rig.runTo(6_500);
    site.say(new ShowingStart(1_000_000 + stepMs * 1_000L));
    for (int ms = 6_510; ms < 6_500 + stepMs; ms += 10) {
      rig.runTo(ms);
      assertThat(rig.frame().positionUs()).isBetween(5_500_000L, 5_510_000L);
      assertThat(rig.player.state(rig.nowUs)).isEqualTo(PlaybackState.WAITING);
    }

    rig.runTo(7_000 + stepMs);
    assertThat(rig.frame().positionUs()).isEqualTo(6_000_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aWrongJumpIsTakenBackAsFarAsTheLastPicture() {
    site.say(new ShowingStart(1_000_000)).base(0, 10);
    rig.runTo(6_500);
    site.say(new ShowingStart(-20_000_000));
    rig.runTo(6_600);
    site.say(new ShowingStart(5_000_000));
    rig.runTo(6_700);

    site.base(5, 10);
    rig.runTo(7_000);
    assertThat(rig.frame().positionUs()).isBetween(5_500_000L, 5_511_000L);
    rig.runTo(11_000);
    assertThat(rig.frame().positionUs()).isEqualTo(6_000_000);
    assertThat(rig.player.stats().stalledUs()).isCloseTo(200_000 + DECODE_US, within(10_000L));
  }

  @Test
  void aLostPictureIsAStallThoughAWrongClockSaysThatTheShowingHasYetToStart() {
    site.say(new ShowingStart(1_000_000)).base(0, 2);
    rig.runTo(4_000);
    site.say(new ShowingStart(3_600_000_000L));
    rig.runTo(6_000);

    assertThat(rig.frame()).isNull();
    assertThat(rig.player.stats().stalledUs()).isEqualTo(3_000_000);
  }

  @Test
  void aClockThatIsBrieflyPastTheEndDoesNotEndTheShowing() {
    site.say(new ShowingStart(8_000_000)).base(0, 10);
    rig.runTo(1_000);
    site.say(new ShowingStart(-3_600_000_000L));
    rig.runTo(5_000);
    assertThat(rig.player.ended()).isFalse();

    site.say(new ShowingStart(8_000_000));
    rig.runTo(9_000);
    assertThat(rig.frame().positionUs()).isEqualTo(1_000_000);
  }

  @Test
  void aSlowDialAtASiteThatDisagreesDoesNotPutTheViewerAheadOfIt() {
    site.say(new ShowingStart(60_000_000)).base(0, 10);
    rig.runTo(100);
    site.say(new Beat(rig.nowUs, 1, rig.nowUs, Standing.SEATED, false));
    rig.player.replaceTicket("another", rig.nowUs);
    rig.nowUs += 600_000; // Three round trips of 200 ms.
    long heardUs = rig.nowUs - 100_000;
    rig.last().welcome().say(new Beat(heardUs, 0, heardUs, Standing.SEATED, false));
    rig.last().say(new ShowingStart(50_000_000));

    assertThat(rig.nowUs + rig.player.untilStartUs(rig.nowUs)).isEqualTo(50_000_000);
  }

  @Test
  void aStartThatIsToldTwiceAfterASlowDialIsNoCorrection() {
    site.say(new ShowingStart(60_000_000)).base(0, 10);
    rig.runTo(100);
    rig.player.replaceTicket("another", rig.nowUs);
    rig.nowUs += 900_000; // The site is slow, and not the way there.
    rig.last().hedging().say(new Beat(rig.nowUs, 0, rig.nowUs, Standing.WAITING, false));
    rig.last().say(new ShowingStart(60_000_000)).welcome().say(new ShowingStart(60_000_000));

    assertThat(rig.nowUs + rig.player.untilStartUs(rig.nowUs))
        .isCloseTo(60_000_000, within(1_000L));
  }

  @ParameterizedTest
  @CsvSource({"8, WAITING", "-20, WAITING", "-90000, ENDED"})
  void aKeptPlaceAtTheEndIsTheEndOnlyIfTheShowingIsOver(int startS, PlaybackState state) {
    PlayerRig back = new PlayerRig(1, List.of("home"), List.of(), Set.of(Ability.SHOWING));
    back.player.expectShowing(3_600_000_000L);
    back.player.seek(PlayerRig.SHOW.catalog.manifest().segments() * 1_000_000L, 0, 0);
    PlayerRig.Socket home = back.last().welcome();
    assertThat(back.player.ended()).as("at the welcome").isFalse();
    assertThat(back.player.state(0)).isEqualTo(PlaybackState.WAITING);

    home.say(new ShowingStart(startS * 1_000_000L));
    home.say(new Beat(0, 0, 0, Standing.SEATED, false));
    assertThat(back.player.ended()).as("until the next tick").isFalse();

    back.runTo(100);
    assertThat(back.player.state(back.nowUs)).isEqualTo(state);
    assertThat(back.player.ended()).isEqualTo(state == PlaybackState.ENDED);
  }

  @Test
  void aSlowWayIntoTheLobbyIsNoStall() {
    rig.player.expectShowing(8_000_000);
    site.say(new ReportTaken(0));
    rig.runTo(4_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
    site.say(new ShowingStart(8_000_000)).base(0, 10);
    rig.runTo(9_000);

    assertThat(rig.player.stats().stalledUs()).isZero();
    assertThat(site.sent(ViewerMessage.Report.class))
        .isNotEmpty()
        .allMatch(it -> it.total().stalls() == 0);
  }

  @Test
  void aViewerWhomNoSiteWelcomesStallsFromTheShowingsStart() {
    PlayerRig waiting = new PlayerRig(1, List.of("home"), List.of(), Set.of(Ability.SHOWING));
    waiting.player.expectShowing(3_600_000_000L);
    waiting.last().hedging().say(new Beat(0, 0, 0, Standing.WAITING, false));
    waiting.last().say(new ShowingStart(6_000_000));
    waiting.runTo(5_990);
    assertThat(waiting.player.stats().stalledUs()).isZero();

    waiting.runTo(26_000);
    assertThat(waiting.player.stats().stalledUs()).isCloseTo(20_000_000, within(10_000L));
  }

  @Test
  void aPlayerThatNoSiteAnswersCountsItsStallByTheDevicesClock() {
    PlayerRig unheard = new PlayerRig(1, List.of("home"), List.of(), Set.of(Ability.SHOWING));
    unheard.player.expectShowing(6_000_000);
    unheard.runTo(6_000);
    assertThat(unheard.player.stats().stalledUs()).isZero();

    unheard.runTo(26_000);
    assertThat(unheard.player.stats().stalledUs()).isEqualTo(20_000_000);
  }

  @Test
  void aDeviceWhoseClockIsFastReportsNoStallAndIsCorrected() {
    rig.player.expectShowing(-3_600_000_000L);
    site.say(new ReportTaken(0));
    rig.runTo(3_000);
    site.base(0, 10);
    rig.player.pause(rig.nowUs);
    rig.runTo(4_000);
    assertThat(rig.player.stats().stalledUs()).isPositive();
    assertThat(site.sent(ViewerMessage.Report.class))
        .isNotEmpty()
        .allMatch(it -> it.total().stalledMs() == 0);

    site.say(new ShowingStart(8_000_000));
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aLateStartCountsFromTheShowingsStartUntilThePicture() {
    rig.runTo(4_000);
    site.say(new ShowingStart(3_500_000));
    rig.runTo(4_100);
    site.base(2, 10);
    rig.runTo(6_000);

    assertThat(rig.frame().positionUs()).isEqualTo(2_500_000);
    assertThat(rig.player.stats().stalledUs()).isEqualTo(2_000_000);
  }

  @Test
  void anOutageCountsInFullThoughThePlayheadJumpsAfterTheOthers() {
    site.say(new ShowingStart(1_000_000)).base(0, 2);
    rig.runTo(23_000);

    assertThat(rig.player.stats().positionUs()).isGreaterThan(15_000_000);
    assertThat(rig.player.stats().stalledUs()).isEqualTo(20_000_000);
  }

  @Test
  void aPlayerThatOpensPausedAtAnOldPlaceStartsWithTheOthers() {
    rig.player.seek(20_000_000, rig.nowUs, rig.nowUs);
    rig.player.pause(rig.nowUs);
    site.say(new ShowingStart(3_000_000)).base(20, 25);
    rig.runTo(1_000);
    rig.player.resume(rig.nowUs);
    site.base(0, 10);

    rig.runTo(4_000);
    assertThat(rig.frame().positionUs()).isEqualTo(1_000_000);
  }

  @Test
  void soDoesOneThatIsUnseenThoughItHasThePictureOfThatPlaceBeforeItHearsOfTheStart() {
    rig.player.expectShowing(3_600_000_000L);
    rig.player.seek(20_000_000, rig.nowUs, rig.nowUs);
    rig.player.seen(false, rig.nowUs);
    site.base(20, 25);
    rig.runTo(500);
    site.say(new ShowingStart(3_000_000));
    rig.runTo(1_000);
    rig.player.seen(true, rig.nowUs);
    site.base(0, 10);

    rig.runTo(4_000);
    assertThat(rig.frame().positionUs()).isEqualTo(1_000_000);
    assertThat(rig.player.stats().stalledUs()).isZero();
  }

  @Test
  void aKeptPlaceIsNotPlayedThoughItsPictureComesWithTheManifest() {
    PlayerRig back = new PlayerRig(1, List.of("home"), List.of(), Set.of(Ability.SHOWING));
    back.player.expectShowing(3_600_000_000L);
    back.player.seek(30_000_000, 0, 0);
    back.runTo(1_000);
    PlayerRig.Socket home = back.last().hedging();
    home.say(new Beat(1_000_000, 0, 0, Standing.WAITING, false)).say(new ShowingStart(8_000_000));
    home.welcome().base(30, 35);
    back.runTo(1_100);
    home.base(0, 10);

    back.runTo(9_000);
    assertThat(back.frame().positionUs()).isEqualTo(1_000_000);
    assertThat(back.player.stats().stalledUs()).isZero();
  }

  @Test
  void aViewerWhoIsPausedAtTheEndMaySeek() {
    site.say(new ShowingStart(1_000_000)).base(0, 10);
    rig.runTo(2_000);
    rig.player.pause(rig.nowUs);
    rig.runTo(100_000);

    rig.player.seek(12_000_000, rig.nowUs, rig.nowUs);
    assertThat(rig.player.positionUs(rig.nowUs)).isEqualTo(12_000_000);
  }

  @Test
  void afterTheEndTheShowIsTheViewersToReplay() {
    site.say(new ShowingStart(-100_000_000)).base(0, 5);
    rig.runTo(3_500);
    assertThat(rig.frame().positionUs()).isEqualTo(1_500_000);

    rig.player.seek(0, rig.nowUs, rig.nowUs);
    site.base(0, 5);
    rig.runTo(4_000);
    assertThat(rig.frame().segment()).isZero();
  }
}
