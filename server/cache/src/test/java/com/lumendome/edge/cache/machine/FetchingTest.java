package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.DENIED;
import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.ReadAhead;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Bitrates;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is fetched, and from whom. */
class FetchingTest {
  private final CacheRig rig = new CacheRig(false);

  @Test
  void aCrowdThatWantsOneColdSegmentCostsOneFetch() {
    Show show = rig.open();
    rig.bothOrigins(origin -> origin.delayMs = 100);
    List<Answer> forNeighbor = new ArrayList<>();
    rig.cache.serve(new PeerRequest.ForHead(ID, 7, true), Urgency.AT_ONCE, forNeighbor::add);

    assertThat(rig.soon(() -> show.base(7))).isEqualTo(CacheRig.piece(7, Pieces.BASE));
    assertThat(forNeighbor)
        .extracting(answer -> ((Answer.Head) answer).base())
        .containsExactly(CacheRig.piece(7, Pieces.BASE));
    assertThat(rig.fromOrigins()).containsOnlyOnce(new Wanted.Head(ID, 7));
    assertThat(tiles()).isEmpty();
  }

  @Test
  void aCrowdThatWantsOneColdTileCostsOneFetch() {
    Show show = rig.open();
    rig.soon(() -> show.index(7));
    rig.bothOrigins(origin -> origin.delayMs = 100);

    assertThat(rig.waitMs(() -> show.tile(7, 3, 2))).isGreaterThan(100);
    assertThat(tiles()).containsExactly(List.of(7, Pieces.piece(3, 2)));
  }

  @Test
  void aLoneViewerCostsOnlyTheTilesThatTheSiteExpects() {
    Show show = rig.open();
    rig.soon(() -> show.index(3));

    List.of(30, 31, 71).forEach(tile -> show.expect(3, tile, 4));
    rig.pass(50);

    assertThat(show.tile(3, 71, 4)).isEqualTo(CacheRig.piece(3, Pieces.piece(71, 4)));
    assertThat(tiles())
        .containsExactlyElementsOf(
            Stream.of(30, 31, 71).map(tile -> List.of(3, Pieces.piece(tile, 4))).toList());
  }

  @Test
  void aDeadOriginCostsOneTimeoutInAllAndIsUsedAgainWhenItIsBack() {
    Show show = rig.open();
    rig.origin1.dead = true;

    long waitedMs = IntStream.range(0, 40).mapToLong(n -> rig.waitMs(() -> show.base(n))).sum();

    assertThat(waitedMs).isBetween(Remotes.PATIENCE_MS, 2 * Remotes.PATIENCE_MS);
    rig.pass(3_000);
    rig.origin1.dead = false;
    rig.pass(3_000);
    rig.origin1.asked.clear();
    rig.soon(() -> show.base(60));
    assertThat(rig.origin1.asked).hasSizeGreaterThan(1);
  }

  @Test
  void aShortCutCostsNoTimeout() {
    Show show = rig.open();
    List<CacheRig.Far> all = List.of(rig.origin1, rig.origin2, rig.neighbor);
    all.forEach(source -> source.dead = true);
    show.base(10);
    rig.pass(600);

    all.forEach(source -> source.dead = false);

    assertThat(rig.waitMs(() -> show.base(10))).isLessThan(2 * Remotes.PATIENCE_MS);
  }

  @Test
  void anOriginThatAnswersOnlyPingsStaysPassedOver() {
    Show show = rig.open();
    rig.origin1.hangsOn = _ -> true;
    IntStream.range(0, 2).forEach(segment -> rig.soon(() -> show.base(segment)));

    for (int segment = 10; segment < 60; segment += 5) {
      int next = segment;
      rig.pass(700);
      assertThat(rig.waitMs(() -> show.base(next))).isLessThan(10);
    }
  }

  @Test
  void aNeighborStandsInForBothOrigins() {
    rig.bothOrigins(origin -> origin.dead = true);
    Show show = rig.open();

    rig.soon(() -> show.base(50));

    assertThat(rig.neighbor.asked).containsOnlyOnce(new Wanted.Head(ID, 50));
  }

