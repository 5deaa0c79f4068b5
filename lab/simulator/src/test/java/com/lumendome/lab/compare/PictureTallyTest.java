package com.lumendome.lab.compare;

import static com.lumendome.media.Grid.COLUMNS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PictureTallyTest {
  private final PictureTally tally = new PictureTally();
  private final PictureTally.Eyes eyes = tally.newViewer();

  @Test
  void aDropOfThreeFramesShowsInTheWorstFramesAndHardlyInTheWorstSecond() {
    for (int frame = 0; frame < 300; frame++) {
      double db = frame < 3 ? 25 : 40;
      eyes.see(Pose.FRONT, Lens.STANDARD, _ -> Grid.mse(db), _ -> db / 50);
    }

    Map<PictureMeasure, Double> figures = tally.figures();

    assertThat(figures.get(PictureMeasure.WORST1_FRAMES)).isEqualTo(25);
    assertThat(figures.get(PictureMeasure.WORST5)).isEqualTo(38.5);
    assertThat(figures.get(PictureMeasure.WORST5_SSIM)).isEqualTo(0.77);
    assertThat(figures.get(PictureMeasure.MEAN_SSIM)).isCloseTo(0.797, within(1e-9));
  }

  /** Only the columns within 30 degrees of the gaze have any error. */
  @Test
  void theMiddleCountsForMoreBySolidAngleThanInAFlatPicture() {
    eyes.see(
        Pose.FRONT,
        Lens.STANDARD,
        tile -> tile % COLUMNS == 5 || tile % COLUMNS == 6 ? 100 : 0,
        _ -> 1);

    Map<PictureMeasure, Double> figures = tally.figures();

    double middle = Math.toRadians(30);
    double edge = Math.toRadians(50);
    double sinHalfHeight = Math.sin(Math.toRadians(45));
    // A pyramid's solid angle is 4 asin(sin a sin b), for half angles a and b.
    double solidShare =
        Math.asin(Math.sin(middle) * sinHalfHeight) / Math.asin(Math.sin(edge) * sinHalfHeight);
    assertThat(figures.get(PictureMeasure.SOLID_WORST5))
        .isCloseTo(Grid.psnrDb(100 * solidShare), within(0.01));
    assertThat(figures.get(PictureMeasure.WORST5))
        .isCloseTo(Grid.psnrDb(100 * Math.tan(middle) / Math.tan(edge)), within(0.01));
  }

  @Test
  void aFrameThatIsNotShownCountsAgainstEveryMeasure() {
    eyes.miss();
    assertThat(tally.figures())
        .containsEntry(PictureMeasure.SOLID_WORST5, Grid.UNSHOWN_DB)
        .containsEntry(PictureMeasure.WORST1_FRAMES, Grid.UNSHOWN_DB)
        .containsEntry(PictureMeasure.MEAN_SSIM, 0.0);
  }
}
