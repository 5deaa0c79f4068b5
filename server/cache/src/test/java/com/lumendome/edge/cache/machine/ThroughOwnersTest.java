package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.peers.PeerOutbox;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.ReadAhead;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site asks of its owner, and what of the store and the origins. */
class ThroughOwnersTest {
  private final CacheRig rig = new CacheRig(false);

  @Test
  void theSegmentsOwnerTakesACrowdsLevelFromAStoreInOneRange() {
    rig.cache.useStores(List.of("store"), 0);

    askedForCrowd(3, Pieces.piece(40, 1), OwnerRank.FLEET);
    askedForCrowd(3, Pieces.piece(7, 1), OwnerRank.FLEET);

    assertThat(tiles(rig.store.asked))
        .singleElement()
        .isEqualTo(Pieces.between(Pieces.piece(0, 1), Pieces.piece(71, 1)).numbers());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneViewerSharesTheCopyOfACrowdThatItsSiteHasHeardOf(boolean hasStore) {
    rig.cache.useStores(hasStore ? List.of("store") : List.of(), 0);
    letTheNeighborOwnAll();
    rig.soon(() -> rig.open().tile(3, 8, 1));
    assertThat(tiles(rig.neighbor.asked)).isEmpty();

    askedForCrowd(3, Pieces.piece(8, 1), OwnerRank.REGION);
    rig.soon(() -> rig.open().tile(3, 9, 1));

    assertThat(tiles(rig.neighbor.asked)).hasSize(1);
  }

  @Test
  void aCrowdThatWaitsInALobbyStaysACrowd() {
    letTheNeighborOwnAll();
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e4f, 0, 0));
    rig.pass(2_000);
    IntStream.range(0, ReadAhead.CROWD).forEach(_ -> rig.open().playing(0));
    rig.pass(20_000);
    rig.neighbor.asked.clear();

    rig.soon(() -> rig.open().tile(0, 9, 5));

