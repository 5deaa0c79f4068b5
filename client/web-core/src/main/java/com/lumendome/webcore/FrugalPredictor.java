package com.lumendome.webcore;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The default predictor, less the tiles that are all but sure to go unseen. */
final class FrugalPredictor implements Predictor {
  /**
   * A still head's forecast leaves about a sixth of this to each tile behind it, for which an idle
   * site would send level 4.
   */
  private static final float LEAST_SHARE = 2e-4f;

  private @Nullable Predictor calibrated;

  @Override
  public List<Window> predict(long nowUs, long positionUs, long waitUs) {
    List<Window> windows = calibrated().predict(nowUs, positionUs, waitUs);
    for (Window window : windows) {
      for (int tile = 0; tile < Grid.TILES; tile++) {
        if (window.share(tile) < LEAST_SHARE) {
          window.weights()[tile] = 0;
        }
      }
    }
    return windows;
  }

  @Override
  public void observe(long nowUs, long positionUs, Pose pose) {
    calibrated().observe(nowUs, positionUs, pose);
  }

  @Override
  public boolean stale(long sinceLastBidUs) {
    return calibrated().stale(sinceLastBidUs);
  }

  @Override
  public void lens(Lens lens) {
    calibrated().lens(lens);
  }

  @Override
  public void roundTrip(long roundTripUs) {
    calibrated().roundTrip(roundTripUs);
  }

  @Override
  public void sendingTime(long sendingUs) {
    calibrated().sendingTime(sendingUs);
  }

  @Override
  public void crowdMap(int segment, byte[] map) {
    calibrated().crowdMap(segment, map);
  }

  /** Its tables take a tenth of a second, which should pass while the first dial is on its way. */
  private Predictor calibrated() {
    if (calibrated == null) {
      calibrated = new CalibratedPredictor();
    }
    return calibrated;
  }
}
