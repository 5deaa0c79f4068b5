package com.lumendome.player.predict;

import static com.lumendome.media.Grid.SEGMENT_MS;
import static com.lumendome.media.Numbers.clamp;

import com.lumendome.media.CrowdMap;
import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * The default predictor. Its shares are calibrated to what is worth buying now, given that a later
 * bid can still correct them, so they are sharper than the true odds.
 */
public final class CalibratedPredictor implements Predictor {
  private static final int SEGMENTS_AHEAD = 2;

  /** Windows lie on this grid near the playhead, where a tile's time of arrival matters most. */
  private static final int FINE_MS = 125;

  private static final int FINE_UNTIL_MS = 375;
  private static final int COARSE_MS = 250;
  private static final int COARSE_UNTIL_MS = 1_000;

  // A forecast is replaced when it is off by the first after this long, or by the second at once.
  private static final long MIN_REBID_US = 60_000;
  private static final double SURPRISE_DEG = 5;
  private static final double GREAT_SURPRISE_DEG = 15;

  /** While the crowd turns, each moment without a turn is news too. */
  private static final long SURGE_REBID_US = 150_000;

  /** A playhead that runs this far ahead of the clock has been moved by a seek. */
  private static final long SEEK_US = 500_000;

  private final HeadMotion head = new HeadMotion();
  private final RestingViewPrior haunts = new RestingViewPrior();
  private final SurgeForecast outlook = new SurgeForecast(haunts);
  private final Deferral deferral = new Deferral();
  private final float[] shares = new float[Grid.TILES];

  private long observedAtUs = Long.MIN_VALUE / 2;
  private long observedPositionUs;
  private long predictedPositionUs;
  private Drift predicted = new Drift(head, 0);
  private BlurredViewport view = BlurredViewport.STANDARD;
  private boolean lensChanged;
  private long roundTripUs;
  private long sendingUs;

  @Override
  public void roundTrip(long latestUs) {
    roundTripUs = latestUs;
  }

  @Override
  public void sendingTime(long latestUs) {
    sendingUs = latestUs;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // a view that will do is kept
  public void lens(Lens lens) {
    BlurredViewport through = view.through(lens);
    lensChanged |= through != view;
    view = through;
  }

  @Override
  public void observe(long nowUs, long positionUs, Pose pose) {
    long playedUs = positionUs - observedPositionUs;
    if (playedUs < 0 || playedUs > nowUs - observedAtUs + SEEK_US) {
      outlook.sought();
    }
    observedAtUs = nowUs;
    observedPositionUs = positionUs;
    head.observe(nowUs, pose);
    outlook.observe(positionUs, pose);
  }

  @Override
  public List<Window> predict(long nowUs, long positionUs, long waitUs) {
    int positionMs = (int) (positionUs / 1_000);
    int segment = positionMs / SEGMENT_MS;
    double watchedS = clamp((positionUs - predictedPositionUs) / 1e6, 0, 0.5);
    haunts.watched(segment, head.pose(), watchedS);
    predictedPositionUs = positionUs;
    predicted = new Drift(head, roundTripUs);
    lensChanged = false;

    Forecast forecast =
        new Forecast(
            positionUs,
            waitUs,
            predicted,
            new Glance(head, roundTripUs + sendingUs),
            outlook.prospects(positionUs, predicted.end()),
            haunts,
            view);
    int endMs = Math.min((segment + 1 + SEGMENTS_AHEAD) * SEGMENT_MS, Playhead.MAX_POSITION_MS);
    List<Window> windows = new ArrayList<>();
    for (int fromMs = positionMs;
        fromMs < endMs;
        fromMs = windows.get(windows.size() - 1).endMs()) {
      int aheadMs = fromMs - positionMs;
      int gridMs =
          aheadMs < FINE_UNTIL_MS ? FINE_MS : aheadMs < COARSE_UNTIL_MS ? COARSE_MS : SEGMENT_MS;
      int untilMs = (fromMs / gridMs + 1) * gridMs;
      forecast.shares(Math.max(positionUs, fromMs * 1_000L), untilMs * 1_000L, shares);
      deferral.apply(fromMs, aheadMs, roundTripUs, shares);
      windows.add(Window.of(fromMs, untilMs - fromMs, shares));
    }
    return windows;
  }

  /** A head that does as foretold needs no new bid, however fast it moves. */
  @Override
  public boolean stale(long sinceLastBidUs) {
    return isStale(head, observedPositionUs, sinceLastBidUs);
  }

  @Override
  public Lookahead lookahead() {
    HeadMotion later = head.copy();
    return (nowUs, positionUs, pose, sinceLastBidUs) -> {
      later.observe(nowUs, pose);
      return isStale(later, positionUs, sinceLastBidUs);
    };
  }

  private boolean isStale(HeadMotion motion, long positionUs, long sinceLastBidUs) {
    return lensChanged
        || (sinceLastBidUs >= SURGE_REBID_US && outlook.surging(positionUs))
        || predicted.surpriseDeg(motion, sinceLastBidUs / 1e6)
            > (sinceLastBidUs >= MIN_REBID_US ? SURPRISE_DEG : GREAT_SURPRISE_DEG);
  }

  @Override
  public void crowdMap(int segment, byte[] map) {
    CrowdMap.decode(segment, map)
        .ifPresent(
            crowd -> {
              haunts.crowd(segment, crowd.shares());
              crowd.surges().forEach(outlook::expect);
            });
  }
}
