package com.lumendome.lab.sim.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhantomTest {
  private final PhantomShow show = new PhantomShow(new Scenario.Show("s", 2, 1, List.of()), 1);

  @Test
  void everyTileCutFromAPackHasItsOwnDigest() {
    for (int tile = 0; tile < Grid.TILES; tile++) {
      assertThat(tile(0, tile).digest()).isEqualTo(show.index(0).tileDigest(tile, 3));
    }
  }

  @Test
  void onlyTheRightPiecesInTheRightOrderMakeTheTile() {
    Phantom whole = tile(0, 7);
    Phantom first = whole.slice(0, 100);
    Phantom rest = whole.slice(100, whole.length() - 100);
    Phantom foreign = new Phantom(show.index(1), 3, rest.start(), rest.length());
    Digest right = whole.digest();

    assertThat(first.followedBy(List.of(rest)).digest()).isEqualTo(right);
    assertThat(rest.followedBy(List.of(first)).digest()).isNotEqualTo(right);
    assertThat(first.followedBy(List.of(foreign)).digest()).isNotEqualTo(right);
    assertThat(first.digest()).isNotEqualTo(right);
    assertThat(tile(1, 7).digest()).isNotEqualTo(right);
  }

  private Phantom tile(int segment, int tile) {
    SegmentIndex index = show.index(segment);
    return new Phantom(index, 3, 0, index.packBytes(3))
        .slice(index.offset(tile, 3), index.size(tile, 3));
  }
}
