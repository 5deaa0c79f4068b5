package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.HUNG;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.disk.DiskPace;
import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.fetch.SourceRace;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.site.session.TileSource.Show;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A disk that is slow, hung or full costs fetches, and nothing else. */
class BadDiskTest {
  private final CacheRig rig = new CacheRig(true);

  @Test
  void aGoodDiskSparesTheOrigins() {
    Show show = rig.open();

    IntStream.range(0, 100).forEach(segment -> rig.soon(() -> show.tile(segment, 5, 3)));

    assertThat(rig.fromOrigins()).isEmpty();
  }

  @Test
  void aHungDiskIsWaitedForOnceAndBrieflyAndIsUsedAgainWhenItIsWell() {
    Show show = rig.open();
    rig.diskDelayMs = 5_000;

    assertThat(rig.waitMs(() -> show.base(0))).isLessThan(2 * SourceRace.BASE_DISK_PATIENCE_MS);
    rig.pass(DiskTier.PATIENCE_MS);
    for (int segment = 5; segment < 50; segment += 5) {
      int next = segment;
      assertThat(rig.waitMs(() -> show.tile(next, 1, 1))).isLessThan(10);
    }
    assertThat(rig.diskReads).hasSizeLessThan(DiskPace.MOST_READS / 8);

    rig.diskDelayMs = 1;
    rig.pass(5_000);
    rig.soon(() -> show.base(60));
    rig.pass(10);
    int fetches = rig.fromOrigins().size();
    IntStream.range(70, 100).forEach(segment -> rig.soon(() -> show.base(segment)));
    assertThat(rig.fromOrigins()).hasSize(fetches);
  }

  @Test
  void aSlowDiskStillServesWhenNothingElseDoes() {
    Show show = rig.open();
    rig.diskDelayMs = 2_500;
    rig.bothOrigins(origin -> origin.dead = true);
    rig.neighbor.dead = true;

    assertThat(rig.waitMs(() -> show.base(0))).isLessThan(2_510);
    assertThat(rig.waitMs(() -> show.base(50))).isLessThan(2_510);
  }

  @Test
  void anOriginThatComesBackIsNotKeptWaitingByAHungDisk() {
    Show show = rig.open();
    rig.diskDelayMs = HUNG;
    rig.bothOrigins(origin -> origin.answers = _ -> CacheRig.SILENCE);
    rig.neighbor.answers = _ -> CacheRig.SILENCE;
    show.base(0);
    rig.pass(1_000);

    rig.origin2.answers = CacheRig::truth;

    assertThat(rig.waitMs(() -> show.base(0))).isLessThan(2 * Remotes.PATIENCE_MS);
  }

  @Test
  void warmingWaitsForADiskThatIsFarBehind() {
    rig.open();
    rig.diskDelayMs = 5_000;
    List<Long> sizes = new ArrayList<>();

    // About 160 MB, as when a few shows at real size are warmed at once.
    for (int i = 0; i < 1_000; i++) {
      rig.cache.warm(CacheRig.ID, i % 100, Waiter.ifDone(sizes::add));
    }
    rig.pass(15_000);

    assertThat(sizes).hasSize(1_000);
  }

  @Test
  void aFullDiskGoesOnTakingWhatIsNew() {
    CacheRig cold = new CacheRig(false);
    cold.disk.setRoom(10L * SegmentIndex.FLAT_BYTES);
    Show show = cold.open();

    for (int segment = 0; segment < 100; segment++) {
      int next = segment;
      cold.soon(() -> show.base(next));
      cold.pass(10);
    }

    assertThat(IntStream.range(91, 100))
        .anyMatch(n -> cold.disk.piecesOf(new SegmentKey(CacheRig.ID, n)).get(Pieces.BASE));
  }
}
