package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Start;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that a connection hides: a site that could serve must still be found in time. */
class RedialingTest {
  private final PlayerRig rig = PlayerRig.playing(1, new Neighbor("near", 400));
  private final Socket home = rig.last();

  @Test
  void aSiteWhoseStandbyHasGoneHalfOpenIsDialedAnewInTimeToResume() {
    rig.runTo(6_000);
    rig.standbys.getFirst().hedging().standBy("home").ready = null;
    home.beating = false;
    rig.runTo(8_000);

    assertThat(rig.sockets).extracting(it -> it.address).contains("near");
  }

  @Test
  void silentSitesAlwaysHaveADialWaitingThoughADeadOneResetsEachOfItsOwn() {
    PlayerRig joining = new PlayerRig(1, "dead", "a", "b");
    int[] dialedAtMs = new int[2];
    for (int ms = 10; ms < 90_000; ms += 10) {
      joining.runTo(ms);
      for (Socket socket : List.copyOf(joining.sockets)) {
        if (socket.address.equals("dead")) {
          joining.player.closed(socket, joining.nowUs);
        } else if (socket.open) {
          dialedAtMs[socket.address.charAt(0) - 'a'] = ms;
        }
      }
      assertThat(ms - Math.min(dialedAtMs[0], dialedAtMs[1])).isLessThan(1_500);
    }

    assertThat(joining.sockets).hasSizeLessThanOrEqualTo(5 + 90);
  }

  @Test
  void afterADropoutItRejoinsItsSiteThoughTheStandbyAnswersFirst() {
    rig.runTo(6_000);
    Socket near = rig.standbys.getFirst().hedging().standBy("home");
    near.ready = null;
    home.beating = false;
    rig.runTo(8_100);
    Socket fresh = rig.sockets.get(1);
    assertThat(fresh.address).isEqualTo("home");
    near.standBy("home").welcome().base(10, 11);
    rig.runTo(8_200);
    fresh.hedging().standBy();
    rig.runTo(8_260);
    fresh.welcome();
    rig.runTo(8_300);
    fresh.base(11, 16);
    rig.runTo(11_000);

    assertThat(near.sent(Start.class)).hasSize(1);
    assertThat(near.sent(Bid.class)).isEmpty();
    assertThat(fresh.sent(Bid.class)).isNotEmpty();
  }

  @Test
  void aSiteThatBeatsButHearsNoBidIsLeftWithinThreeSeconds() {
    rig.runTo(6_000);
    Socket near = rig.standbys.getFirst().hedging().standBy("home");
    beatUntil(8_990, home.sent(Bid.class).getLast().number());

    assertThat(near.sent(Start.class)).hasSize(1);
  }

  @Test
  void aSiteThatHearsAgainIsKept() {
    rig.runTo(6_000);
    Socket near = rig.standbys.getFirst().hedging().standBy("home");
    beatUntil(7_800, home.sent(Bid.class).getLast().number());
    home.base(10, 16).beating = true;
    rig.runTo(12_000);

    assertThat(near.sent(Start.class)).isEmpty();
  }

  private void beatUntil(int untilMs, int echo) {
    home.beating = false;
    long echoAtUs = rig.nowUs;
    for (int ms = (int) (echoAtUs / 1_000); ms <= untilMs; ms += 10) {
      rig.runTo(ms);
      home.say(new Beat(rig.nowUs, echo, echoAtUs, Standing.SEATED, false));
    }
  }
}
