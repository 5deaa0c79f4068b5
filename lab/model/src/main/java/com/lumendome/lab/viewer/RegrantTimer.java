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
 * the next bid, and until the first tile that was begun after that. It follows the connection that
 * was seated last.
 */
final class RegrantTimer implements PlayerObserver {
  private static final int NONE = -1;

  /** By then a viewer is buying the next segment, whether it has turned or not. */
  private static final long TILE_PATIENCE_US = 1_000_000;

  private final SiteTally tally;
  private final ToLongFunction<String> roundTripToUs;
  private final Map<Integer, Long> roundTripsUs = new HashMap<>();
  private final ArrayDeque<Departure> awaitingOutcome = new ArrayDeque<>();

  /** Waits that the last beat ended. The message after it tells whether the outcome was a grant. */
  private final List<Long> answeredUs = new ArrayList<>();

  /** When each answered wait began, plus the round trip. Only the first few have a tile begun. */
  private final ArrayDeque<Long> awaitingTileUs = new ArrayDeque<>();

  private int withTileBegun;

  /** The least by which a beat's arrival has exceeded its stamp, which is on the site's clock. */
  private long quickestBeatUs = Long.MAX_VALUE;

  private long unreadUs;
  private int seated = NONE;
  private @Nullable Pose bidPose;
  private long departedUs = NONE;

  private static final class Departure {
    final long atUs;
    final int bid;

    /** How much later than it was due the crowd sent the bid. */
    long lateUs;

    Departure(long atUs, int bid) {
      this.atUs = atUs;
      this.bid = bid;
    }
  }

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
  public void sentLate(int connection, int bid, long lateUs) {
    for (Departure departure : awaitingOutcome) {
      departure.lateUs += connection == seated && departure.bid == bid ? lateUs : 0;
    }
  }

  @Override
  public void readLate(long mostUs) {
    unreadUs = mostUs;
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    if (connection == seated) {
      settle(message instanceof SiteMessage.Grant);
      followTiles(message, nowUs);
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
    long wayUs = nowUs - beat.siteUs();
    quickestBeatUs = Math.min(quickestBeatUs, wayUs);
    while (!awaitingOutcome.isEmpty() && awaitingOutcome.getFirst().bid <= beat.echo()) {
      Departure answered = awaitingOutcome.removeFirst();
      long fromUs = answered.atUs + roundTripsUs.getOrDefault(connection, 0L);
      answeredUs.add(nowUs - fromUs);
      awaitingTileUs.add(fromUs);
      // No beat lies unread from before it was sent.
      tally.crowdAdded(
          answered.lateUs + Math.min(unreadUs, wayUs - quickestBeatUs), nowUs - fromUs);
    }
  }

  private void followTiles(SiteMessage message, long nowUs) {
    while (!awaitingTileUs.isEmpty() && nowUs - awaitingTileUs.getFirst() > TILE_PATIENCE_US) {
      giveUpTile();
    }
    if (!awaitingTileUs.isEmpty() && message instanceof SiteMessage.TilePiece piece) {
      withTileBegun = piece.offset() == 0 ? awaitingTileUs.size() : withTileBegun;
      boolean whole = piece.offset() + piece.payload().length() == piece.size();
      for (; whole && withTileBegun > 0; withTileBegun--) {
        tally.firstTile(nowUs - awaitingTileUs.removeFirst());
      }
    }
  }

  private void giveUpTile() {
    awaitingTileUs.removeFirst();
    withTileBegun = Math.max(0, withTileBegun - 1);
    tally.noTileFollowed();
  }

  private void end() {
    settle(false);
    while (!awaitingTileUs.isEmpty()) {
      giveUpTile();
    }
  }

  @Override
  public void closed(int connection, long nowUs) {
    if (connection == seated) {
      end();
      quickestBeatUs = Long.MAX_VALUE;
      awaitingOutcome.forEach(_ -> tally.regrantUnanswered());
      awaitingOutcome.clear();
      seated = NONE;
      bidPose = null;
      departedUs = NONE;
    }
  }

  @Override
  public void left(long nowUs) {
    end();
  }

  private void settle(boolean wasGrant) {
    if (!answeredUs.isEmpty()) {
      answeredUs.forEach(waitUs -> tally.regranted(waitUs, wasGrant));
      answeredUs.clear();
    }
  }
}
