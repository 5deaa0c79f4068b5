package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import com.lumendome.protocol.ViewerMessage.Want;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each begins at 6 s, with 10 s in hand, and a standby that has just been dialed. */
class StandbyTest {
  private final PlayerRig rig = PlayerRig.playing(1, new Neighbor("a", 9), new Neighbor("b", 9));
  private final Socket home = rig.last();
  private Socket standby;

  @BeforeEach
  void dial() {
    rig.runTo(6_000);
    home.base(10, 14);
    standby = rig.standbys.getFirst();
  }

  @Test
  void aSiteThatItsNeighborHasLostTooIsLeftWithNoHandshake() {
    standby.standBy("home");
    home.beating = false;
    rig.runTo(6_300);
    standby.standBy();
    assertThat(standby.sent(Start.class)).isEmpty();
    rig.runTo(6_350);

    Hello hello = standby.sent(Start.class).getFirst().hello();
    assertThat(hello.need()).isEqualTo(Hello.Need.DISPLACED);
    assertThat(hello.counter()).isGreaterThan(home.hello.counter());
    assertThat(hello.playhead().baseFrom()).isEqualTo(14);
    assertThat(hello.can(Ability.STANDBY)).isFalse();
    standby.standBy().welcome().base(14, 15);
    assertThat(rig.player.stats().site()).isEqualTo(standby.address);
    assertThat(rig.sockets).hasSize(1);
  }

  @Test
  void aSiteThatHasSaidItIsStrainedIsLeftOnItsNeighborsWordOnlyAfterASecond() {
    home.say(new Pace(Slowness.SHORT_OF_CPU, 500, 400)).beating = false;
    standby.hedging().standBy();
    rig.runTo(6_690);
    assertThat(standby.sent(Start.class)).isEmpty();
    rig.runTo(6_720);
    standby.welcome().base(14, 15);
    rig.runTo(6_980);
    assertThat(rig.player.stats().site()).isEqualTo("home");
    rig.runTo(7_000);

    assertThat(rig.player.stats().site()).isEqualTo(standby.address);
  }

  @Test
  void aDropoutOfTheViewersOwnLinkMovesNobody() {
    standby.standBy("home");
    for (int ms = 6_000; ms < 40_000; ms += 8_000) {
      home.beating = false;
      rig.runTo(ms + 1_300);
      home.beating = true;
      rig.runTo(ms + 8_000 - 10);
      rig.player.pause(rig.nowUs);
      rig.runTo(ms + 8_000);
    }

    assertThat(standby.sent(Start.class)).isEmpty();
    assertThat(rig.sockets).hasSize(1);
    assertThat(home.open).isTrue();
  }

  @Test
  void aLivingSiteThatIsOutOfReachIsLeftWithinTwoSeconds() {
    standby.standBy("home");
    home.beating = false;
    rig.runTo(7_840);
    assertThat(standby.sent(Start.class)).isEmpty();
    rig.runTo(7_870);
    assertThat(standby.sent(Start.class)).hasSize(1);
  }

  @Test
  void aWordThatComesLateForASilentSiteStillLeavesTimeToResume() {
    home.beating = false;
    rig.runTo(7_300);
    standby.hedging().standBy("home");
    rig.runTo(7_990);
    assertThat(standby.sent(Start.class)).isEmpty();
    rig.runTo(8_010);

    assertThat(standby.sent(Start.class)).hasSize(1);
  }

  @Test
  void shortSilencesAddUp() {
    standby.standBy("home");
    for (int ms = 6_000; ms < 11_000; ms += 1_000) {
      home.beating = false;
      rig.runTo(ms + 900);
      home.beating = true;
      rig.runTo(ms + 1_000);
    }

    assertThat(standby.sent(Start.class)).hasSize(1);
    assertThat(standby.open).isTrue();
  }

  @Test
  void whenTheStandbyIsSilentTooAThirdSiteIsAsked() {
    standby.standBy("home").ready = null;
    home.beating = false;
    rig.runTo(6_600);
    Socket third = rig.last();
    assertThat(third.address).isNotIn("home", standby.address);
    assertThat(third.hello.can(Ability.STANDBY)).isTrue();

    third.standBy();
    assertThat(third.sent(Start.class)).hasSize(1);
  }

  @Test
  void aStandbyThatNeverHeardThePlayingSiteGivesBaseLayerButCannotCondemnIt() {
    home.say(new Neighbors(List.of()));
    standby.hedging().standBy();
    home.beating = false;
    rig.runTo(6_400);
    standby.welcome().base(14, 15);
    rig.runTo(7_300);
    home.beating = true;
    rig.runTo(7_320);

    assertThat(rig.player.stats().site()).isEqualTo("home");
    assertThat(standby.sent).hasAtLeastOneElementOfType(Want.class).endsWith(new Rest());
    assertThat(standby.sent(Bid.class)).isEmpty();
    assertThat(standby.open).isTrue();
  }

  @Test
  void aStandbyThatWelcomesUnaskedIsNotPlayedOn() {
    standby.welcome().base(14, 15);

    assertThat(rig.player.stats().site()).isEqualTo("home");
    assertThat(standby.sent).isEmpty();
    assertThat(home.open).isTrue();
  }

  @Test
  void aStandbyWithNoRoomIsGivenUpForASiteWithSome() {
    standby.ready = new Ready(0, List.of(standby.address, "home"));
    standby.say(standby.ready);
    rig.player.pause(rig.nowUs);
    rig.runTo(15_000);

    assertThat(standby.open).isFalse();
    assertThat(rig.standbys.get(1).address).isNotIn("home", standby.address);
  }

  @Test
  void aStandbysRefusalStopsNothing() {
    standby.say(Goodbye.of(Reason.BAD_TICKET, "unknown key"));
    rig.runTo(10_000);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.player.trouble(rig.nowUs)).isEmpty();
  }
}
