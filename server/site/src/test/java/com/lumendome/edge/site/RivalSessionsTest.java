package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.TilePiece;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two connections of one viewer: only one that is alive and playing supersedes the other. */
class RivalSessionsTest {
  private final SiteRig rig = new SiteRig(new Auction());
  private final SeatKeeper elsewhere = rig.keeperOf("s2");
  private final Viewer ann = rig.new Viewer("ann", 5, Need.NEWCOMER);

  RivalSessionsTest() {
    rig.run(3_000);
  }

  @Test
  void aPausedSessionGivesWayToAPlayerWithALowerCounter() {
    ann.paused = true;
    rig.run(500);

    assertThat(rig.new Viewer("ann", 1, Need.DISPLACED).closed).isFalse();
    assertThat(goodbyes(ann)).containsExactly(Reason.SUPERSEDED);
  }

  @Test
  void aSilentSessionGivesWayToAPlayerWithALowerCounter() {
    ann.bidding = false;
    rig.run(1_250);

    assertThat(rig.new Viewer("ann", 1, Need.DISPLACED).closed).isFalse();
  }

  @Test
  void aPausedHelloStopsNoPausedPlayer() {
    ann.paused = true;
    rig.run(500);
    rig.startsPaused = true;
    rig.new Viewer("ann", 9, Need.DISPLACED);

    assertThat(goodbyes(ann)).containsExactly(Reason.IDLE);
  }

  @Test
  void aBacklogOfBidsSupersedesNobody() {
    ann.bidding = false;
    rig.run(3_000);
    ann.bid(false);
    ann.bid(false);

    assertThat(goodbyes(rig.new Viewer("ann", 1, Need.DISPLACED))).containsExactly(Reason.IDLE);
  }

  @Test
  void aPausedSessionLosesItsSeatToALowerCounterAtAnotherSite() {
    ann.paused = true;
    rig.run(500);

    assertThat(isWonWithin(elsewhere.claim("ann", 1, 0, rig.nowUs), 1_500)).isTrue();
  }

  @Test
  void aSilentSessionLosesItsSeatToALowerCounterAtAnotherSite() {
    ann.bidding = false;
    rig.run(1_400);

    assertThat(isWonWithin(elsewhere.claim("ann", 1, 0, rig.nowUs), 1_500)).isTrue();
  }

  @Test
  void aClaimThatIsNotRenewedStopsNobody() {
    Seat stale = elsewhere.claim("ann", 9, 0, rig.nowUs);
    rig.run(100);
    elsewhere.drop(stale);
    rig.run(4_000);

    assertThat(goodbyes(ann)).isEmpty();
    assertThat(rig.site.status().seated()).isOne();
  }

  @Test
  void aClaimThatLastsSupersedesTheSession() {
    elsewhere.claim("ann", 9, 0, rig.nowUs);
    rig.run(2_500);

    assertThat(goodbyes(ann)).containsExactly(Reason.SUPERSEDED);
  }

  @Test
  void aRestGivesUpTheSeatAtOnce() {
    rig.site.receive(ann.session, new ViewerMessage.Rest(), rig.nowUs);
    ann.bidding = false;

    assertThat(isWonWithin(elsewhere.claim("ann", 9, 0, rig.nowUs), 150)).isTrue();
  }

  @Test
  void aPictureThatIsPausedFromTheHelloOnSharpens() {
    rig.startsPaused = true;
    Viewer bob = rig.join("bob", Need.DISPLACED);
    rig.run(1_500);

    assertThat(bob.got(TilePiece.class)).isNotEmpty();
  }

  @Test
  void aPausedBidTakesTheSeatFromNobodyWhoPlays() {
    Seat playing = elsewhere.claim("bob", 1, 0, rig.nowUs);
    rig.run(100);
    rig.startsPaused = true;
    Viewer paused = rig.new Viewer("bob", 9, Need.DISPLACED);
    rig.run(3_000);

    assertThat(playing.covers(rig.nowUs - 2_900_000, rig.nowUs)).isTrue();
    assertThat(paused.got(TilePiece.class)).isEmpty();
  }

  @Test
  @KnownBug(journal = "late-dial-of-dead-player", failsWith = "told to the living player")
  void theHelloOfAPlayerThatNeverBidsStopsNobody() {
    Viewer dead = rig.new Viewer("ann", 9, Need.DISPLACED);
    dead.bidding = false;
    rig.run(5_000);

    assertThat(goodbyes(ann)).as("told to the living player").doesNotContain(Reason.SUPERSEDED);
  }

  @Test
  @KnownBug(journal = "two-sites-play-one-link", failsWith = "players that still get base layer")
  void onePlayerOfAViewerPlaysWhileTheRegistrarsAreDown() {
    SiteRig other = new SiteRig(new Auction());
    rig.registrarUp = false;
    other.registrarUp = false;
    List<Viewer> players = List.of(ann, other.new Viewer("ann", 9, Need.NEWCOMER));
    rig.run(10_000);
    other.run(10_000);
    players.forEach(player -> player.received.clear());
    rig.run(3_000);
    other.run(3_000);

    assertThat(players.stream().filter(player -> !player.got(BasePiece.class).isEmpty()).count())
        .as("players that still get base layer")
        .isLessThan(2);
  }

  private boolean isWonWithin(Seat seat, int ms) {
    rig.run(ms);
    return seat.covers(rig.nowUs, rig.nowUs);
  }

  private static List<Reason> goodbyes(Viewer viewer) {
    return viewer.got(Goodbye.class).stream().map(Goodbye::reason).toList();
  }
}
