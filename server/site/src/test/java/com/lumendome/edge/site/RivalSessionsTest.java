package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.TilePiece;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    Viewer player = rig.new Viewer("ann", 1, Need.DISPLACED);
    assertThat(ann.session.open()).as("it loses its place at the hello").isFalse();
    ann.received.clear();
    player.bid(false);
    rig.run(25);

    assertThat(ann.received).containsExactly(Roster.displaced(1, true));
    assertThat(ann.closed).isTrue();
    assertThat(player.closed).isFalse();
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
  void theHelloOfAPlayerThatNeverBidsStopsNobody() {
    Viewer dead = rig.new Viewer("ann", 9, Need.DISPLACED);
    dead.bidding = false;
    rig.run(1_000);

    assertThat(goodbyes(ann)).containsExactly(Reason.IDLE);
    assertThat(ann.closed).isTrue();
    assertThat(rig.new Viewer("ann", 6, Need.DISPLACED).closed).isFalse();
  }

  @Test
  void theHelloOfAPlayerThatNeverBidsStopsNobodyWhoComesLater() {
    rig.new Viewer("bob", 9, Need.DISPLACED).bidding = false;
    rig.run(100);

    assertThat(goodbyes(rig.new Viewer("bob", 1, Need.DISPLACED))).containsExactly(Reason.IDLE);
  }

  @Test
  void theLoserIsSentNothingUntilTheWinnerHasBid() {
    Viewer winner = rig.new Viewer("ann", 9, Need.DISPLACED);
    winner.bidding = false;
    ann.received.clear();
    rig.run(900);
    assertThat(ann.received).isEmpty();
    winner.bid(false);
    rig.run(25);

    assertThat(ann.got(Goodbye.class))
        .extracting(Goodbye::reason, Goodbye::counter)
        .containsExactly(tuple(Reason.SUPERSEDED, 9L));
    assertThat(ann.closed).isTrue();
  }

  @Test
  void aHedgeByAFreshDialThatIsTakenBackStopsNobody() {
    Viewer hedge = rig.new Viewer("ann", 9, Need.DISPLACED);
    hedge.bidding = false;
    rig.run(100);
    hedge.want();
    rig.run(100);
    rig.site.closed(hedge.session);
    rig.run(25);

    assertThat(goodbyes(ann)).containsExactly(Reason.IDLE);
  }

  @ParameterizedTest(name = "registrar up for the older: {0}, for the newer: {1}")
  @CsvSource({"false, false", "true, false", "false, true"})
  void neighborsWithoutRegistrarsLetOnlyTheNewerPlayerPlay(boolean upHere, boolean upThere) {
    SiteRig other = neighbor(upHere, upThere);
    Viewer newer = other.new Viewer("ann", 9, Need.NEWCOMER);
    runTogether(other, 2_250);

    assertThat(goodbyes(ann)).containsExactly(Reason.SUPERSEDED);
    assertThat(newer.closed).isFalse();
  }

  @Test
  void aPlayerThatDiesAtASiteWithoutRegistrarsStopsNobody() {
    SiteRig other = neighbor(false, false);
    Viewer dead = other.new Viewer("ann", 9, Need.NEWCOMER);
    runTogether(other, 250);
    dead.bidding = false;
    runTogether(other, 3_500);

    assertThat(goodbyes(ann)).isEmpty();
  }

  @Test
  void aBacklogOfANeighborsClaimsStopsNobody() {
    SiteRig other = neighbor(false, false);
    other.new Viewer("ann", 9, Need.NEWCOMER);
    other.run(5_000);
    other.toNeighbors.forEach(message -> rig.site.receive("s2", message, rig.nowUs));
    rig.run(3_000);

    assertThat(goodbyes(ann)).isEmpty();
  }

  @Test
  void aPausedPlayerAtASiteWithoutRegistrarsStopsNobody() {
    SiteRig other = neighbor(false, false);
    other.startsPaused = true;
    other.new Viewer("ann", 9, Need.NEWCOMER);
    runTogether(other, 5_000);

    assertThat(goodbyes(ann)).isEmpty();
  }

  /** Both get the base layer, since neither site can tell that it is not the only one. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void atSitesThatDoNotHearEachOtherOnlyAPlayerWithASeatGetsGrants(
      boolean registrarUpHere, int granted) {
    SiteRig other = neighbor(registrarUpHere, false);
    List<Viewer> players = List.of(ann, other.new Viewer("ann", 9, Need.NEWCOMER));
    rig.run(10_000);
    other.run(10_000);
    players.forEach(player -> player.received.clear());
    rig.run(3_000);
    other.run(3_000);

    assertThat(players).allMatch(player -> !player.got(BasePiece.class).isEmpty());
    assertThat(players).filteredOn(player -> !player.got(Grant.class).isEmpty()).hasSize(granted);
  }

  /** Each site knows the other as s2, and has a registrar of its own. */
  private SiteRig neighbor(boolean registrarUpHere, boolean registrarUpThere) {
    SiteRig other = new SiteRig(new Auction());
    List.of(rig, other).forEach(it -> it.site.neighbors(Map.of("s2", "ws://s2")));
    rig.registrarUp = registrarUpHere;
    other.registrarUp = registrarUpThere;
    runTogether(other, 3_000);
    return other;
  }

  private void runTogether(SiteRig other, int ms) {
    for (int doneMs = 0; doneMs < ms; doneMs += 25) {
      runAndDeliver(rig, other);
      runAndDeliver(other, rig);
    }
  }

  private static void runAndDeliver(SiteRig from, SiteRig to) {
    from.run(25);
    from.toNeighbors.forEach(message -> to.site.receive("s2", message, to.nowUs));
    from.toNeighbors.clear();
  }

  private boolean isWonWithin(Seat seat, int ms) {
    rig.run(ms);
    return seat.covers(rig.nowUs, rig.nowUs);
  }

  private static List<Reason> goodbyes(Viewer viewer) {
    return viewer.got(Goodbye.class).stream().map(Goodbye::reason).toList();
  }
}
