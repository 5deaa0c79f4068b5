package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.Grid;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that wait for the site's own CPU are no sign of slow sources. */
class OwnCpuTest {
  private final CacheRig rig = new CacheRig(false);

  OwnCpuTest() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.pass(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowAnswersStartGuessesOnlyIfTheSiteIsNotWhatHoldsThemUp(boolean ownFault) {
    Show show = rig.open();
    rig.lateUs = ownFault ? 300_000 : 0;
    rig.bothOrigins(origin -> origin.readMs = () -> 300);

    for (int segment = 0; segment < 20; segment++) {
      int next = segment;
      rig.soon(() -> show.base(5 * next));
    }

    assertThat(show.expectLeadUs() == 0).isEqualTo(ownFault);
    assertThat(rig.cache.fetchesLateUs()).as("so little fetching is not to blame").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusySiteThatIsLateSaysSoAndNeitherReadsAheadNorStoresSharpTiles(boolean late) {
    rig.lateUs = late ? 30_000 : 5_000;
    fetchFast();
    assertThat(rig.cache.fetchesLateUs()).isBetween(rig.lateUs / 2, 2 * rig.lateUs);
    rig.bothOrigins(CacheRig.Far::mend);
    rig.cache.forget(ID);
    Show show = rig.open();
    rig.soon(() -> show.base(0));
    rig.pass(50);
    long withBaseBytes = rig.disk.bytes();
    rig.bothOrigins(origin -> origin.asked.clear());

    rig.soon(() -> show.tile(0, 0, 5));
    rig.pass(50);
    assertThat(withBaseBytes).isPositive();
    assertThat(rig.disk.bytes() > withBaseBytes).isEqualTo(!late);

    show.playing(50);
    rig.pass(100);
    assertThat(rig.fromOrigins().contains(new Wanted.Head(ID, 51))).isEqualTo(!late);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusySiteThatIsLateGuessesNotEvenForTheSegmentOnScreen(boolean late) {
    rig.lateUs = late ? 30_000 : 5_000;
    fetchFast();

    assertThat(rig.open().expectLeadUs() < -Grid.SEGMENT_US).isEqualTo(late);
  }

  /** About 200 MB a second. */
  private void fetchFast() {
    rig.bothOrigins(origin -> origin.readMs = () -> 44);
    for (int round = 0; round < 30; round++) {
      rig.cache.forget(ID);
      rig.pass(10);
      IntStream.range(0, 100).forEach(it -> rig.cache.warm(ID, it, Waiter.nobody()));
      rig.pass(90);
    }
  }
}
