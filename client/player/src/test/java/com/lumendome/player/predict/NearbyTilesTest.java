package com.lumendome.player.predict;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import org.junit.jupiter.api.Test;

class NearbyTilesTest {
  private static final long FRAME_US = 33_333;

  @Test
  void aTurnDecodesAheadOfTheViewAndARestAroundIt() {
    float[] resting = new NearbyTiles().coming(Pose.FRONT, Lens.STANDARD, 0);
    NearbyTiles nearby = new NearbyTiles();
    float[] turning = resting;
    for (int frame = -6; frame <= 0; frame++) {
      turning = nearby.coming(new Pose(8 * frame, 0), Lens.STANDARD, frame * FRAME_US);
    }

    assertThat(right(resting)).isBetween(0.49, 0.51);
    assertThat(right(turning)).isBetween(0.6, 0.7);
    assertThat(nearby.coming(Pose.FRONT, Lens.STANDARD, FRAME_US)).isEqualTo(resting);
  }

  private static double right(float[] shares) {
    double sum = 0;
    for (int tile = 0; tile < Grid.TILES; tile++) {
      sum += tile % Grid.COLUMNS >= Grid.COLUMNS / 2 ? shares[tile] : 0;
    }
    return sum;
  }
}
