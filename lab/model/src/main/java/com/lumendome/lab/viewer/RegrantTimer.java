package com.lumendome.lab.viewer;

import com.lumendome.lab.report.SiteTally;
import com.lumendome.media.Pose;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Times each departure of the head from its last bid, until the outcome of a clearing that included
 * the next bid. It follows the connection that was seated last.
 */
final class RegrantTimer implements PlayerObserver {
  private static final int NONE = -1;

  private final SiteTally tally;
  private final ToLongFunction<String> roundTripToUs;
  private final Map<Integer, Long> roundTripsUs = new HashMap<>();
  private final ArrayDeque<Departure> awaitingOutcome = new ArrayDeque<>();

  /** Waits that the last beat ended. The message after it tells whether the outcome was a grant. */
  private final List<Long> answeredUs = new ArrayList<>();

  private int seated = NONE;
  private @Nullable Pose bidPose;
  private long departedUs = NONE;

  private record Departure(long atUs, int bid) {}

  RegrantTimer(SiteTally tally, ToLongFunction<String> roundTripToUs) {
    this.tally = tally;
    this.roundTripToUs = roundTripToUs;
  }

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    roundTripsUs.put(connection, roundTripToUs.applyAsLong(site));
  }

  @Override
  public void posed(Pose pose, long nowUs) {
    if (departedUs == NONE
        && bidPose != null
        && pose.isAtLeastFrom(bidPose, Predictor.DEPARTURE_DEG)) {
      departedUs = nowUs;
    }
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    if (connection == seated && message instanceof ViewerMessage.Bid bid) {
      bidPose = bid.pose();
      if (departedUs != NONE) {
        awaitingOutcome.add(new Departure(departedUs, bid.number()));
        departedUs = NONE;
      }
    }
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    if (connection == seated) {
      settle(message instanceof SiteMessage.Grant);
    }
    if (!(message instanceof Beat beat)) {
      return;
    }
    if (beat.standing() != Standing.SEATED) {
      closed(connection, nowUs);
      return;
    }
    if (connection != seated) {
      closed(seated, nowUs);
      seated = connection;
    }
    while (!awaitingOutcome.isEmpty() && awaitingOutcome.getFirst().bid() <= beat.echo()) {
      answeredUs.add(
          nowUs - awaitingOutcome.removeFirst().atUs() - roundTripsUs.getOrDefault(connection, 0L));
    }
  }

  @Override
  public void closed(int connection, long nowUs) {
    if (connection == seated) {
      settle(false);
      awaitingOutcome.forEach(_ -> tally.regrantUnanswered());
      awaitingOutcome.clear();
      seated = NONE;
      bidPose = null;
      departedUs = NONE;
    }
  }

  @Override
  public void left(long nowUs) {
    settle(false);
  }

  private void settle(boolean wasGrant) {
    if (!answeredUs.isEmpty()) {
      answeredUs.forEach(waitUs -> tally.regranted(waitUs, wasGrant));
      answeredUs.clear();
    }
  }
}
