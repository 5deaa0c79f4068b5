package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  void afterTheEndTheShowIsTheViewersToReplay() {
    site.say(new ShowingStart(-100_000_000));
    rig.runTo(100);
    assertThat(rig.player.ended()).isTrue();

    rig.player.seek(0, rig.nowUs, rig.nowUs);
    site.base(0, 5);
    rig.runTo(1_000);
    assertThat(rig.frame().segment()).isZero();
  }
}
