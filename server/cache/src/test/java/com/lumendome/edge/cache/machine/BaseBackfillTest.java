package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.BaseBackfill;
import com.lumendome.edge.cache.machine.show.CachedShow;
import com.lumendome.edge.cache.machine.show.ReadAhead;
import com.lumendome.edge.site.session.TileSource.Show;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rest of a watched show's base layer is put on disk. */
class BaseBackfillTest {
  @Test
  void aViewerPlaysToTheEndWithoutAnySource() {
    CacheRig rig = new CacheRig(false);
    Show show = rig.open();
    watch(rig, 10, 6);
    assertThat(heads(rig)).containsExactlyInAnyOrderElementsOf(between(10, 100));
    assertThat(((CachedShow) show).resident).as("the far part takes no memory").isLessThan(20);

    List.of(rig.origin1, rig.origin2, rig.neighbor).forEach(source -> source.dead = true);

    assertThat(between(16, 100)).allMatch(segment -> rig.waitMs(() -> show.base(segment)) < 10);
  }

  @Test
  void theShowOfAViewerWhoStandsStillIsCopiedToo() {
    CacheRig rig = new CacheRig(false);
    Show show = rig.open();
    show.playing(10);
    for (int turn = 0; turn < 5; turn++) {
      rig.pass(1_200);
      show.standing(10);
    }

    assertThat(heads(rig)).containsExactlyInAnyOrderElementsOf(between(10, 100));
  }

  @Test
  void whatIsPlayedSoonestComesFirstAtASteadyRate() {
    CacheRig rig = new CacheRig(false);
    Show show = rig.open();
    show.playing(0);
    show.playing(50);

    rig.pass(1_990);

    int each = 3 + BaseBackfill.SEGMENTS_A_SECOND / 2;
    assertThat(heads(rig))
        .containsAll(between(0, each - 1))
        .containsAll(between(50, 50 + each - 1))
        .doesNotContain(each + 1, 50 + each + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSmallDiskIsNotFilledOverAndOver(long megabytes) {
    CacheRig rig = new CacheRig(false, megabytes << 20);

    watch(rig, 0, 30);

    assertThat(heads(rig)).doesNotHaveDuplicates().doesNotContain(70);
  }

  @Test
  void sharpTilesDoNotPushItOffTheDisk() {
    CacheRig rig = new CacheRig(false, 12 << 20);
    watch(rig, 20, 5);
    long beforeBytes = rig.cache.fetchedBytes();

    for (int segment = 0; segment < 40; segment++) {
      rig.cache.warm(ID, segment, Waiter.nobody());
      rig.cache.warm(ID, 40 + segment, Waiter.nobody());
      rig.pass(100);
    }

    assertThat(rig.cache.fetchedBytes() - beforeBytes).isGreaterThan(12 << 20);
    assertThat(rig.disk.piecesOf(new SegmentKey(ID, 0)).nextSetBit(1)).isNegative();
    assertThat(between(40, 100)).allMatch(n -> rig.disk.piecesOf(new SegmentKey(ID, n)).get(0));
  }

  @Test
  void itTakesNothingFromANeighbor() {
    CacheRig rig = new CacheRig(false);
    rig.open();
    rig.bothOrigins(origin -> origin.answers = _ -> CacheRig.SILENCE);

    watch(rig, 0, 20);

    assertThat(rig.neighbor.asked)
        .isNotEmpty()
        .allMatch(it -> SegmentKey.of(it).segment() < 20 + ReadAhead.BASE_SEGMENTS);
  }

  private static void watch(CacheRig rig, int from, int seconds) {
    Show show = rig.open();
    for (int segment = from; segment < from + seconds; segment++, rig.pass(1_000)) {
      show.playing(segment);
    }
  }

  private static List<Integer> heads(CacheRig rig) {
    return rig.fromOrigins().stream()
        .filter(Wanted.Head.class::isInstance)
        .map(head -> SegmentKey.of(head).segment())
        .toList();
  }

  private static List<Integer> between(int from, int until) {
    return IntStream.range(from, until).boxed().toList();
  }
}
