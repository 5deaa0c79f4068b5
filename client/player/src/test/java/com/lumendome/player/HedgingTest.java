package com.lumendome.player;

import static com.lumendome.player.PlayerRig.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Payload;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.MoveTo;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import com.lumendome.protocol.ViewerMessage.Want;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A player among sites that can all hedge. Its start is due at 2 s. */
class HedgingTest {
  private static final int HELD = 100;

  private final PlayerRig rig = new PlayerRig(1, "home", "a", "b", "c");
  private final Socket home = rig.last().hedging().welcome();

  @Test
  void aSecondSiteSendsOnlyWhatTheFirstHasNot() {
    Socket other = askedAfterAPieceOf(SHOW.base(0).payload());

    assertThat(other.asked().baseOffset()).isEqualTo(HELD);
    other.welcome().say(SHOW.head(0)).say(rest(SHOW.base(0).payload()));
    rig.runTo(2_000);
    assertThat(rig.frame().tiles().getFirst().payload()).isEqualTo(SHOW.tile(0, 0, 0));
    assertThat(rig.player.stats().rejected()).isZero();
  }

  @Test
  void aSegmentThatDidNotFitIsAskedForWhole() {
    int slots = TileBuffer.SEGMENTS_AHEAD + Hello.SPARE_SEGMENTS;
    home.base(0, slots + 1);
    rig.player.closed(home, rig.nowUs);

    assertThat(rig.last().hello.playhead().baseFrom()).isEqualTo(slots);
    assertThat(rig.last().hello.baseOffset()).isZero();
  }

  @Test
  void whenTwoSitesPiecesDoNotAddUpNeitherIsBlamedAndTheSegmentIsSentAgain() {
    Socket other = askedAfterAPieceOf(SHOW.base(1).payload());
    other.welcome().say(SHOW.head(0)).say(rest(SHOW.base(0).payload()));
    rig.runTo(400);

    assertThat(rig.player.stats().rejected()).isEqualTo(1);
    assertThat(rig.player.stats().bufferedUs()).isZero();
    assertThat(other.sent(Want.class).getLast().playhead().epoch()).isEqualTo(1);
    other.base(0, 1);
    assertThat(rig.player.stats().bufferedUs()).isEqualTo(1_000_000);
  }

  @Test
  void aSiteThatWasOnlyLateKeepsItsViewerAndNothingIsClosed() {
    Socket other = askedAfterAPieceOf(SHOW.base(0).payload());
    other.welcome().say(SHOW.head(0)).say(rest(SHOW.base(0).payload()));
    home.base(1, 4);
    rig.runTo(1_000);

    assertThat(rig.player.stats().site()).isEqualTo("home");
    assertThat(other.sent(Bid.class)).isEmpty();
    assertThat(other.sent(Rest.class)).hasSize(1);
    assertThat(rig.sockets).hasSize(2).allMatch(it -> it.open);
  }

  @Test
  void aSecondSiteThatShowsTheLinkToBeFastIsKeptUntilPlayIsSafe() {
    home.say(SHOW.head(0)).beating = false;
    rig.runTo(340);
    home.say(new BasePiece(0, 0, SHOW.base(0).payload().slice(0, 1)));
    rig.runTo(700);
    Socket other = rig.sockets.get(1).hedging().standBy("home").welcome();
    rig.runTo(800);
    home.say(new BasePiece(0, 1, SHOW.base(0).payload().slice(1, 1)));
    other.base(0, 1);
    rig.runTo(810);
    assertThat(other.sent(Rest.class)).isEmpty();
    other.base(1, 2);
    rig.runTo(820);

    assertThat(other.sent(Rest.class)).hasSize(1);
  }

