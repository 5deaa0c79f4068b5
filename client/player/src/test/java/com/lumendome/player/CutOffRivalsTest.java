package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Standing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A player whose own site has no registrars, and so may never hear of the viewer's other one. */
class CutOffRivalsTest {
  @ParameterizedTest
  @CsvSource({"1, true", "-1, false"})
  void anotherSitesWordStopsItOnlyIfTheRivalOutranksTheConnectionThatPlays(int by, boolean stops) {
    PlayerRig rig = new PlayerRig(1, "home", "other");
    Socket home = rig.last().welcome().base(0, 10);
    rig.runTo(1_000);
    home.standing = Standing.CUT_OFF;
    rig.runTo(1_900);

    assertThat(rig.last().address).isEqualTo("other");
    rig.last().say(new Goodbye(Reason.SUPERSEDED, home.hello.counter() + by, "newer"));

    assertThat(rig.failures).hasSize(stops ? 1 : 0);
  }
}
