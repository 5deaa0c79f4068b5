package com.lumendome.packager.encode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.media.Grid;
import com.lumendome.media.VideoCodec;
import com.lumendome.packager.source.SphereCover;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Films whose bytes halve for every 6 of the rate factor. */
class LadderCalibrationTest {
  private static final int WIDTH = 3_840;
  private static final double MAX_CRF = 51;

  private LadderCalibration ladder = ladder(FilmRates.USUAL, Edition.CURRENT);

  @Test
  void threeLevelsLieAroundAFullSitesShareAndTheFourthHalfwayToTheTop() {
    TrialSizes film = film(_ -> 100_000);

    List<Double> bytes = sphereBytes(film);

    // A viewer can spend about 220 kB a second on half a share, and 510 on a whole one.
    // These are a trial's bytes, and thorough levels take a sixth fewer.
    assertThat(bytes.get(0) / 3 * 5 / 6).isBetween(110e3, 220e3);
    assertThat(bytes.get(2) / 3 * 5 / 6).isBetween(510e3, 700e3);
    assertThat(bytes.get(1) / bytes.get(0)).isLessThan(2);
    assertThat(bytes.get(2) / bytes.get(1)).isLessThan(2);
    assertThat(bytes.get(3)).isCloseTo(Math.sqrt(bytes.get(2) * bytes.get(4)), withinPercentage(1));
    assertThat(bytes.get(4)).isBetween(6e6, 10e6);
  }

  @Test
  void aStageInADarkHallHasTheLowLevelsOfASphereFullOfStages() {
    List<Double> everywhere = crfs(film(_ -> 100_000));

    // It lies across the picture's edge.
    List<Double> stage = crfs(film(column -> column < 2 || column >= 10 ? 100_000 : 1_000));

    assertThat(stage.subList(0, 3)).isEqualTo(everywhere.subList(0, 3));
  }

  @Test
  void levelsStayApartInTheSimplestFilmAndInTheHardest() {
    for (double columnBytes : List.of(100.0, 1e6)) {
      List<Double> crfs = crfs(film(_ -> columnBytes));

      assertThat(crfs.getFirst()).isLessThanOrEqualTo(MAX_CRF);
      assertThat(IntStream.range(1, crfs.size()).mapToDouble(i -> crfs.get(i - 1) - crfs.get(i)))
          .allMatch(step -> step >= 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"1536, 0", "1728, 1", "2112, 1", "2304, 2", "2880, 2", "3072, 3", "7680, 3"})
  void aSmallFilmHasFewerLevelsThatAreEncodedThoroughly(int width, int thorough) {
    ladder =
        LadderCalibration.forSource(
            width, 1, SphereCover.WHOLE, VideoCodec.H264, FilmRates.USUAL, Edition.CURRENT);

    assertThat(ladder.choose(film(_ -> 100_000), MAX_CRF))
        .map(Rendition::thorough)
        .isEqualTo(IntStream.range(0, 5).mapToObj(level -> level < thorough).toList());
  }

  @Test
  void aLowTopTakesTheOtherLevelsDownWithIt() {
    ladder = ladder(new FilmRates(OptionalInt.empty(), 8_000, 160), Edition.CURRENT);

    List<Double> bytes = sphereBytes(film(_ -> 100_000));

    assertThat(bytes.getLast()).isBetween(0.97e6, 1e6);
    assertThat(IntStream.range(1, bytes.size()).mapToDouble(i -> bytes.get(i) / bytes.get(i - 1)))
        .allMatch(ratio -> ratio > 1.4);
  }

  @Test
  void anEarlierReleasesLevelsCostWhatASyntheticShowsDo() {
    ladder = ladder(FilmRates.EARLIER, Edition.RELEASE_06);

    List<Double> bytes = sphereBytes(film(_ -> 200_000));

    assertThat(IntStream.range(0, 5).mapToDouble(i -> bytes.get(i) / Grid.sphereBytes(i + 1)))
        .allMatch(ratio -> ratio > 0.97 && ratio <= 1);
  }

  private static LadderCalibration ladder(FilmRates rates, Edition edition) {
    return LadderCalibration.forSource(
        WIDTH, 1, SphereCover.WHOLE, VideoCodec.H264, rates, edition);
  }

  private TrialSizes film(IntToDoubleFunction columnBytesAtCrf30) {
    long[][] sample =
        ladder.trials().stream()
            .map(
                trial ->
                    IntStream.range(0, Grid.COLUMNS)
                        .mapToDouble(columnBytesAtCrf30)
                        .mapToLong(it -> Math.round(it * Math.pow(2, (30 - trial.crf()) / 6)))
                        .toArray())
            .toArray(long[][]::new);
    return new TrialSizes(ladder.trials(), List.<long[][]>of(sample));
  }

  private List<Double> crfs(TrialSizes film) {
    return ladder.choose(film, MAX_CRF).stream().map(Rendition::crf).toList();
  }

  private List<Double> sphereBytes(TrialSizes film) {
    return crfs(film).stream().map(crf -> film.sphereBytes(WIDTH, crf)).toList();
  }
}