    assertThat(tiles(rig.neighbor.asked)).hasSize(1);
  }

  @Test
  void aBaseLayerWaitsForAnOwnerOnlyWhileTheOriginsCouldStillBeInTime() {
    letTheNeighborOwnAll();
    rig.neighbor.readMs = () -> CacheRig.HUNG;
    IntStream.range(0, ReadAhead.CROWD).forEach(_ -> rig.open().playing(0));

    rig.open().hasBase(9, 5_000_000);
    rig.pass(2_400);
    assertThat(rig.fromOrigins()).doesNotContain(new Wanted.Head(ID, 9));

    rig.pass(200);
    assertThat(rig.open().base(9)).isNotNull();
  }

  @Test
  void behindNarrowOriginsAWarmingLeavesOnlyAnOwnerThatKeepsFailing() {
    letTheNeighborOwnAll();
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e9f, 1, 0));
    rig.neighbor.answers =
        wanted ->
            wanted instanceof Wanted.Tiles
                ? new Answer.Failed(Answer.Reason.REFUSED, "its origins are silent")
                : CacheRig.truth(wanted);
    rig.pass(2_000);

    rig.cache.warm(ID, 3, Waiter.nobody());
    rig.pass(14_000);
    assertThat(tiles(rig.fromOrigins())).isEmpty();

    rig.pass(10_000);
    assertThat(tiles(rig.fromOrigins())).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWarmingLeavesAnOwnerThatStaysFullUnlessTheOriginsAreNarrow(boolean narrow) {
    letTheNeighborOwnAll();
    if (narrow) {
      rig.bothOrigins(origin -> origin.load = new SourceLoad(1e9f, 1, 0));
    }
    rig.neighbor.answers =
        wanted ->
            wanted instanceof Wanted.Tiles
                ? PeerOutbox.refusal(FetchClass.BACKGROUND)
                : CacheRig.truth(wanted);
    rig.pass(2_000);

    rig.cache.warm(ID, 3, Waiter.nobody());
    rig.pass(2_900);
    assertThat(tiles(rig.fromOrigins())).isEmpty();

    rig.pass(1_100);
    assertThat(tiles(rig.fromOrigins()).isEmpty()).isEqualTo(narrow);
  }

  @Test
  void aFewLatePingsDoNotBindAWarmingToAFullOwnerForLong() {
    letTheNeighborOwnAll();
    rig.neighbor.answers = _ -> PeerOutbox.refusal(FetchClass.BACKGROUND);
    rig.pass(2_000);
    rig.bothOrigins(origin -> origin.pingExtraMs = 80);
    rig.pass(12_000);
    rig.bothOrigins(origin -> origin.pingExtraMs = 0);

    rig.cache.warm(ID, 3, Waiter.nobody());
    rig.pass(4_000);
    assertThat(tiles(rig.fromOrigins())).isEmpty();

    rig.pass(6_000);
    assertThat(tiles(rig.fromOrigins())).isNotEmpty();
  }

  @Test
  void aWarmingDoesNotStayWithAFullOwnerForTheSakeOfATrickle() {
    letTheNeighborOwnAll();
    rig.neighbor.answers =
        wanted ->
            wanted instanceof Wanted.Tiles tiles && tiles.segment() == 3
                ? PeerOutbox.refusal(FetchClass.BACKGROUND)
                : CacheRig.truth(wanted);
    rig.pass(2_000);

    for (int segment = 3; segment < 7; segment++) {
      rig.cache.warm(ID, segment, Waiter.nobody());
      rig.pass(1_000);
    }

    assertThat(tiles(rig.fromOrigins())).isNotEmpty();
  }

  @Test
  void aWarmingGoesBackToItsOwnerWhileTheOriginsTurnItAway() {
    letTheNeighborOwnAll();
    rig.neighbor.answers =
        wanted ->
            wanted instanceof Wanted.Tiles
                ? PeerOutbox.refusal(FetchClass.BACKGROUND)
                : CacheRig.truth(wanted);
    rig.bothOrigins(origin -> origin.answers = rig.neighbor.answers);
    rig.pass(2_000);
    rig.cache.warm(ID, 3, Waiter.nobody());
    rig.soon(() -> tiles(rig.fromOrigins()).isEmpty() ? null : true);
    rig.pass(100);

    rig.bothOrigins(origin -> origin.asked.clear());
    rig.neighbor.asked.clear();
    rig.pass(2_500);

    assertThat(tiles(rig.fromOrigins())).isEmpty();
    assertThat(tiles(rig.neighbor.asked)).isNotEmpty();
  }

  @Test
  void aCrowdsTileLeavesASlowOwnerAndTheNextGoesRoundIt() {
    letTheNeighborOwnAll();
    rig.soon(() -> rig.open().tile(3, 8, 1));
    askedForCrowd(3, Pieces.piece(8, 1), OwnerRank.REGION);
    rig.neighbor.readMs = () -> CacheRig.HUNG;

    assertThat(rig.waitMs(() -> rig.open().tile(3, 9, 1))).isBetween(200L, 700L);
    assertThat(rig.waitMs(() -> rig.open().tile(3, 10, 1))).isLessThan(50L);
    assertThat(tiles(rig.neighbor.asked)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0.5, false", "1, true"})
  void aSiteThatOwnsNothingIsAskedForABaseLayerOnlyIfItHasThemAll(double share, boolean asked) {
    letTheNeighborHave(share);

    rig.open().hasBase(9, 0);
    rig.pass(100);

    assertThat(rig.open().base(9)).isNotNull();
    assertThat(rig.neighbor.asked.contains(new Wanted.Head(ID, 9))).isEqualTo(asked);
    assertThat(rig.fromOrigins().contains(new Wanted.Head(ID, 9))).isEqualTo(!asked);
  }

  @Test
  void aShowsOwnFilesGoRoundSuchASiteIfItHangs() {
    letTheNeighborHave(1);
    rig.neighbor.readMs = () -> CacheRig.HUNG;

    assertThat(rig.waitMs(() -> rig.cache.show(ID))).isLessThan(300);
    assertThat(rig.neighbor.asked).contains(new Wanted.ShowFiles(ID));
  }

  @Test
  void aBaseLayerGoesRoundSuchASiteIfItHangs() {
    letTheNeighborHave(1);
    rig.open();
    rig.neighbor.readMs = () -> CacheRig.HUNG;

    rig.open().hasBase(9, 0);
    rig.pass(500);

    assertThat(rig.neighbor.asked).contains(new Wanted.Head(ID, 9));
    assertThat(rig.open().base(9)).isNotNull();
  }

  @Test
  void suchASiteIsAskedEvenIfItHasJustRefusedSomethingElse() {
    letTheNeighborHave(1);
    rig.open();
    rig.neighbor.answers = _ -> PeerOutbox.refusal(FetchClass.BASE_DUE);
    rig.open().hasBase(9, 0);
    rig.pass(100);

    rig.open().hasBase(50, 0);
    rig.pass(100);

    assertThat(rig.neighbor.asked).contains(new Wanted.Head(ID, 50));
  }

  @Test
  void aSecondSuchSiteStandsInForOneWhoseRegionIsLost() {
    CacheRig.Far far = new CacheRig.Far();
    rig.sources.put("s3", far);
    rig.cache.useSites(
        new FeedingFleet(
            new FleetEdge("s1", "s1", "r", 1e12),
            true,
            List.of(new FleetEdge("s2", "s2", "r", 1), new FleetEdge("s3", "s3", "far", 1))));
    letTheNeighborHave(1);
    rig.open();
    rig.neighbor.dead = true;

    rig.open().hasBase(9, 0);
    rig.pass(250);

    assertThat(rig.open().base(9)).isNotNull();
    assertThat(rig.neighbor.asked).contains(new Wanted.Head(ID, 9));
    assertThat(rig.fromOrigins()).doesNotContain(new Wanted.Head(ID, 9));
  }

  @Test
  void behindNarrowOriginsAShowsOwnFilesComeFromSuchASiteToo() {
    letTheNeighborHave(1);

    rig.open();

    assertThat(rig.fromOrigins()).isEmpty();
  }

  @Test
  void alsoToTheFleetsOwnerOfASegment() {
    letTheNeighborHave(1);

    rig.cache.serve(
        new PeerRequest.ForHead(ID, 9, true),
        new Urgency(FetchClass.BASE_AHEAD, 3_000, 0, OwnerRank.FLEET.number, false),
        _ -> {});
    rig.pass(100);

    assertThat(rig.fromOrigins()).containsExactly(new Wanted.Head(ID, 9));
  }

  @Test
  void aRushSparesTheOriginsBeforeTheyCanTellOfIt() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e4f, 0, 0));
    rig.cache.useSharesOnDisk((_, _) -> 1);
    rig.pass(2_000);
    rig.open();
    assertThat(rig.neighbor.asked).isEmpty();

    IntStream.of(10, 20, 30).forEach(segment -> rig.open().hasBase(segment, 0));
    rig.pass(100);

    assertThat(rig.fromOrigins())
        .contains(new Wanted.Head(ID, 10))
        .doesNotContain(new Wanted.Head(ID, 30));
  }

  @Test
  void aSiteTellsOfABaseLayerOnceItHasCopiedMostOfIt() {
    rig.open().playing(0);
    rig.pass(1_500);
    assertThat(rig.cache.keptBaseShares()).isEmpty();

    for (int segment = 1; segment < 8; segment++) {
      rig.open().playing(segment);
      rig.pass(1_000);
    }

    assertThat(rig.cache.keptBaseShares()).containsKey(ID);
    assertThat(rig.cache.sharpShares()).isEmpty();
  }

  private void letTheNeighborHave(double share) {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e9f, 1, 0));
    rig.cache.useSharesOnDisk((_, _) -> share);
    rig.pass(2_000);
  }

  private void letTheNeighborOwnAll() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    FleetEdge neighbor = new FleetEdge("s2", "s2", "r", 1e12);
    rig.cache.useSites(
        new FeedingFleet(new FleetEdge("s1", "s1", "r", 1e3), true, List.of(neighbor)));
  }

  private void askedForCrowd(int segment, int piece, OwnerRank as) {
    rig.cache.serve(
        new PeerRequest.ForPieces(ID, segment, new Pieces(piece), 100),
        new Urgency(FetchClass.BACKGROUND, 0, 0, as.number, true),
        _ -> {});
    rig.pass(100);
  }

  private static List<int[]> tiles(List<Wanted> asked) {
    return asked.stream()
        .filter(Wanted.Tiles.class::isInstance)
        .map(it -> ((Wanted.Tiles) it).which().numbers())
        .toList();
  }
}
