package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.site.session.TileSource.Show;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cache that has every base layer at hand, and takes 3 s for sharp tiles. */
class SlowStoreTest {
  private final CacheRig rig = new CacheRig(false);
  private int segment;
  private long tileMs = 3_000;

  @BeforeEach
  void slowStore() {
    rig.cache.useStores(List.of("store"), 0);
    slow(rig.store);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_200, 3_000})
  void anIdleOriginBringsThemUntilTheCacheIsFastAgain(long tileMs) {
    this.tileMs = tileMs;
    play(6);
    assertThat(play(10)).as("tiles in time").isEqualTo(10);

    rig.store.mend();
    play(20);
    int fromOrigins = rig.fromOrigins().size();
    assertThat(play(5)).isEqualTo(5);
    assertThat(rig.fromOrigins()).hasSize(fromOrigins);
  }

  @Test
  void originsThatAreSlowTooGetOnlyTrials() {
    rig.bothOrigins(origin -> origin.readMs = () -> 600);

    play(20);

    assertThat(rig.fromOrigins()).hasSizeLessThanOrEqualTo(5);
  }

  private void slow(CacheRig.Far source) {
    source.readMs = () -> source.asked.getLast() instanceof Wanted.Tiles ? tileMs : 0;
  }

  /** Asks for a tile of each next segment, and counts those that come within the second. */
  private int play(int seconds) {
    Show show = rig.open();
    int inTime = 0;
    for (int end = segment + seconds; segment < end; segment++) {
      for (int ms = 0; ms < 1_000; ms += 25, rig.pass(25)) {
        show.tile(segment, 0, 1);
      }
      inTime += show.tile(segment, 0, 1) == null ? 0 : 1;
    }
    return inTime;
  }
}
