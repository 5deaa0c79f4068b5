package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.List;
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
  void oneThatOpensTogetherWithItsRivalDoesNotFleeToAnotherRegion() {
    PlayerRig twin = new PlayerRig(1, List.of("home"), List.of("far"));
    for (int round = 1; round <= 5; round++) {
      twin.last().welcome().base(round - 1, round).beating = false;
      twin.runTo(20 * round - 10);
      twin.last().say(new Goodbye(Reason.SUPERSEDED, round * RIVAL.counter(), "newer"));
      twin.runTo(20 * round);
    }
    twin.runTo(1_300);

    assertThat(twin.sockets).hasSize(6).allMatch(it -> it.address.equals("home"));
  }

  @Test
  void itGivesWayWhileTheRegistrarsAreDown() {
    PlayerRig unseated = new PlayerRig(1, "home");
    unseated.last().welcome().base(0, 10).standing = Standing.CUT_OFF;
    unseated.runTo(3_000);
    unseated.sockets.getFirst().say(RIVAL);

    assertThat(unseated.failures)
        .extracting(PlayerException::kind)
        .containsExactly(PlayerException.Kind.SUPERSEDED);
  }

  /** Passing a rival must not make it new again, or two players would take turns for ever. */
  @Test
  void oneThatPassedItsRivalAtTwoSecondsGivesWayAtThree() {
    PlayerRig unseated = new PlayerRig(1, "home");
    Socket first = unseated.last().welcome().base(0, 10);
    first.standing = Standing.CUT_OFF;
    unseated.runTo(2_000);
    first.say(RIVAL);
    unseated.runTo(2_010);
    Socket second = unseated.last().welcome();
    assertThat(second.hello.counter()).isGreaterThan(RIVAL.counter());
    second.standing = Standing.CUT_OFF;
    unseated.runTo(3_000);
    second.say(new Goodbye(Reason.SUPERSEDED, 2 * RIVAL.counter(), "newer"));

    assertThat(unseated.failures)
        .extracting(PlayerException::kind)
        .containsExactly(PlayerException.Kind.SUPERSEDED);
  }

  @Test
  void oneThatHasJustBegunWithoutRegistrarsPassesItsPredecessor() {
    PlayerRig unseated = new PlayerRig(1, "home");
    unseated.last().welcome().base(0, 10).standing = Standing.CUT_OFF;
    unseated.runTo(2_800);
    unseated.sockets.getFirst().say(RIVAL);

    assertThat(unseated.failures).isEmpty();
    assertThat(unseated.last().hello.counter()).isGreaterThan(RIVAL.counter());
  }

  @Test
  void aPausedPlayerLeavesItsSiteToAnotherPausedOneUntilItIsResumed() {
    pauseAndHear(new Goodbye(Reason.IDLE, RIVAL.counter(), "another"));
    assertThat(rig.sockets).containsExactly(home);
    assertThat(rig.player.trouble(rig.nowUs)).isEmpty();

    rig.player.resume(rig.nowUs);
    assertThat(rig.sockets).hasSizeGreaterThan(1);
  }

  @Test
  void aPausedPlayerThatHasLeftItsSiteComesBackForASeek() {
    pauseAndHear(new Goodbye(Reason.IDLE, RIVAL.counter(), "another"));
    assertThat(rig.sockets).containsExactly(home);
    rig.player.seek(4_000_000, rig.nowUs, rig.nowUs);

    assertThat(rig.sockets).hasSizeGreaterThan(1);
  }

  @Test
  void aPausedPlayerThatWasOnlyUnheardReconnects() {
    pauseAndHear(Goodbye.of(Reason.IDLE, "nothing was heard"));

    assertThat(rig.sockets).hasSizeGreaterThan(1);
  }

  /** An application that replaces its player opens the new one while the old one is closing. */
  @Test
  void aPlayerThatIsClosingReportsNoRivalAndSavesItsTraceElsewhere() {
    rig.player.leave(rig.nowUs);
    home.say(RIVAL);
    rig.runTo(3_100);
    Socket other = rig.last().welcome();
    rig.runTo(3_200);

    assertThat(rig.failures).isEmpty();
    assertThat(other.hello.counter()).isLessThan(RIVAL.counter());
    assertThat(other.sent(Upload.class)).isNotEmpty();
  }

  @Test
  void aSupersededPlayerSavesTheEndOfItsTraceOnAStandby() {
    home.say(RIVAL);
    assertThat(rig.failures).hasSize(1);
    assertThat(rig.player.hasLeft()).isFalse();
    Socket standby = rig.standbys.getLast().standBy();
    assertThat(standby.address).isEqualTo("home");
    assertThat(standby.sent(Upload.class))
        .flatMap(it -> TraceChunk.decode(it.chunk()).samples())
        .anyMatch(it -> it.mediaMs() >= 950);

    for (Upload upload : standby.sent(Upload.class)) {
      standby.say(new Receipt(Digest.of(upload.chunk()), Outcome.SAVED));
    }
    assertThat(rig.saved).hasSameSizeAs(standby.sent);
    assertThat(rig.player.hasLeft()).isTrue();
    rig.runTo(30_000);
    assertThat(rig.standbys).containsExactly(standby).noneMatch(it -> it.open);
    assertThat(rig.sockets).containsExactly(home);
  }

  @Test
  void itTriesEachSiteOnceForThatAndThenAfterEverLongerRests() {
    home.say(RIVAL);
    rig.runTo(13_000);

    assertThat(rig.standbys)
        .noneMatch(it -> it.open)
        .map(it -> it.address)
        .containsExactly("home", "alias");
    assertThat(rig.player.hasLeft()).isTrue();
    assertThat(rig.player.stats().pendingChunks()).isOne();

    rig.runTo(100_000);
    assertThat(rig.standbys).as("after rests of 5, 10 and 20 s").hasSize(2 * 4);
    rig.player.close();
    rig.runTo(300_000);
    assertThat(rig.standbys).hasSize(2 * 4).noneMatch(it -> it.open);
  }

  @Test
  void norDoesItReportARefusal() {
    Goodbye revoked = Goodbye.of(Reason.BAD_TICKET, "revoked");
    rig.player.leave(rig.nowUs);
    home.say(revoked);
    rig.runTo(3_100);
    rig.last().say(revoked);

    assertThat(rig.player.hasLeft()).isTrue();
    assertThat(rig.failures).isEmpty();
  }

  private void pauseAndHear(Goodbye goodbye) {
    rig.player.pause(rig.nowUs);
    for (Upload upload : home.sent(Upload.class)) {
      home.say(new Receipt(Digest.of(upload.chunk()), Outcome.SAVED));
    }
    home.say(goodbye);
    rig.runTo(30_000);
  }
}
