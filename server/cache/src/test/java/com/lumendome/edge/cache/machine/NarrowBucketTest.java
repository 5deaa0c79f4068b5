package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.ColdFleet.GROUPS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.fetch.StoreLevel;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Grid;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All sources share one bucket, so a slow one must not make more work for it. */
class NarrowBucketTest {
  private static final int MOSTLY_CROWDS = 8;
  private static final double ROOMY = 6 * GROUPS;

  @Test
  void aBucketWithLittleToSpareSendsOneCopyForEachGroup() {
    ColdFleet showing = new ColdFleet(MOSTLY_CROWDS, 1.5 * GROUPS);
    showing.play(10);

    assertThat(showing.play(20)).isEqualTo(Grid.TOP_LEVEL);
    assertThat(showing.bucket.sentCopies / showing.fetchedSegments()).isLessThan(1.05 * GROUPS);
  }

  @Test
  void behindAWideBucketACrowdHasTheTopLevelFromItsFirstSegment() {
    assertThat(new ColdFleet(1, 1, 500).play(4)).isEqualTo(Grid.TOP_LEVEL);
  }

  @Test
  void aSiteThatWasCutOffDoesNotTakeThatForANarrowBucket() {
    ColdFleet showing = new ColdFleet(1, 1, 500);
    CacheRig site = showing.rigs.getFirst();
    site.cache.useStores(ColdFleet.CACHES.subList(0, 1), 0);
    showing.play(4);
    site.sources.values().forEach(source -> source.dead = true);
    showing.play(6);
    site.sources.values().forEach(CacheRig.Far::mend);
    showing.play(2);

    assertThat(showing.play(6)).isEqualTo(Grid.TOP_LEVEL);
  }

  /** At most levels 4, 3 and 3 can come in time. A tile that comes late counts as level 0. */
  @ParameterizedTest
  @CsvSource({"8, 2, 3", "8, 1, 2", "0, 0.5, 1.5"})
  void aBucketThatIsTooNarrowStillGivesTheLowerLevels(int crowds, double rate, double level) {
    ColdFleet showing = new ColdFleet(crowds, rate);
    showing.play(15);

    assertThat(showing.play(30)).isGreaterThan(level);
    assertThat(showing.lateBases).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 0.5})
  void aFleetOfColdSitesHasItsBaseLayersInTime(double rate) {
    assertThat(lateBasesOfAFleet(rate)).isZero();
  }

  /** The groups' base layers take a seventh of this rate. */
  @Test
  void soItHasBehindAQuarterOfOneCopy() {
    assertThat(lateBasesOfAFleet(0.25)).as("late base layers").isZero();
  }

  /** No ping shows this bucket's queue. It sends 1.5 times the four groups' base layers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void sitesThatAllAskedAnOriginTooCatchUpWithTheirBaseLayers(int crowds) {
    ColdFleet showing = new ColdFleet(crowds, 0.05);
    showing.play(20);
    int lateAtFirst = showing.lateBases;
    showing.play(20);

    assertThat(showing.lateBases).isEqualTo(lateAtFirst);
  }

  private static int lateBasesOfAFleet(double rate) {
    ColdFleet showing = new ColdFleet(120, 120, rate);
    showing.play(12);
    return showing.lateBases;
  }

  @Test
  void aBucketThatStopsForAWhileIsNotKeptBusyAfterwards() {
    ColdFleet showing = new ColdFleet(MOSTLY_CROWDS, 1.5 * GROUPS);
    showing.play(15);
    showing.bucket.rate = 0;
    showing.play(8);
    showing.bucket.rate = 1.5 * GROUPS;
    showing.play(22);

    assertThat(showing.play(10)).isEqualTo(Grid.TOP_LEVEL);
    assertThat(showing.bucket.sentCopies / showing.fetchedSegments()).isLessThan(GROUPS);
    assertThat(showing.lateBases).isZero();
  }

  static Stream<Named<Consumer<CacheRig.Far>>> ills() {
    return Stream.of(
        Named.of("dead", cache -> cache.dead = true),
        Named.of("answers only pings", cache -> cache.hangsOn = _ -> true),
        Named.of("takes 3 s", cache -> cache.readMs = () -> 3_000));
  }

  @ParameterizedTest
  @MethodSource("ills")
  void aCacheWhoseTroubleIsItsOwnIsLeftUntilItIsWell(Consumer<CacheRig.Far> ill) {
    ColdFleet showing = new ColdFleet(MOSTLY_CROWDS, ROOMY);
    String name = ColdFleet.CACHES.getFirst();
    showing.play(5);
    showing.cache(name).forEach(ill);
    showing.play(20);

    assertThat(showing.play(16)).isEqualTo(Grid.TOP_LEVEL);
    assertThat(showing.sitesThatPassOver(name)).isEqualTo(showing.rigs.size());
    assertThat(showing.lateBases).isZero();

    showing.cache(name).forEach(CacheRig.Far::mend);
    showing.play(20);

    assertThat(showing.sitesThatPassOver(name)).isZero();
  }

  @Test
  void aSegmentThatACrowdGotAtALowLevelIsSharpForLaterViewers() {
    ColdFleet showing = new ColdFleet(MOSTLY_CROWDS, 1);
    showing.play(20);
    CacheRig rig = showing.rigs.getFirst();
    Show show = rig.open();
    assertThat(obtainable(show, 21)).isLessThan(Grid.TOP_LEVEL);

    showing.bucket.rate = ROOMY;
    showing.play(20);

    assertThat(show.index(21)).isNotNull();
    assertThat(obtainable(show, 21)).isEqualTo(Grid.TOP_LEVEL);
  }

  @Test
  void withNoTileFetchedOneLevelMoreIsTriedAndNoOther() {
    StoreLevel level = new StoreLevel(true, 0);

    assertThat(Stream.of(9_999, 10_000, 600_000).map(level::level)).containsExactly(1, 2, 2);
  }

  private static int obtainable(Show show, int segment) {
    show.wish(segment, 40, Grid.TOP_LEVEL, 1);
    return show.obtain(segment, 40, Grid.TOP_LEVEL, 0);
  }
}