  @Test
  void onASlowLinkASecondSiteIsRestedOnlyAtAPieceFromTheFirst() {
    Payload pack = SHOW.base(0).payload();
    home.say(SHOW.head(0)).beating = false;
    rig.runTo(350);
    Socket other = rig.last().hedging().standBy("home").welcome();
    other.beating = false;
    for (int offset = 0; offset < 6; offset++) {
      rig.runTo(600 + 300 * offset);
      home.say(new BasePiece(0, offset, pack.slice(offset, 1)));
    }
    rig.runTo(2_300);
    other.base(0, 1);
    rig.runTo(2_310);
    assertThat(other.sent(Rest.class)).isEmpty();
    home.say(new BasePiece(0, 6, pack.slice(6, 1)));
    rig.runTo(2_320);

    assertThat(other.sent(Rest.class)).hasSize(1);
  }

  @Test
  void aSiteThatRefusesIsAskedAgainWithNoHandshake() {
    PlayerRig joining = new PlayerRig(1, "home");
    Socket only = joining.last().hedging().say(Goodbye.of(Reason.FULL, "full")).standBy();
    assertThat(only.asked().need()).isEqualTo(Need.LAST_RESORT);
    only.say(Goodbye.of(Reason.FULL, "full")).standBy();
    joining.runTo(1_190);
    assertThat(only.sent(Start.class)).hasSize(1);
    joining.runTo(1_200);

    assertThat(only.sent(Start.class)).hasSize(2);
    assertThat(joining.sockets).hasSize(1);
  }

  @Test
  void sitesThatAnswerAndThenFailAreDialedTwiceEachAndThenOnceInTenSeconds() {
    for (int ms = 10; ms <= 60_000; ms += 10) {
      for (Socket socket : List.copyOf(rig.sockets)) {
        rig.player.closed(socket.hedging().standBy(), rig.nowUs);
      }
      rig.runTo(ms);
    }

    assertThat(rig.sockets).hasSizeBetween(20, 2 * 4 + 4 * 6);
  }

  @Test
  void sitesThatKeepRefusingAreAskedOnceASecondInAll() {
    PlayerRig joining = new PlayerRig(1, "home", "a", "b", "c");
    for (int ms = 10; ms <= 60_000; ms += 10) {
      for (Socket socket : List.copyOf(joining.sockets)) {
        if (socket.refusals < socket.asks()) {
          socket.refusals++;
          socket.hedging().say(Goodbye.of(Reason.FULL, "full")).standBy();
        }
      }
      joining.runTo(ms);
    }

    assertThat(joining.sockets).hasSize(4);
    assertThat(joining.sockets.stream().mapToInt(Socket::asks).sum()).isBetween(50, 2 * 4 + 60);
  }

  @Test
  void whenNoSiteHasASourceEachOtherIsDialedOnceAndInTurn() {
    home.slow(Slowness.NO_SOURCE);
    for (int sites = 2; sites <= 4; sites++) {
      rig.runTo(500 * (sites - 1));
      assertThat(rig.sockets).hasSize(sites);
      rig.last().slow(Slowness.NO_SOURCE).standBy("home");
    }
    rig.runTo(30_000);

    assertThat(rig.sockets).hasSize(4).allMatch(it -> it.sent(Start.class).isEmpty());
    assertThat(rig.player.trouble(rig.nowUs)).hasValue("the sites cannot reach the show's origins");
  }

  @Test
  void whenTwoSitesHaveNoSourceAThirdPlaysTheShowFromItsCache() {
    home.slow(Slowness.NO_SOURCE);
    rig.last().slow(Slowness.NO_SOURCE).standBy("home");
    assertThat(rig.sockets).hasSize(3);
    Socket third = rig.last().hedging().standBy("home");
    assertThat(third.sent(Start.class)).hasSize(1);
    third.welcome().base(0, 4);
    rig.runTo(2_000);

    assertThat(rig.player.stats().site()).isEqualTo(third.address);
    assertThat(rig.frame().tiles().getFirst().payload()).isEqualTo(SHOW.tile(0, 0, 0));
  }

