package com.lumendome.edge.cache.machine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TileWishesTest {
  private static final int TILE = 30;
  private static final int ONLY_BASE = 1;
  private static final SegmentIndex INDEX =
      new SegmentIndex(
          IntStream.range(0, Grid.LEVELS * Grid.TILES)
              .map(n -> n / Grid.TILES)
              .mapToObj(
                  level ->
                      new SegmentIndex.Entry(
                          Grid.sphereBytes(level) / Grid.TILES, 30 + 3 * level, Digest.ZERO))
              .toList());

  /** At which a second of level 1 is just worth its bytes. */
  private static final double LEVEL_1_PRICE =
      (INDEX.mse(TILE, 0) - INDEX.mse(TILE, 1)) / INDEX.size(TILE, 1);

  private final TileWishes wishes = new TileWishes(INDEX);

  @Test
  void atNoPriceEveryWishedLevelIsFetchedAndNoOther() {
    wishes.add(TILE, 2, 1);
    wishes.add(TILE, 5, 1);

    assertThat(levelsAt(0)).isEqualTo(ONLY_BASE | 1 << 2 | 1 << 5);
  }

  @Test
  void aLoneViewerGetsWhatIsWorthItsBytes() {
    wishes.add(TILE, 5, 1);

    assertThat(levelsAt(LEVEL_1_PRICE * 1.01)).isEqualTo(ONLY_BASE);
    assertThat(levelsAt(LEVEL_1_PRICE * 0.99)).isEqualTo(ONLY_BASE | 1 << 1);
  }

  @Test
  void aCrowdSharesThePriceUntilItTakesItsWishesBack() {
    wishes.add(TILE, 5, 5_000);
    assertThat(levelsAt(LEVEL_1_PRICE * 1.01)).isEqualTo(ONLY_BASE | 1 << 5);

    wishes.add(TILE, 5, -4_999);
    assertThat(levelsAt(LEVEL_1_PRICE * 1.01)).isEqualTo(ONLY_BASE);
  }

  private int levelsAt(double price) {
    return wishes.worthHaving(TILE, ONLY_BASE, Grid.TOP_LEVEL, price);
  }
}