  @Test
  void aNeighborsRequestIsNeverPassedToANeighbor() {
    rig.open();
    rig.bothOrigins(origin -> origin.dead = true);
    List<Answer.Failed> failures = new ArrayList<>();

    rig.cache.serve(
        new PeerRequest.ForHead(ID, 9, false),
        Urgency.AT_ONCE,
        answer -> failures.add((Answer.Failed) answer));
    rig.pass(3_000);

    assertThat(failures).singleElement().asString().contains("no route");
    assertThat(rig.neighbor.asked).isEmpty();
  }

  @Test
  void aStoreComesFirstAndItsDenialAloneMeansNothing() {
    rig.cache.useStores(List.of("store"), 0);
    Show show = rig.open();
    rig.soon(() -> show.base(1));
    assertThat(rig.fromOrigins()).isEmpty();

    rig.store.answers = _ -> DENIED;

    rig.soon(() -> show.base(50));
    assertThat(show.gone()).isFalse();
  }

  @Test
  void theBaseLayerIsKeptFarAheadAndACrowdGetsEveryLevel() {
    Show show = rig.open();
    int last = 10 + ReadAhead.BASE_SEGMENTS;
    IntStream.range(1, ReadAhead.CROWD).forEach(_ -> show.playing(10));
    rig.pass(100);
    assertThat(rig.fromOrigins())
        .contains(new Wanted.Head(ID, last))
        .doesNotContain(new Wanted.Head(ID, last + 1));
    assertThat(tiles()).isEmpty();

    show.playing(10);
    rig.pass(100);

    assertThat(tiles()).hasSize(4 * (Pieces.IN_SEGMENT - 1)).doesNotHaveDuplicates();
  }

  @Test
  void aFewViewersWithLargeSharesAreACrowd() {
    Show show = rig.open();
    rig.cache.useShare(() -> Bitrates.FULL_SIZE.times(0.01).segmentBytes() / 8);
    IntStream.range(1, 8).forEach(_ -> show.playing(10));
    rig.pass(100);
    assertThat(tiles()).isEmpty();

    show.playing(10);
    rig.pass(100);

    assertThat(tiles()).contains(List.of(13, Pieces.IN_SEGMENT - 1));
  }

