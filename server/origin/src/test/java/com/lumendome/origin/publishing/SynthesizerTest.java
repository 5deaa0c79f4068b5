package com.lumendome.origin.publishing;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SynthesizerTest {
  private static final int SEGMENTS = 40_000;
  private static final Synthesizer SHOW = new Synthesizer(3, SEGMENTS, 1);

  @Test
  void eachLevelCostsItsRateForTheWholeSphere() {
    double[] mbps = {1.2, 3, 7, 16, 36, 80};
    Synthesizer small = new Synthesizer(3, 9, 0.1);
    for (int each = 0; each < LEVELS; each++) {
      int level = each;
      assertThat(IntStream.range(0, TILES).map(tile -> SHOW.size(8, tile, level)).sum() * 8 / 1e6)
          .isCloseTo(mbps[level], within(0.001));
      assertThat(IntStream.range(0, TILES).map(tile -> small.size(8, tile, level)).sum() * 8 / 1e6)
          .isCloseTo(mbps[level] / 10, within(0.001));
    }
  }

  @Test
  void psnrIsThreeDecibelsALevelAboutADriftingStandardNormal() {
    assertThat(SHOW.psnrDb(5, 7, 4) - SHOW.psnrDb(5, 7, 1)).isCloseTo(9, within(1e-9));
    assertDrifts(segment -> SHOW.psnrDb(segment, 7, 0), 30, 1);
  }

  @Test
  void sizeFollowsSolidAngleTimesADriftingLogNormal() {
    // An equatorial tile spans sin 30 of the sphere's height, and a polar one 1 - sin 60.
    double logAreaRatio = Math.log(0.5 / (1 - Math.sqrt(3) / 2));
    assertDrifts(
        segment -> Math.log(SHOW.size(segment, 30, 5) / (double) SHOW.size(segment, 70, 5)),
        logAreaRatio,
        0.5);
  }

  @Test
  void aSeedGivesOneShowWhateverItsLength() {
    assertThat(new Synthesizer(3, 10, 1).size(9, 1, 5)).isEqualTo(SHOW.size(9, 1, 5));
    assertThat(new Synthesizer(4, 10, 1).size(9, 1, 5)).isNotEqualTo(SHOW.size(9, 1, 5));
  }

  private static void assertDrifts(IntToDoubleFunction series, double mean, double variance) {
    double[] x =
        IntStream.range(0, SEGMENTS).mapToDouble(i -> series.applyAsDouble(i) - mean).toArray();
    double squares = average(i -> x[i] * x[i]);
    assertThat(average(i -> x[i])).isCloseTo(0, within(0.1));
    assertThat(squares / variance).isCloseTo(1, within(0.1));
    assertThat(average(i -> x[i] * x[i - 1]) / squares).isCloseTo(0.95, within(0.006));
  }

  private static double average(IntToDoubleFunction term) {
    return IntStream.range(1, SEGMENTS).mapToDouble(term).average().orElseThrow();
  }
}
