package com.lumendome.player.failover;

import static com.lumendome.player.PlayerRig.playing;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerException;
import com.lumendome.player.PlayerRig;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.player.TinyShow;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final Goodbye FULL = Goodbye.of(Reason.FULL, "full");

  private final PlayerRig rig = playing(1, new Neighbor("near", 400));
  private final Socket home = rig.last();

  @Test
  void silenceIsNoticedAt350Ms() {
    home.beating = false;
    rig.runTo(3_340);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(3_350);
    assertThat(rig.last().address).isEqualTo("near");
    assertThat(rig.last().hello.need()).isEqualTo(Need.DISPLACED);
    assertThat(rig.last().hello.playhead().baseFrom()).isEqualTo(10);
    rig.last().standBy().welcome();
    assertThat(home.open).isTrue();
    assertThat(rig.last().sent(Bid.class)).isEmpty();
    rig.last().base(10, 11);
    assertThat(home.open).isFalse();
    assertThat(rig.last().sent(Bid.class)).hasSize(1);
  }

  @Test
  void aSiteThatWelcomesAndSendsNothingDoesNotEndTheSearch() {
    PlayerRig rig = playing(1, new Neighbor("a", 9), new Neighbor("b", 9));
    rig.player.closed(rig.last(), rig.nowUs);
    Socket empty = rig.last().welcome();
    rig.runTo(3_340);
    assertThat(rig.last()).isSameAs(empty);
    rig.runTo(3_350);
    String full = rig.last().address;
    rig.last().say(FULL);

    assertThat(full).isNotIn(empty.address, "home");
    assertThat(rig.last().address).isEqualTo(full);
    assertThat(rig.last().hello.need()).isEqualTo(Need.LAST_RESORT);
    rig.last().standBy().welcome().base(10, 11);
    assertThat(empty.sent).endsWith(new Rest());
  }

  @Test
  void theSearchGoesOnPastAnEmptyWelcomeARefusalAndAReset() {
    PlayerRig rig = playing(1, new Neighbor("a", 9), new Neighbor("b", 9));
    rig.player.closed(rig.last(), rig.nowUs);
    Socket empty = rig.last().welcome();
    rig.runTo(3_400);
    rig.last().say(FULL);
    rig.runTo(3_410);
    rig.player.closed(rig.last(), rig.nowUs);
    rig.runTo(3_520);

    assertThat(rig.last().hello.need()).isEqualTo(Need.LAST_RESORT);
    assertThat(rig.last().address).isNotEqualTo(empty.address);
    assertThat(rig.last().open).isTrue();
    rig.last().standBy().welcome().base(10, 11);
    assertThat(empty.sent).endsWith(new Rest());
  }

  @Test
  void aViewerThatHoldsTheEndOfTheShowNeedsOnlyAWelcome() {
    rig.player.seek(38_000_000, 0, rig.nowUs);
    home.base(38, 40).beating = false;
    rig.runTo(3_400);
    rig.last().standBy().welcome();

    assertThat(home.open).isFalse();
  }

  @Test
  void aNewcomerHasDialedFiveSitesInTimeForItsStart() {
    PlayerRig joining = new PlayerRig(1, "home", "a", "b", "c", "d");
    joining.runTo(540);
    assertThat(joining.sockets).hasSize(1);
    joining.runTo(600);

    assertThat(joining.sockets)
        .extracting(it -> it.address)
        .containsOnly("home", "a", "b", "c", "d");
  }

  @Test
  void aHomeThatWasOnlyShortOfCpuCallsOffAllOtherDialsButOne() {
    PlayerRig joining = new PlayerRig(1, "home", "a", "b", "c", "d");
    joining.runTo(900);
    joining.sockets.getFirst().slow(Slowness.SHORT_OF_CPU).welcome();
    joining.runTo(1_100);

    assertThat(joining.sockets)
        .extracting(it -> it.open)
        .containsExactly(true, true, false, false, false);
  }

  @Test
  void aHandshakeThatHangsAtTheOnlySiteGetsOneTwin() {
    PlayerRig joining = new PlayerRig(1, "home");
    joining.runTo(1_190);
    assertThat(joining.sockets).hasSize(1);
    joining.runTo(1_300);
    joining.last().standBy("home").welcome().base(0, 5);
    joining.runTo(2_000);

    assertThat(joining.sockets).extracting(it -> it.open).containsExactly(false, true);
    assertThat(joining.frame()).isNotNull();
  }

  @Test
  void aDrainedViewerDoesNotMoveToASiteThatIsDrainedToo() {
    home.leave = true;
    rig.runTo(3_010);
    Socket near = rig.last().standBy("home").welcome();
    near.leave = true;
    rig.runTo(3_020);
    near.base(10, 11);
    rig.runTo(8_000);

    assertThat(near.sent).contains(new Rest()).doesNotHaveAnyElementsOfTypes(Bid.class);
    assertThat(home.sent(Rest.class)).isEmpty();
    assertThat(home.open).isTrue();
    assertThat(rig.sockets).hasSize(2);
  }

  @Test
  void aNewTicketIsShownFirstWhereThePlayerHasItsPlace() {
    PlayerRig away = new PlayerRig(1, "home", "near");
    away.last().say(FULL);
    away.runTo(100);
    away.last().welcome().base(0, 10);
    away.runTo(5_500);
    assertThat(away.player.stats().site()).isEqualTo("near");

    int dialed = away.sockets.size();
    away.player.replaceTicket("second", away.nowUs);
    assertThat(away.sockets.get(dialed).address).isEqualTo("near");
  }

  @Test
  void aSiteThatKeepsSendingBadSharpTilesIsLeft() {
    for (int tile = 0; tile < 8; tile++) {
      assertThat(rig.sockets).hasSize(1);
      home.say(new TinyShow(2).sharp(2, tile, 3));
      rig.runTo(3_010 + 10 * tile);
    }

    assertThat(rig.last().address).isEqualTo("near");
  }

  @Test
  void troubleIsToldOnlyWhileNoSiteServes() {
    home.beating = false;
    rig.runTo(5_000);
    assertThat(rig.player.trouble(rig.nowUs)).isEmpty();
    rig.runTo(6_000);
    assertThat(rig.player.trouble(rig.nowUs)).hasValue("no site answers");
    rig.player.closed(rig.last(), "HTTP 502", rig.nowUs);
    assertThat(rig.player.trouble(rig.nowUs).orElseThrow()).endsWith(": HTTP 502");
    home.beating = true;
    rig.runTo(6_010);
    assertThat(rig.player.trouble(rig.nowUs)).isEmpty();
  }

  @Test
  void aPlayerThatWasItselfHeldUpDoesNotBlameItsSite() {
    rig.nowUs += 600_000;
    rig.player.tick(rig.nowUs);
    rig.runTo(5_000);

    assertThat(rig.sockets).hasSize(1);
  }

  @Test
  void aPlayerThatIsAlwaysBehindStillLeavesADeadSite() {
    home.beating = false;
    rig.runTo(3_940, 940);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(3_960);

    assertThat(rig.last().address).isEqualTo("near");
  }

  @Test
  void aPlayerThatIsBehindGivesItsHandshakeLonger() {
    PlayerRig rig = playing(1, new Neighbor("a", 9), new Neighbor("b", 9));
    rig.player.closed(rig.last(), rig.nowUs);
    rig.runTo(4_250, 250);
    assertThat(rig.sockets).hasSize(2);
    rig.runTo(4_500, 250);

    assertThat(rig.sockets).hasSize(3);
  }

  @Test
  void aNewcomerThatIsBehindDialsASecondSiteAsSoonAsAnyOtherButNoThird() {
    PlayerRig joining = new PlayerRig(1, "home", "a", "b", "c", "d");
    joining.runTo(400, 200);
    assertThat(joining.sockets).hasSize(1);
    joining.runTo(600, 200);
    assertThat(joining.sockets).hasSize(2);
    joining.runTo(1_000, 200);
    assertThat(joining.sockets).hasSize(2);

    assertThat(joining.last().hedging().standBy().sent(Start.class)).hasSize(1);
  }

  @Test
  void aPlayerThatIsBehindBidsForNothingWhileItsBaseLayerIsShort() {
    rig.runTo(3_200, 200);
    rig.runTo(3_600);
    assertThat(home.sent(Bid.class).getLast().windows()).isNotEmpty();

    rig.runTo(8_900);
    rig.runTo(9_100, 200);
    rig.runTo(9_150);
    assertThat(home.sent(Bid.class).getLast().windows()).isEmpty();

    home.base(10, 12);
    rig.runTo(9_200);
    assertThat(home.sent(Bid.class).getLast().windows()).isNotEmpty();
  }

  @Test
  void aPlayerThatIsFarBehindBidsForNothingWhateverItsBuffer() {
    rig.runTo(3_500, 500);
    rig.runTo(4_290);
    assertThat(home.sent(Bid.class).getLast().windows()).isEmpty();

    rig.runTo(4_320);
    assertThat(home.sent(Bid.class).getLast().windows()).isNotEmpty();
  }

  @Test
  void anAttemptIsCalledOffIfHomeSpeaksFirst() {
    home.beating = false;
    rig.runTo(3_600);
    home.beating = true;
    rig.runTo(3_620);
    rig.last().welcome().base(10, 11);
    assertThat(rig.last().open).isFalse();
    assertThat(home.open).isTrue();
  }

  @Test
  void viewersSpreadOverNeighborsByTheirRoom() {
    Neighbor[] near = {
      new Neighbor("big", 300), new Neighbor("small", 100), new Neighbor("full", 0)
    };
    List<String> choices =
        IntStream.range(0, 200)
            .mapToObj(
                seed -> {
                  PlayerRig viewer = playing(seed * 7_919L, near);
                  viewer.player.closed(viewer.last(), viewer.nowUs);
                  return viewer.last().address;
                })
            .toList();
    assertThat(choices).doesNotContain("full", "home");
    assertThat(choices).filteredOn("big"::equals).hasSizeBetween(130, 170);
  }

  @Test
  void aSiteThatBeatsButSendsNoBaseLayerIsLeftBeforeAStall() {
    rig.runTo(6_000);
    Socket near = rig.standbys.getFirst().hedging().standBy("home");
    rig.runTo(10_330);
    assertThat(near.sent(Start.class)).isEmpty();
    rig.runTo(10_350);
    near.welcome().base(10, 11);
    rig.runTo(11_800);
    assertThat(rig.player.stats().site()).as("the base layer alone is no move").isEqualTo("home");
    near.welcome().base(11, 12);
    rig.runTo(11_850);
    near.welcome().base(12, 13);

    assertThat(rig.player.stats().site()).isEqualTo("near");
  }

  @Test
  void withNoStandbyAnotherSiteIsDialedForTheMissingBaseLayer() {
    rig.runTo(10_330);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(10_800);
    assertThat(rig.last().address).isEqualTo("near");
  }

  @Test
  void theOnlySiteIsNotDialedAnyFasterWhenAStallIsNear() {
    PlayerRig alone = playing(1);
    alone.runTo(10_000);
    alone.last().beating = false;
    alone.runTo(11_190);
    assertThat(alone.sockets).hasSize(1);
    alone.runTo(13_300);
    alone.last().standBy().welcome();

    assertThat(alone.sockets).extracting(it -> it.open).containsExactly(false, true);
  }

  @Test
  void theOnlySiteIsDialedAnewAfterALongSilenceAndThatDialIsCalledOffIfItSpeaks() {
    PlayerRig alone = playing(1);
    Socket old = alone.last();
    old.beating = false;
    alone.runTo(4_190);
    assertThat(alone.sockets).hasSize(1);
    alone.runTo(4_200);
    old.base(10, 14).beating = true;
    alone.runTo(4_400);

    assertThat(alone.sockets).extracting(it -> it.open).containsExactly(true, false);
  }

  @Test
  void aSlowSiteIsNotBurdenedWithHandshakes() {
    PlayerRig alone = playing(1);
    alone.runTo(19_980);
    assertThat(alone.sockets).hasSize(1);
    alone.runTo(20_000);
    assertThat(alone.sockets).hasSize(2);
  }

  @Test
  void anAttemptOutlastsItsSearchUntilTheBufferIsSafe() {
    PlayerRig joining = new PlayerRig(1, "home", "near");
    joining.runTo(700);
    Socket first = joining.sockets.getFirst().welcome();
    joining.runTo(710);
    first
        .say(PlayerRig.SHOW.head(0))
        .say(new SiteMessage.BasePiece(0, 0, PlayerRig.SHOW.base(0).payload().slice(0, 4)));
    joining.runTo(750);
    assertThat(joining.last().open).isTrue();
    first.base(0, 1);
    joining.runTo(760);
    assertThat(joining.last().open).as("with 2.24 s of slack").isTrue();
    first.base(1, 2);
    joining.runTo(770);
    assertThat(joining.last().open).isFalse();
  }

  @Test
  void aSiteThatCannotGrantIsLeftOnlyForOneWithRoom() {
    home.standing = Standing.CUT_OFF;
    home.say(new Neighbors(List.of(new Neighbor("near", 0))));
    rig.runTo(6_000);
    assertThat(rig.sockets).hasSize(1);
    home.say(new Neighbors(List.of(new Neighbor("near", 5))));
    rig.runTo(7_000);
    assertThat(rig.last().address).isEqualTo("near");
  }

  @Test
  void aSecondSiteThatCannotGrantIsGivenFourTimesAsLong() {
    Socket near = leaveHomeForWantOfASeat();
    near.standing = Standing.CUT_OFF;

    rig.runTo(7_100);
    assertThat(hasAskedAnotherThan(near)).isFalse();
    rig.runTo(7_300);
    assertThat(hasAskedAnotherThan(near)).isTrue();
  }

  @Test
  void unlessItHasSeatedTheViewer() {
    Socket near = leaveHomeForWantOfASeat();
    rig.runTo(4_100);
    near.standing = Standing.CUT_OFF;

    rig.runTo(5_000);
    assertThat(hasAskedAnotherThan(near)).isTrue();
  }

  private Socket leaveHomeForWantOfASeat() {
    home.standing = Standing.CUT_OFF;
    home.say(new Neighbors(List.of(new Neighbor("near", 5))));
    rig.runTo(4_000);
    Socket near = rig.last().standBy().welcome().base(10, 16);
    assertThat(rig.player.stats().site()).isEqualTo("near");
    return near.say(new Neighbors(List.of(new Neighbor("third", 5))));
  }

  private boolean hasAskedAnotherThan(Socket playing) {
    return !rig.last().equals(playing)
        || rig.standbys.stream().anyMatch(it -> !it.sent(Start.class).isEmpty());
  }

  @Test
  void whenEverySiteRefusesTheViewerAsksAsALastResort() {
    home.leave = true;
    rig.runTo(3_010);
    rig.last().say(FULL);
    rig.runTo(3_200);
    assertThat(rig.sockets)
        .extracting(it -> it.hello.need())
        .containsExactly(Need.NEWCOMER, Need.DISPLACED, Need.LAST_RESORT);
  }

  @Test
  void deadSitesAreRetriedWithoutAStorm() {
    for (int ms = 3_010; ms < 13_000; ms += 10) {
      List.copyOf(rig.sockets).forEach(socket -> rig.player.closed(socket, rig.nowUs));
      rig.runTo(ms);
    }
    assertThat(rig.sockets).hasSizeBetween(1 + 10, 1 + 14);
  }

  @Test
  void sitesThatAreTooBusyToAnswerAreDialedOnceEachAndThenWhenThatDialHasRunOut() {
    home.say(
        new SiteMessage.Neighbors(
            Stream.of("a", "b", "c", "d").map(site -> new Neighbor(site, 9)).toList()));
    home.beating = false;
    rig.runTo(6_400);
    assertThat(rig.sockets)
        .extracting(it -> it.address)
        .containsExactlyInAnyOrder("home", "a", "b", "c", "d", "near");
    rig.runTo(17_000);
    assertThat(rig.sockets).hasSize(1 + 5 + 6);
  }

  @Test
  void sitesThatDoNotAnswerAreDialedAgainInTurn() {
    PlayerRig joining = new PlayerRig(1, "home", "a", "b");
    joining.runTo(9_900);

    assertThat(joining.sockets.subList(3, joining.sockets.size()))
        .extracting(it -> it.address)
        .containsExactlyInAnyOrder("home", "a", "b");
  }

  @Test
  void sitesThatResetEveryDialDoNotKeepASilentOneFromItsTurn() {
    PlayerRig joining = new PlayerRig(1, "home", "a", "b");
    for (int ms = 10; ms < 60_000; ms += 10) {
      joining.runTo(ms);
      for (Socket socket : List.copyOf(joining.sockets)) {
        if (!socket.address.equals("home")) {
          joining.player.closed(socket, joining.nowUs);
        }
      }
    }

    assertThat(joining.sockets).filteredOn(it -> it.address.equals("home")).hasSize(1 + 5);
  }

  @Test
  void aSiteThatWakesAndClosesAnOldDialIsDialedAgainAtOnce() {
    PlayerRig joining = new PlayerRig(1, "home", "paused");
    joining.runTo(2_500);
    joining.player.closed(joining.sockets.get(1), joining.nowUs);

    assertThat(joining.sockets).filteredOn(it -> it.address.equals("paused")).hasSize(2);
  }

  @Test
  void aViewerDriftsHomeOnceHomeHasRoom() {
    rig.player.closed(home, rig.nowUs);
    rig.player.pause(rig.nowUs);
    Socket near =
        rig.last().welcome().base(10, 11).say(new Neighbors(List.of(new Neighbor("home", 0))));
    rig.runTo(40_000);
    assertThat(rig.sockets).hasSize(2);
    near.say(new Neighbors(List.of(new Neighbor("home", 100))));
    rig.runTo(55_000);
    assertThat(rig.sockets.get(2).address).isEqualTo("home");
    assertThat(near.open).isTrue();
  }

  @Test
  void aHomeThatIsSlowToAnswerIsDialedOnceInATry() {
    rig.player.closed(home, rig.nowUs);
    rig.player.pause(rig.nowUs);
    rig.last().welcome().base(10, 11).say(new Neighbors(List.of(new Neighbor("home", 100))));
    rig.runTo(30_000);

    assertThat(rig.sockets).filteredOn(it -> it.address.equals("home")).hasSize(2);
  }

  @Test
  void aRestartedPlayerPassesItsPredecessor() {
    PlayerRig restarted = new PlayerRig(1, "home");
    restarted.last().say(new Goodbye(Reason.SUPERSEDED, 41L << 32, "newer"));
    restarted.runTo(200);
    assertThat(restarted.last().hello.counter()).isGreaterThan(41L << 32);
  }

  @Test
  void aDialThatIsUnderWayDoesNotHideANewerPlayer() {
    home.beating = false;
    rig.runTo(3_400);
    home.say(new Goodbye(Reason.SUPERSEDED, home.hello.counter() + 1, "newer"));

    assertThat(rig.failures).hasSize(1);
  }

  @Test
  void aSeatedPlayerGivesWayToAnother() {
    home.say(new Goodbye(Reason.SUPERSEDED, home.hello.counter() + 1, "newer"));
    rig.runTo(5_000);
    assertThat(rig.failures)
        .extracting(PlayerException::kind)
        .containsExactly(PlayerException.Kind.SUPERSEDED);
    assertThat(rig.sockets).hasSize(1);
  }
}
