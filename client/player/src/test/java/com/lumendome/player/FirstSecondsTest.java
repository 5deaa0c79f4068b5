package com.lumendome.player;

import static com.lumendome.player.PlayerRig.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Payload;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage.Rest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A newcomer, which has no buffer to cover a fault. */
class FirstSecondsTest {
  private final PlayerRig rig = new PlayerRig(1, "home", "a", "b", "c");
  private final Socket home = rig.last();

  @Test
  void twoOthersAreDialedOnceHomeHasLeftTcpUnansweredForAQuarterOfASecond() {
    home.unreached = true;
    rig.runTo(240);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(250);

    assertThat(rig.sockets).hasSize(3);
  }

  @Test
  void aHomeThatHasAnsweredTcpMayOnlyBeBusyAndGetsLonger() {
    rig.runTo(540);

    assertThat(rig.sockets).hasSize(1);
  }

  @Test
  void theFirstDialAfterHomeFallsSilentAsksInItsHelloAndOneBesideAHomeThatSpeaksDoesNot() {
    home.hedging();
    rig.runTo(700);
    PlayerRig waiting = new PlayerRig(1, "home", "a");
    waiting.last().hedging().welcome();
    waiting.runTo(700);

    assertThat(rig.sockets).extracting(Socket::asks).containsExactly(1, 1, 0, 0);
    assertThat(waiting.sockets).extracting(Socket::asks).containsExactly(1, 0);
  }

  @Test
  void besideADeadSiteOneWhoseHandshakeHangsIsDialedOnceMore() {
    PlayerRig pair = new PlayerRig(1, "dead", "alive");
    pair.last().unreached = true;
    pair.runTo(1_440);
    assertThat(pair.sockets).hasSize(2);
    pair.runTo(2_900);

    assertThat(pair.sockets).extracting(it -> it.address).containsExactly("dead", "alive", "alive");
  }

  @Test
  void theDialThatIsKeptBesideABusySiteIsOneThatHasReachedItsOwn() {
    rig.runTo(700);
    rig.sockets.get(1).unreached = true;

    home.slow(Slowness.SHORT_OF_CPU);

    assertThat(rig.sockets).extracting(it -> it.open).containsExactly(true, false, true, false);
  }

  @Test
  void homeIsNotLetGoUntilAnotherSiteHasSentAWholeSegment() {
    home.hedging().welcome();
    rig.runTo(400);
    Socket other = rig.last().hedging().say(new Ready(9, List.of(rig.last().address))).welcome();
    Payload pack = SHOW.base(0).payload();

    other.say(SHOW.head(0)).say(new BasePiece(0, 0, pack.slice(0, 100)));
    assertThat(home.sent(Rest.class)).isEmpty();
    other.say(new BasePiece(0, 100, pack.slice(100, pack.length() - 100)));

    assertThat(home.sent(Rest.class)).hasSize(1);
    assertThat(rig.player.stats().site()).isEqualTo(other.address);
  }
}