  /** Sites that have lost their registrars say that they have no room, and yet send base layer. */
  @Test
  void aLatePlayerAsksASiteWithNoRoomInTimeToResume() {
    home.base(0, 10);
    rig.runTo(1_000);
    home.beating = false;
    rig.runTo(2_000, 500);
    Socket noSeats = rig.last().hedging().say(new Ready(0, List.of(rig.last().address)));
    assertThat(noSeats).isNotSameAs(home);

    assertThat(noSeats.sent(Start.class)).as("1 s after home's last word").hasSize(1);
    assertThat(noSeats.asked().need()).isEqualTo(Need.LAST_RESORT);
  }

  /** The last chance is 1.6 s after home's last word, and a late player allows three delays. */
  @ParameterizedTest(name = "a thread that runs every {0} ms asks at {1} ms")
  @CsvSource({"10, 2600", "130, 2300", "200, 2000"})
  void aSiteWithNoRoomIsAskedNoSoonerThanThePlayersDelaysRequire(int gapMs, int askedAtMs) {
    home.base(0, 10);
    rig.runTo(1_000);
    home.beating = false;
    rig.runTo(1_750, gapMs);
    Socket noSeats = rig.last().hedging().say(new Ready(0, List.of(rig.last().address)));
    assertThat(noSeats).isNotSameAs(home);
    rig.runTo(askedAtMs - gapMs, gapMs);
    assertThat(noSeats.sent(Start.class)).isEmpty();
    rig.runTo(askedAtMs, gapMs);

    assertThat(noSeats.sent(Start.class)).hasSize(1);
    assertThat(noSeats.asked().need()).isEqualTo(Need.LAST_RESORT);
  }

  @Test
  void aSecondAddressOfThePlayingSiteIsNeverAsked() {
    home.base(0, 10).leave = true;
    rig.runTo(10);
    Socket same = rig.last().hedging().say(new Ready(9, List.of("home")));

    assertThat(same.open).isFalse();
    assertThat(same.sent).isEmpty();
    assertThat(rig.last()).isNotSameAs(same);
  }

  @Test
  void aSteeredViewerMovesOnlyWithEnoughInHandAndKeepsHomeAsItsStandby() {
    home.base(0, 1);
    rig.runTo(510);
    home.say(new MoveTo("host"));
    assertThat(rig.sockets).hasSize(1);

    home.base(1, 2);
    rig.runTo(520);
    home.base(2, 3);
    Socket host = rig.last().hedging().standBy("home");
    assertThat(host.asked().can(Ability.INVITED)).isTrue();
    assertThat(host.asked().playhead().baseFrom()).as("as of the ask, not the dial").isEqualTo(3);
    host.welcome().base(3, 4);
    assertThat(rig.player.stats().site()).isEqualTo("host");
    assertThat(home.sent).endsWith(new Rest());
    assertThat(home.open).isTrue();
  }

  @Test
  void aViewerIsSteeredAwayFromHomeSixTimesAndThenOnceAMinute() {
    home.base(0, 10);
    rig.player.pause(rig.nowUs);
    Socket playing = home;
    for (int move = 0; move < 8; move++) {
      rig.runTo(1_000 + 500 * move);
      playing.say(new MoveTo("host" + move));
      if (rig.last().address.equals("host" + move)) {
        playing = rig.last().hedging().standBy().welcome().base(9, 10);
      }
    }
    assertThat(rig.player.stats().moves()).isEqualTo(6);

    rig.runTo(61_000);
    playing.say(new MoveTo("late"));
    assertThat(rig.last().address).isEqualTo("late");
  }

  /** Home sends the beginning of a base layer and then none, so another site is asked. */
  private Socket askedAfterAPieceOf(Payload pack) {
    home.say(SHOW.head(0)).say(new BasePiece(0, 0, pack.slice(0, HELD)));
    rig.runTo(340);
    assertThat(rig.sockets).hasSize(1);
    rig.runTo(350);
    return rig.last().hedging().standBy("home");
  }

  private static BasePiece rest(Payload pack) {
    return new BasePiece(0, HELD, pack.slice(HELD, pack.length() - HELD));
  }
}
