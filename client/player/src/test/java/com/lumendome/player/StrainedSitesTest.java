package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a player does for sites that are short of CPU. */
class StrainedSitesTest {
  private static final Pace STRAINED = new Pace(Slowness.SHORT_OF_CPU, 500, 400);

  @Test
  void anOverdueStartWaitsForItsSecondSegment() {
    PlayerRig rig = new PlayerRig(1, "home");
    Socket site = rig.last().say(STRAINED).welcome();
    rig.runTo(2_200);
    site.base(0, 1);
    rig.runTo(3_500);
    assertThat(rig.frame()).isNull();

    site.base(1, 5);
    rig.runTo(3_600);
    assertThat(rig.frame().segment()).isZero();
  }

  @Test
  void aStartThatIsOnTimeDoesNot() {
    PlayerRig rig = new PlayerRig(1, "home");
    rig.last().say(STRAINED).welcome().base(0, 1);
    rig.runTo(2_000);

    assertThat(rig.frame().segment()).isZero();
  }

  @Test
  void norDoesOneWhoseSegmentHasComeInTimeAndIsStillBeingDecoded() {
    PlayerRig rig = new PlayerRig(1, "home");
    Socket site = rig.last().say(STRAINED).welcome();
    rig.runTo(2_000);
    site.base(0, 1);
    rig.runTo(2_040);

    assertThat(rig.frame()).isNotNull();
  }

  @Test
  void aStandbyIsKeptThoughItsSiteHasNoRoomForNow() {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("a", 9), new Neighbor("b", 9));
    rig.runTo(6_000);
    Socket standby = rig.standbys.getFirst().say(STRAINED);
    standby.ready = new Ready(0, List.of(standby.address, "home"));
    standby.say(standby.ready);
    rig.player.pause(rig.nowUs);
    rig.runTo(15_000);

    assertThat(standby.open).isTrue();
    assertThat(rig.standbys).hasSize(1);
  }
}
