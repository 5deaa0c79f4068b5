package com.lumendome.lab.viewer;

import com.lumendome.media.Pose;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerMessage;
import java.util.BitSet;

/**
 * The frames in which a player will not bid. A viewer's trace is known, so they can be foretold,
 * and played together with the next frame that does bid. Each visit to one of thousands of viewers
 * finds it in no cache, which costs more than its frame does.
 */
final class Lull implements PlayerObserver {
  private final BitSet attempts = new BitSet();
  private Pose bidPose = Pose.FRONT;
  private long bidAtUs = Long.MIN_VALUE / 2;

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    attempts.set(connection);
  }

  @Override
  public void closed(int connection, long nowUs) {
    attempts.clear(connection);
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    if (message instanceof ViewerMessage.Bid bid) {
      bidPose = bid.pose();
      bidAtUs = nowUs;
    }
  }

  /** A player that asks two sites may have something to say at any frame. */
  boolean isPossible() {
    return attempts.cardinality() == 1;
  }

  /** Takes the coming frames in order. */
  boolean lastsThrough(Predictor.Lookahead ahead, long atUs, long positionUs, Pose pose) {
    return atUs - bidAtUs < Predictor.LONGEST_BID_GAP_US
        && !pose.isAtLeastFrom(bidPose, Predictor.DEPARTURE_DEG)
        && !ahead.staleAfter(atUs, positionUs, pose, atUs - bidAtUs);
  }
}
