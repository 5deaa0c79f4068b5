package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.coding.BaseGops;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.ViewerMessage.Bid;
import org.junit.jupiter.api.Test;

/** A player opens at 6 s of a show whose base layer has GOPs of 4 s. */
class MidGopTest {
  private final PlayerRig rig = new PlayerRig(new TinyShow(new BaseGops(4, 0, 6)), 6_000_000);
  private final Socket site = rig.last();

  private int wanted() {
    return site.sent(Bid.class).getLast().playhead().baseFrom();
  }

  @Test
  void nothingIsShownUntilTheEarlierSecondsOfTheGopAreHere() {
    assertThat(site.hello.can(Ability.GOPS)).isFalse();
    site.welcome().base(4, 5).base(6, 9);
    rig.runTo(2_500);
    assertThat(rig.frame()).isNull();
    assertThat(wanted()).isEqualTo(5);

    site.base(5, 6);
    rig.runTo(2_550);
    assertThat(rig.frame().segment()).isEqualTo(6);
  }

  @Test
  void aSeekAsksForItsGopFromTheStartUnlessThatIsInHand() {
    site.welcome().base(4, 12);
    rig.runTo(3_500);

    rig.player.seek(5_000_000, rig.nowUs, rig.nowUs);
    rig.runTo(3_550);
    assertThat(rig.frame().segment()).isEqualTo(5);
    assertThat(wanted()).isEqualTo(12);

    rig.player.seek(35_000_000, rig.nowUs, rig.nowUs);
    rig.runTo(3_600);
    assertThat(wanted()).isEqualTo(32);
  }

  @Test
  void aPlayerThatLosesItsSiteInAStallAsksOnlyForWhatItLacks() {
    site.welcome().base(4, 7);
    rig.runTo(3_100);
    site.open = false;
    rig.player.closed(site, rig.nowUs);
    rig.runTo(5_000);

    assertThat(rig.last()).isNotSameAs(site);
    assertThat(rig.last().hello.can(Ability.GOPS)).isTrue();
    assertThat(rig.last().hello.playhead().baseFrom()).isEqualTo(7);
  }
}
