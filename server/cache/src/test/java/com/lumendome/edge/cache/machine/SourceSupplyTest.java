package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.session.TileSource.Show;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the cache tells the site about its sources. */
class SourceSupplyTest {
  private final CacheRig rig = new CacheRig(false);

  @Test
  void aShowLacksASourceOnlyWhileNobodyGivesItsBaseLayer() {
    Show show = rig.open();
    List<CacheRig.Far> all = List.of(rig.origin1, rig.origin2, rig.neighbor);
    all.forEach(source -> source.dead = true);
    assertThat(rig.cache.lacksSource(ID)).isFalse();

    for (int tick = 0; tick < 400; tick++, rig.pass(25)) {
      assertThat(show.base(10)).isNull();
      assertThat(tick < 40 || rig.cache.lacksSource(ID)).as("at tick " + tick).isTrue();
    }
    rig.neighbor.dead = false;
    rig.soon(() -> show.base(10));

    assertThat(rig.cache.lacksSource(ID)).isFalse();
  }

  @Test
  void anIdleSiteThatReachesNoOriginOffersLittleUntilOneIsBack() {
    rig.pass(1_000);
    assertThat(rig.cache.sharpBytesPerSecond(0)).isInfinite();

    rig.bothOrigins(origin -> origin.dead = true);
    rig.pass(3_000);
    assertThat(rig.cache.sharpBytesPerSecond(0)).isEqualTo(25e6);
    assertThat(rig.cache.sharpBytesPerSecond(1e9)).as("it sends from its cache").isInfinite();

    rig.origin2.dead = false;
    rig.pass(3_000);
    assertThat(rig.cache.sharpBytesPerSecond(0)).isInfinite();
  }
}
