package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Bid;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final Goodbye FULL = Goodbye.of(Reason.FULL, "full");

  private final PlayerRig rig = playing(1, new Neighbor("near", 400));
  private final Socket home = rig.last();

  @Test
  void silenceIsNoticedAt430Ms() {
    home.beating = false;
    rig.runTo(3_420);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(3_430);
    assertThat(rig.last().address).isEqualTo("near");
    assertThat(rig.last().hello.need()).isEqualTo(Need.DISPLACED);
    assertThat(rig.last().hello.playhead().baseFrom()).isEqualTo(10);
    assertThat(home.open).isTrue();
    rig.last().welcome();
    assertThat(home.open).isFalse();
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
    for (int ms = 3_010; ms <= 4_030; ms += 10) {
      assertThat(rig.sockets).hasSize(1);
      rig.player.heldUp(5_000_000, ms * 1_000L);
      rig.runTo(ms);
    }

    assertThat(rig.last().address).isEqualTo("near");
  }

  @Test
  void aPlayerThatIsBehindGivesItsHandshakeLonger() {
    PlayerRig joining = new PlayerRig(1, "home", "near");
    for (int ms = 10; ms <= 1_400; ms += 10) {
      assertThat(joining.sockets).hasSize(1);
      joining.player.heldUp(200_000, ms * 1_000L);
      joining.runTo(ms);
    }

    assertThat(joining.last().address).isEqualTo("near");
  }

  @Test
  void aPlayerThatIsBehindBidsForNothingWhileItsBaseLayerIsShort() {
    rig.player.heldUp(200_000, rig.nowUs);
    rig.runTo(3_600);
    assertThat(home.sent(Bid.class).getLast().windows()).isNotEmpty();

    rig.runTo(9_100);
    rig.player.heldUp(200_000, rig.nowUs);
    rig.runTo(9_150);
    assertThat(home.sent(Bid.class).getLast().windows()).isEmpty();

    home.base(10, 12);
    rig.runTo(9_200);
    assertThat(home.sent(Bid.class).getLast().windows()).isNotEmpty();
  }

  @Test
  void aPlayerThatIsFarBehindBidsForNothingWhateverItsBuffer() {
    rig.player.heldUp(500_000, rig.nowUs);
    rig.runTo(3_790);
    assertThat(home.sent(Bid.class).getLast().windows()).isEmpty();

    rig.runTo(3_820);
    assertThat(home.sent(Bid.class).getLast().windows()).isNotEmpty();
  }

  @Test
  void anAttemptIsCalledOffIfHomeSpeaksFirst() {
    home.beating = false;
    rig.runTo(3_600);
    home.beating = true;
    rig.runTo(3_620);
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
    rig.runTo(10_600);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(10_800);
    assertThat(rig.last().address).isEqualTo("near");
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
      rig.player.closed(rig.last(), rig.nowUs);
      rig.runTo(ms);
    }
    assertThat(rig.sockets).hasSizeBetween(20, 50);
  }

  @Test
  void sitesThatAreTooBusyToAnswerAreDialedOnceInThreeSeconds() {
    home.say(
        new SiteMessage.Neighbors(
            Stream.of("a", "b", "c", "d").map(site -> new Neighbor(site, 9)).toList()));
    home.beating = false;
    rig.runTo(6_000);
    assertThat(rig.sockets).hasSize(1 + 3);
    rig.runTo(17_000);
    assertThat(rig.sockets).hasSize(1 + 3 + 4);
  }

  @Test
  void aViewerDriftsHomeOnceHomeHasRoom() {
    rig.player.closed(home, rig.nowUs);
    rig.player.pause(rig.nowUs);
    Socket near = rig.last().welcome().say(new Neighbors(List.of(new Neighbor("home", 0))));
    rig.runTo(40_000);
    assertThat(rig.sockets).hasSize(2);
    near.say(new Neighbors(List.of(new Neighbor("home", 100))));
    rig.runTo(55_000);
    assertThat(rig.sockets.get(2).address).isEqualTo("home");
    assertThat(near.open).isTrue();
  }

  @Test
  void aRestartedPlayerPassesItsPredecessor() {
    PlayerRig restarted = new PlayerRig(1, "home");
    restarted.last().say(new Goodbye(Reason.SUPERSEDED, 41, "newer"));
    restarted.runTo(200);
    assertThat(restarted.last().hello.counter()).isEqualTo(42);
  }

  @Test
  void aSeatedPlayerGivesWayToAnother() {
    home.say(new Goodbye(Reason.SUPERSEDED, 2, "newer"));
    rig.runTo(5_000);
    assertThat(rig.failures)
        .extracting(PlayerException::kind)
        .containsExactly(PlayerException.Kind.SUPERSEDED);
    assertThat(rig.sockets).hasSize(1);
  }

  /** A player at 3 s, with ten segments in hand. */
  private static PlayerRig playing(long seed, Neighbor... neighbors) {
    PlayerRig rig = new PlayerRig(seed, "home");
    rig.last().welcome().base(0, 10).say(new Neighbors(List.of(neighbors)));
    rig.runTo(3_000);
    return rig;
  }
}
