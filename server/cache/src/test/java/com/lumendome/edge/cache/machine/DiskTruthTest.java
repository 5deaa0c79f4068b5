package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.site.session.TileSource.Show;
import org.junit.jupiter.api.Test;

/** What the cache believes of its disk, after somebody has emptied it. */
class DiskTruthTest {
  @Test
  void aViewersBaseLayerIsCopiedAgain() {
    CacheRig rig = new CacheRig(true);
    Show show = rig.open();
    rig.disk.empty();

    for (int segment = 0; segment < 8; segment++, rig.pass(1_000)) {
      show.playing(segment);
      show.base(segment);
    }

    assertThat(rig.disk.piecesOf(new SegmentKey(ID, 99)).get(Pieces.BASE)).isTrue();
  }
}
