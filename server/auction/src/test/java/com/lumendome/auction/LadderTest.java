package com.lumendome.auction;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static com.lumendome.media.Grid.TOP_LEVEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.SiteCodec;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Packed climbs against a plain search, on tiles whose sizes are in no order at all. */
class LadderTest {
  /** Slopes and times in view are each rounded to a 64th of an octave. */
  private static final double ROUNDING = Math.pow(2, 2.0 / Price.LOG_PER_OCTAVE);

  private final Random random = new Random(1);
  private final SegmentIndex index =
      new SegmentIndex(
          IntStream.range(0, LEVELS * TILES).mapToObj(i -> anyEntry(i / TILES)).toList());
  private final Ladder ladder = new Ladder(index);

  @Test
  void aPriceBuysTheLevelThatIsWorthMostAfterItsCostAndCountsItsBytes() {
    for (int trial = 0; trial < 20_000; trial++) {
      int tile = random.nextInt(TILES);
      int held = random.nextInt(LEVELS);
      int price = random.nextInt(Price.STEPS - PackedRung.MAX_BOOST_STEPS);
      float seconds = (float) Math.pow(2, -random.nextDouble(20));
      long valued = PackedRung.value(ladder.climb(tile, held), Price.log(seconds), TOP_LEVEL);
      int rungs = PackedRung.rungsBought(valued, price);

      double perByte = Price.perByte(price) / seconds;
      assertThat(held + rungs)
          .isBetween(best(tile, held, perByte * ROUNDING), best(tile, held, perByte / ROUNDING));
      int first = ladder.firstRung(tile, held);
      assertThat(IntStream.range(first, first + rungs).map(ladder::bytes).sum())
          .isEqualTo(cost(tile, held, held + rungs));
    }
  }

  @Test
  void noBoostBuysARungThatIsNotThereOrIsPastTheViewersLimit() {
    int lowestStep = -PackedRung.MAX_BOOST_STEPS;
    long steep =
        PackedRung.from(2)
            | PackedRung.rung(0, Float.MAX_VALUE)
            | PackedRung.rung(1, Float.MAX_VALUE);
    assertThat(PackedRung.rungsBought(PackedRung.value(steep, 0, TOP_LEVEL), lowestStep))
        .isEqualTo(2);
    assertThat(PackedRung.rungsBought(PackedRung.value(steep, 0, 3), lowestStep)).isEqualTo(1);
    assertThat(PackedRung.rungsBought(PackedRung.value(steep, 0, 1), lowestStep)).isZero();
  }

  private int best(int tile, int held, double perByte) {
    return IntStream.range(held, LEVELS)
        .boxed()
        .min(Comparator.comparingDouble(to -> index.mse(tile, to) + perByte * cost(tile, held, to)))
        .orElseThrow();
  }

  private int cost(int tile, int held, int level) {
    return level == held ? 0 : index.size(tile, level) + SiteCodec.tileHeadBytes(0);
  }

  private SegmentIndex.Entry anyEntry(int level) {
    int size = (int) Math.pow(SegmentIndex.MAX_TILE_BYTES, random.nextDouble());
    return new SegmentIndex.Entry(size, 25 + 5 * (level + random.nextDouble()), Digest.ZERO);
  }
}
