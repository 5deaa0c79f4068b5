package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.failover.DialBudget;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectionsTest {
  private static final Goodbye REVOKED = Goodbye.of(Reason.BAD_TICKET, "revoked");

  @ParameterizedTest
  @CsvSource({"BAD_TICKET", "UNKNOWN_SHOW", "BAD_MESSAGE"})
  void oneSitesRefusalIsOnlyItsOpinion(Reason reason) {
    PlayerRig rig = new PlayerRig(1, "stale", "well");
    rig.last().say(Goodbye.of(reason, "no"));
    rig.last().welcome().base(0, 10);
    rig.runTo(8_000);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.player.stats().site()).isEqualTo("well");
  }

  @ParameterizedTest
  @CsvSource({"BAD_TICKET,BAD_TICKET", "UNKNOWN_SHOW,UNKNOWN_SHOW", "BAD_MESSAGE,PROTOCOL"})
  void thePlayerStopsAsSoonAsEverySiteAgrees(Reason reason, PlayerException.Kind kind) {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("near", 9));
    rig.last().say(Goodbye.of(reason, "no"));
    assertThat(rig.failures).isEmpty();
    rig.last().say(Goodbye.of(reason, "no"));

    assertThat(rig.failures).extracting(PlayerException::kind).containsExactly(kind);
    assertThat(rig.frame()).isNull();
  }

  @Test
  void aSiteThatCannotBeReachedIsWaitedForThreeSeconds() {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("down", 9));
    rig.last().say(REVOKED);
    rig.runTo(5_990);
    assertThat(rig.failures).isEmpty();
    rig.runTo(6_000);

    assertThat(rig.failures).extracting(Throwable::getMessage).containsExactly("revoked");
    assertThat(rig.sockets).noneMatch(socket -> socket.open);
  }

  @Test
  void anOldRefusalDoesNotEndALaterOutage() {
    PlayerRig rig = new PlayerRig(1, "stale", "well");
    rig.last().say(REVOKED);
    PlayerRig.Socket well = rig.last().welcome().base(0, 10);
    rig.runTo(2_000);
    rig.player.closed(well, rig.nowUs);
    rig.runTo(9_000);

    assertThat(rig.failures).isEmpty();
  }

  @Test
  void norDoesItOutlastTheWaitForATicketThatAnotherSiteFindsOnlyEarly() {
    PlayerRig rig = new PlayerRig(1, "stale", "well");
    rig.last().say(REVOKED);
    rig.last().say(new Goodbye(Reason.BAD_TICKET, 5_000, "opens at noon"));
    rig.runTo(7_100);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.last().open).isTrue();
  }

  @Test
  void aPlayerThatWaitsForItsTicketToOpenPlaysAtOnceWithAnother() {
    PlayerRig rig = new PlayerRig(1, "home");
    rig.last().say(new Goodbye(Reason.BAD_TICKET, 86_400_000, "opens tomorrow"));
    rig.runTo(5_000);
    rig.player.replaceTicket("open", rig.nowUs);
    assertThat(rig.player.trouble(rig.nowUs)).isEmpty();

    rig.last().welcome().base(0, 10);
    rig.runTo(6_500);
    assertThat(rig.frame().positionUs()).isEqualTo(500_000);
  }

  @Test
  void aPlayingPlayerWaitsForANewTicketThatIsNotOpenYet() {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("near", 9));
    rig.player.replaceTicket("early", rig.nowUs);
    refuseAsEarlyUntil(11_000, rig);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.frame().positionUs()).as("the buffer plays").isEqualTo(9_000_000);

    refuseAsEarlyUntil(63_000, rig);
    assertThat(rig.player.state(rig.nowUs)).isEqualTo(PlaybackState.STALLED);
    assertThat(rig.player.trouble(rig.nowUs).orElseThrow()).contains("opens at noon");
    assertThat(rig.sockets).as("a dial a second").hasSizeLessThanOrEqualTo(61 + DialBudget.BURST);

    int refused = rig.sockets.size();
    rig.runTo(65_000);
    rig.sockets.get(refused).welcome().base(10, 20);
    rig.runTo(65_500);
    assertThat(rig.failures).isEmpty();
    assertThat(rig.frame().segment()).isEqualTo(10);
  }

  private static void refuseAsEarlyUntil(int untilMs, PlayerRig rig) {
    while (rig.nowUs < untilMs * 1_000L) {
      rig.runTo((int) (rig.nowUs / 1_000) + 10);
      rig.sockets.stream()
          .filter(socket -> socket.open)
          .toList()
          .forEach(socket -> socket.say(new Goodbye(Reason.BAD_TICKET, 60_000, "opens at noon")));
    }
  }

  @Test
  void aRefusalOfTheOldTicketDoesNotCountAgainstTheNew() {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("down", 9));
    rig.last().say(REVOKED);
    rig.runTo(5_950);
    rig.player.replaceTicket("good", rig.nowUs);
    rig.runTo(6_100);

    assertThat(rig.failures).isEmpty();
    assertThat(rig.last().open).isTrue();
  }

  @Test
  void sitesThatWelcomeAndThenRefuseAreNotVisitedForEver() {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("near", 9), new Neighbor("down", 9));
    for (int ms = 3_010; ms <= 6_100; ms += 10) {
      PlayerRig.Socket last = rig.last();
      if (last.beating) {
        last.say(Goodbye.of(Reason.BAD_MESSAGE, "no"));
      } else if (!last.address.equals("down")) {
        last.welcome().base(10, 11);
      }
      rig.runTo(ms);
    }

    assertThat(rig.failures).hasSize(1);
  }
}
