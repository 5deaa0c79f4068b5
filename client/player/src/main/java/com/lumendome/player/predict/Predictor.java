package com.lumendome.player.predict;

import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Window;
import java.util.List;

/** Turns one viewer's poses into bids. Every call comes on the player's one thread. */
public interface Predictor {
  /** The player bids whenever the head is this far from its last bid. */
  double DEPARTURE_DEG = 15;

  /** It also bids at least this often. */
  long LONGEST_BID_GAP_US = 500_000;

  /** Foretells {@link #stale} for poses that are yet to be observed, and changes nothing. */
  interface Lookahead {
    /** Takes the poses in order. It may err towards true. */
    boolean staleAfter(long nowUs, long positionUs, Pose pose, long sinceLastBidUs);
  }

  /**
   * The head's latest pose.
   *
   * @param nowUs the player's clock, which may repeat but never goes back
   * @param positionUs the media position, which stands still before the start, in a pause or a
   *     stall, and jumps at a seek
   */
  void observe(long nowUs, long positionUs, Pose pose);

  /**
   * What the viewer is expected to see from {@code positionUs} on: at most 24 windows, in order,
   * that do not overlap. A site sells up to three segments past the current one.
   *
   * @param waitUs how long until the position starts to move
   */
  List<Window> predict(long nowUs, long positionUs, long waitUs);

  /** Whether the last prediction should be replaced sooner than the player would anyway. */
  default boolean stale(long sinceLastBidUs) {
    return sinceLastBidUs >= 250_000;
  }

  /** Lets a test crowd, which knows its heads' traces, put off the frames that bring no bid. */
  default Lookahead lookahead() {
    return (nowUs, positionUs, pose, sinceLastBidUs) -> true;
  }

  /**
   * The headset's field of view and roll, from the next pose on. It is {@link Lens#STANDARD} until
   * this is called, which may be for every pose.
   */
  default void lens(Lens lens) {}

  /** The round trip to the site, or 0 if it is not known yet. It comes before each prediction. */
  default void roundTrip(long roundTripUs) {}

  /**
   * How long the viewer's own link takes for a second of what it has lately been sent, and so for
   * another view after a turn. It is at most a second, and comes before each prediction.
   */
  default void sendingTime(long sendingUs) {}

  /** Earlier viewers' behavior in a segment that is a few seconds ahead. It may be malformed. */
  default void crowdMap(int segment, byte[] map) {}
}