  @Test
  void sharpTilesThatHangDoNotHoldUpTheBaseLayer() {
    Show show = rig.open();
    IntStream.range(0, 50).forEach(segment -> rig.soon(() -> show.index(segment)));
    rig.bothOrigins(origin -> origin.hangsOn = wanted -> wanted instanceof Wanted.Tiles);
    for (int i = 0; i < 3_600; i++) {
      show.tile(i / 72, i % 72, 5);
      rig.pass(i % 20 == 0 ? 1 : 0);
    }

    assertThat(rig.waitMs(() -> show.base(60))).isLessThan(5);
    assertThat(tiles()).as("the window is full").hasSize(432);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "30, false"})
  void aColdSiteSplitsItsFirstFetchOnlyIfSamplesHaveShownAWidePath(long sampleMs, boolean splits) {
    rig.bothOrigins(origin -> origin.delayMs = 80);
    rig.bothOrigins(origin -> origin.sampleMs = sampleMs);
    rig.pass(2_000);

    rig.cache.prepare(ID, 42);
    rig.pass(5);

    Wanted head = new Wanted.Head(ID, 42);
    Stripes stripes = rig.origin1.stripes.getOrDefault(head, rig.origin2.stripes.get(head));
    assertThat(stripes).isNotNull().matches(it -> (it.ofLargeFile() > 1) == splits);
  }

  @Test
  void aColdStartTakesOneRoundTrip() {
    rig.bothOrigins(origin -> origin.delayMs = 150);

    rig.cache.prepare(ID, 42);
    Show show = rig.open();

    assertThat(rig.nowMs).isLessThan(160);
    assertThat(show.base(42)).isEqualTo(CacheRig.piece(42, Pieces.BASE));
  }

  @Test
  void aFarOriginSendsWhatAViewerWaitsForInOneWindowOfEachConnection() {
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.pass(600);

    rig.cache.prepare(ID, 42);
    rig.pass(100);

    assertThat(stripesOf(42)).extracting(Stripes::stripeBytes).containsExactly(14_000, 14_000);
    rig.pass(100);
    assertThat(stripesOf(43)).containsExactly(Stripes.NONE);
  }

  @Test
  void soDoesABusyOneThatPacesItsAnswersButNoSecondIsAsked() {
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.bothOrigins(origin -> origin.load = new SourceLoad(2.3e6f, 1, 100));
    rig.pass(600);

    rig.cache.prepare(ID, 42);
    rig.pass(100);

    assertThat(stripesOf(42)).extracting(Stripes::stripeBytes).containsExactly(14_000);
  }

  @Test
  void aSiteThatStartsBeforeItsFarOriginsDoesNotWaitOutItsFirstPing() {
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.bothOrigins(origin -> origin.dead = true);
    rig.pass(100);
    rig.bothOrigins(origin -> origin.dead = false);
    rig.pass(1_500);

    rig.cache.prepare(ID, 42);
    rig.pass(100);

    assertThat(stripesOf(42)).extracting(Stripes::stripeBytes).containsExactly(14_000, 14_000);
  }

  @Test
  void baseLayersThatHangDoNotHoldUpAnother() {
    Show show = rig.open();
    List.of(rig.origin1, rig.origin2, rig.neighbor)
        .forEach(it -> it.hangsOn = wanted -> SegmentKey.of(wanted).segment() < 90);
    IntStream.range(0, 80).forEach(show::base);
    rig.pass(10);

    assertThat(rig.waitMs(() -> show.base(95))).isLessThan(5);
  }

  /** Its pings are answered at once, as by an origin or a cache before it. */
  @Test
  void aBucketThatAnswersIn100To200MsIsNotTakenForOverload() {
    Random random = new Random(1);
    rig.bothOrigins(origin -> origin.readMs = () -> random.nextLong(100, 200));
    Show show = rig.open();
    IntStream.range(0, 100).forEach(segment -> rig.soon(() -> show.index(segment)));

    // 2,000 fetches a second, as for a full site on demand.
    for (int ms = 0; ms < 3_000; ms++, rig.pass(1)) {
      show.expect(ms % 50, Pieces.firstTile(1 + ms / 50), 5);
      show.expect(50 + ms % 50, Pieces.firstTile(1 + ms / 50), 5);
    }
    rig.pass(200);

    assertThat(tiles()).hasSize(6_000).doesNotHaveDuplicates();
    assertThat(show.tile(99, 59, 5)).isNotNull();
    assertThat(show.maxLevel(0, 1_000_000)).isEqualTo(5);
    assertThat(rig.neighbor.asked).isEmpty();
    assertThat(rig.failing).isEmpty();
  }

  @Test
  void aFarOriginThatFallsSilentIsNotGivenAllTheRoundTripsOfAFetch() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.pass(3_200);
    Show show = rig.open();

    rig.origin1.dead = true;
    IntStream.range(0, 100).forEach(show::base);

    assertThat(
            rig.waitMs(
                () -> IntStream.range(0, 100).allMatch(n -> show.base(n) != null) ? show : null))
        .isLessThan(Remotes.PATIENCE_MS + 3 * 150);
  }

  @Test
  void aQuietSiteAsksTwoFarOriginsAtOnceForAViewerWhoWaits() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.pass(3_200);
    Show show = rig.open();
    rig.origin1.dead = true;

    assertThat(List.of(10, 51)).allMatch(segment -> rig.waitMs(() -> show.base(segment)) < 180);
  }

  @Test
  void anIndexThatCameBeforeItsCatalogIsStillHeldAgainstIt() {
    rig.origin1.answers = FetchingTest::nextSegmentInstead;
    rig.origin2.answers = rig.origin1.answers;
    rig.cache.prepare(ID, 42);
    rig.pass(1);
    rig.bothOrigins(origin -> origin.hangsOn = wanted -> wanted instanceof Wanted.Head);

    Show show = rig.open();

    assertThat(rig.soon(() -> show.base(42))).isEqualTo(CacheRig.piece(42, Pieces.BASE));
  }

  @Test
  void whatIsInFlightGrowsWithTheRoundTripAndConnectionsAreKeptForIt() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.pass(3_000);
    Show show = rig.open();

    IntStream.range(0, 100).forEach(show::base);
    rig.pass(155);

    assertThat(IntStream.range(0, 100)).allMatch(segment -> show.base(segment) != null);
    assertThat(rig.origin1.mostPings).as("with a probe beside them").isBetween(96, 97);
  }

  @Test
  void aLargeFleetKeepsHalfOfAFarOriginsConnectionsFree() {
    FleetEdge self = new FleetEdge("s1", "s1", "r", 1);
    List<FleetEdge> others =
        IntStream.range(2, 257).mapToObj(n -> new FleetEdge("s" + n, "s" + n, "r", 1)).toList();
    others.forEach(edge -> rig.sources.put(edge.node(), rig.neighbor));
    rig.cache.useSites(new FeedingFleet(self, true, others));
    rig.bothOrigins(origin -> origin.delayMs = 150);
    rig.pass(3_000);

    assertThat(rig.origin1.mostPings).as("with a probe beside them").isBetween(32, 33);
  }

  @Test
  void aSharpTileThatWouldBeLateIsDroppedFromTheQueue() {
    Show show = rig.open();
    IntStream.range(0, 50).forEach(segment -> rig.soon(() -> show.index(segment)));
    rig.bothOrigins(origin -> origin.readMs = () -> 1_000);
    for (int i = 0; i < 3_600; i++) {
      show.tile(i / 72, i % 72, 5);
      rig.pass(i % 20 == 0 ? 1 : 0);
    }
    Counter dropped = rig.meters.counter("lumen.cache.fetches.dropped");
    int asked = tiles().size();
    rig.pass(300);
    assertThat(dropped.count()).isZero();
    rig.pass(2_000);

    assertThat(dropped.count()).isPositive();
    assertThat(tiles()).hasSize(asked);
  }

  @Test
  void readingAheadLeavesAQuarterOfTheWindow() {
    // The first window then holds eight base layers.
    CacheRig narrow = new CacheRig(false, 0, 2_000 * 8 * 17_000.0 / 0.3);
    Show show = narrow.open();
    show.playing(99);
    narrow.pass(1_100);
    narrow.bothOrigins(origin -> origin.readMs = () -> 1_000);
    IntStream.range(0, 20).forEach(segment -> show.hasBase(segment, 60_000_000));
    narrow.pass(10);

    assertThat(narrow.underWay).hasSize(6);
  }

  private List<Stripes> stripesOf(int segment) {
    return Stream.of(rig.origin1, rig.origin2)
        .map(it -> it.stripes.get(new Wanted.Head(ID, segment)))
        .filter(Objects::nonNull)
        .toList();
  }

  private static Answer nextSegmentInstead(Wanted wanted) {
    return CacheRig.truth(
        wanted instanceof Wanted.Head head ? new Wanted.Head(ID, head.segment() + 1) : wanted);
  }

  /** Each sharp tile that the origins were asked for, as its segment and its piece. */
  private List<List<Integer>> tiles() {
    List<List<Integer>> tiles = new ArrayList<>();
    for (Wanted wanted : rig.fromOrigins()) {
      if (wanted instanceof Wanted.Tiles some) {
        Arrays.stream(some.which().numbers()).forEach(n -> tiles.add(List.of(some.segment(), n)));
      }
    }
    return tiles;
  }
}
