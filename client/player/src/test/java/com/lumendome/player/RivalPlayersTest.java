package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Standing;
import org.junit.jupiter.api.Test;

/** When a player that hears that it is superseded stops, and when it goes on. */
class RivalPlayersTest {
  private static final Goodbye RIVAL = new Goodbye(Reason.SUPERSEDED, 1L << 40, "newer");

  private final PlayerRig rig = PlayerRig.playing(1, new Neighbor("alias", 400));
  private final Socket home = rig.last();

  @Test
  void itsOwnDialToAnotherAddressOfTheSiteDoesNotStopIt() {
    home.beating = false;
    rig.runTo(3_400);
    assertThat(rig.last().address).isEqualTo("alias");
    home.say(new Goodbye(Reason.SUPERSEDED, rig.last().hello.counter(), "newer"));

    assertThat(rig.failures).isEmpty();
  }

  @Test
  void aSiteThatItDoesNotBidAtDoesNotStopIt() {
    home.leave = true;
    rig.runTo(3_010);
    rig.last().say(RIVAL);

    assertThat(rig.failures).isEmpty();
    assertThat(home.open).isTrue();
  }

  @Test
  void aViewerWhoPressesPlayTakesTheShowBack() {
    rig.player.pause(rig.nowUs);
    rig.player.resume(rig.nowUs);
    home.say(RIVAL);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.last().hello.counter()).isGreaterThan(RIVAL.counter());
  }

  @Test
  void itGivesWayWhileTheRegistrarsAreDown() {
    PlayerRig unseated = new PlayerRig(1, "home");
    unseated.last().welcome().base(0, 10).standing = Standing.CUT_OFF;
    unseated.runTo(3_000);
    unseated.last().say(RIVAL);

    assertThat(unseated.failures)
        .extracting(PlayerException::kind)
        .containsExactly(PlayerException.Kind.SUPERSEDED);
  }
}
