package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.MoveTo;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Refuges;
import com.lumendome.protocol.SiteMessage.YourTurn;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whom a player turns to when its region is down, all sites are full, or one has failed it. */
class ChoiceOfSitesTest {
  @Test
  void afterOneSilentNeighborItTurnsToItsRefugesAndTheNeighborsDoNotUseUpItsDials() {
    PlayerRig rig = PlayerRig.playing(1, sites("near", 4).toArray(Neighbor[]::new));
    rig.last().say(new Refuges(sites("far", 8))).beating = false;
    rig.runTo(5_400);

    List<String> dialed = rig.sockets.stream().map(it -> it.address).toList();
    assertThat(dialed.get(1)).startsWith("near");
    assertThat(dialed.get(2)).startsWith("far");
    assertThat(dialed).filteredOn(it -> it.startsWith("far")).hasSizeGreaterThanOrEqualTo(5);
  }

  @Test
  void aRefugeThatHasLostThePlayingSiteIsBidAtAsSoonAsItDelivers() {
    PlayerRig rig = PlayerRig.playing(1);
    rig.last().say(new Refuges(sites("far", 1))).beating = false;
    rig.runTo(3_400);
    rig.last().hedging().standBy().welcome().base(10, 11);

    assertThat(rig.player.stats().site()).isEqualTo("far0");
  }

  @Test
  void aNewcomerTriesOneNeighborAndOneRefuge() {
    PlayerRig rig = new PlayerRig(1, List.of("home", "near0", "near1"), List.of("far"));
    rig.last().unreached = true;
    rig.runTo(260);

    assertThat(rig.sockets)
        .map(it -> it.address.replaceAll("\\d", ""))
        .containsExactly("home", "near", "far");
  }

  @Test
  void aPlayerThatHasHeardOfManySitesStillLearnsNewOnes() {
    PlayerRig rig = PlayerRig.playing(1);
    Socket home = rig.last();
    for (int list = 0; list < 8; list++) {
      home.say(new Refuges(sites("former" + list, 16)));
    }
    home.say(new Neighbors(sites("near", 1))).beating = false;
    rig.runTo(3_400);

    assertThat(rig.last().address).isEqualTo("near0");
  }

  @Test
  void aViewerWhoWaitsForAPlaceAsksEverySiteInTurnAndComesAtOnceWhenCalled() {
    PlayerRig rig = new PlayerRig(1, "home", "second", "third");
    refuseAllUntil(rig, 10_000);
    List<Integer> before = rig.sockets.stream().map(Socket::asks).toList();
    refuseAllUntil(rig, 14_000);
    for (int i = 0; i < 3; i++) {
      assertThat(rig.sockets.get(i).asks()).isGreaterThan(before.get(i));
    }

    for (Socket site : rig.sockets) {
      int asks = site.asks();
      site.say(new YourTurn());
      assertThat(site.asks()).isEqualTo(asks + 1);
      refuse(site);
    }
  }

  @Test
  void aViewerWhoWaitsForTheShowKeepsItsConnection() {
    PlayerRig rig = new PlayerRig(1, "home");
    for (int ms = 0; ms < 30_000; ms += 200) {
      rig.sockets.getFirst().hedging();
      rig.runTo(ms + 200);
    }

    assertThat(rig.sockets).singleElement().matches(it -> it.open);
    assertThat(rig.player.trouble(rig.nowUs)).contains("no site sends video");
  }

  @Test
  void itIsNotSteeredBackToAHostThatItHasFled() {
    PlayerRig rig = PlayerRig.playing(1, new Neighbor("host", 9));
    Socket home = rig.last().hedging().say(new MoveTo("host"));
    Socket host = rig.last().hedging().standBy("home").welcome().base(10, 11);
    home.standBy("host");
    assertThat(rig.player.stats().site()).isEqualTo("host");

    host.beating = false;
    while (home.asks() < 2) {
      rig.runTo((int) (rig.nowUs / 1_000) + 10);
    }
    home.welcome().base(11, 14);
    rig.runTo(7_000);
    assertThat(rig.player.stats().site()).isEqualTo("home");
    int asks = rig.sockets.stream().mapToInt(Socket::asks).sum();
    home.say(new MoveTo("host"));
    rig.runTo(7_100);
    assertThat(rig.sockets.stream().mapToInt(Socket::asks).sum()).isEqualTo(asks);

    home.say(new MoveTo("other"));
    assertThat(rig.last().address).isEqualTo("other");
  }

  private static void refuseAllUntil(PlayerRig rig, int untilMs) {
    while (rig.nowUs < untilMs * 1_000L) {
      rig.runTo((int) (rig.nowUs / 1_000) + 10);
      for (int i = 0; i < rig.sockets.size(); i++) {
        Socket site = rig.sockets.get(i);
        if (site.ready == null) {
          site.ready = new Ready(0, List.of(site.address));
          site.hedging();
          if (site.asks() == 0) {
            site.say(site.ready);
          }
        }
        refuse(site);
      }
    }
  }

  private static void refuse(Socket site) {
    if (site.refusals < site.asks()) {
      site.refusals++;
      site.say(Goodbye.of(Reason.FULL, "full")).say(site.ready);
    }
  }

  private static List<Neighbor> sites(String name, int count) {
    return IntStream.range(0, count).mapToObj(n -> new Neighbor(name + n, 100)).toList();
  }
}
