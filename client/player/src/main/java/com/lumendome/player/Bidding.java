package com.lumendome.player;

import static java.util.stream.Collectors.toList;

import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.clock.PlayClock;
import com.lumendome.player.connection.LinkMeter;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.decode.BidLimit;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Want;
import com.lumendome.protocol.Window;
import java.util.List;

/** Decides when the player bids, and makes the bid. */
public final class Bidding {
  /** Keeps an honest player far below a site's limit on messages. */
  private static final long MIN_GAP_US = 20_000;

  public static final long MAX_GAP_US = Predictor.LONGEST_BID_GAP_US;

  /** The site paces itself by the link report, so a change by this factor is sent at once. */
  private static final double LINK_CHANGE = 2;

  private final Predictor predictor;
  private final PlayClock clock;
  private final TileBuffer buffer;
  private final LinkMeter meter;
  private final PlayerConfig config;
  private final BidLimit limit = new BidLimit();

  private DecodePlan plan;
  private Pose pose = Pose.FRONT;
  private Pose bidPose = Pose.FRONT;
  private boolean posed;
  private long bidAtUs = Long.MIN_VALUE / 2;
  private int bidBytesPerSecond;
  private boolean changed;
  private boolean sharp = true;
  private int epoch;
  private int mostTiles = Grid.TILES;

  Bidding(
      Predictor predictor,
      PlayClock clock,
      TileBuffer buffer,
      LinkMeter meter,
      PlayerConfig config) {
    this.predictor = predictor;
    this.clock = clock;
    this.buffer = buffer;
    this.meter = meter;
    this.config = config;
    plan = new DecodePlan(config.decoders(), null);
  }

  void welcomed(Manifest manifest) {
    plan = new DecodePlan(config.decoders(), manifest.video());
  }

  void observe(Pose latest, long nowUs) {
    changed |= !posed;
    posed = true;
    pose = latest;
    predictor.observe(nowUs, clock.positionUs(), latest);
  }

  void crowdMap(int segment, byte[] map) {
    predictor.crowdMap(segment, map);
  }

  /** The last bid no longer describes the playhead. */
  void changed() {
    changed = true;
  }

  void wantSharp(boolean wanted) {
    changed |= wanted != sharp;
    sharp = wanted;
  }

  void limitTiles(int count) {
    mostTiles = count;
  }

  void sought() {
    epoch++;
    changed = true;
  }

  /** A new site needs a bid at once, since that claims the seat. */
  void restart() {
    bidAtUs = Long.MIN_VALUE / 2;
  }

  void bidIfLinkChanged(SiteConnection connection, long nowUs) {
    double rate = meter.bytesPerSecond();
    if (rate > bidBytesPerSecond * LINK_CHANGE || rate * LINK_CHANGE < bidBytesPerSecond) {
      changed = true;
      bidIfDue(connection, nowUs);
    }
  }

  void bidIfDue(SiteConnection connection, long nowUs) {
    long sinceUs = nowUs - bidAtUs;
    if (sinceUs < MIN_GAP_US) {
      return;
    }
    boolean watching = sharp && posed && !clock.paused() && !clock.ended();
    boolean still = sharp && posed && clock.paused() && !clock.ended();
    boolean departed = (watching || still) && pose.isAtLeastFrom(bidPose, Predictor.DEPARTURE_DEG);
    boolean mayRefresh = sinceUs >= connection.pace.calmBidMs() * 1_000L;
    if (!changed
        && !departed
        && sinceUs < MAX_GAP_US
        && !(watching && mayRefresh && predictor.stale(sinceUs))) {
      return;
    }
    predictor.roundTrip(meter.roundTripUs());
    predictor.sendingTime(meter.sendingUs(nowUs));
    List<Window> windows =
        watching
            ? limit.apply(
                predictor.predict(nowUs, clock.positionUs(), clock.waitUs(nowUs)),
                Math.min(mostTiles, plan.tilesAtOnce()))
            : still ? stillView(nowUs) : List.of();
    connection.socket.send(
        new Bid(
            connection.nextBid(nowUs),
            departed,
            playhead(nowUs),
            meter.report(connection.receivedBytes),
            Math.min(config.maxLevel(), plan.maxLevel()),
            pose,
            windows));
    bidAtUs = nowUs;
    // A still picture has no forecast to follow, so slow turns must add up.
    bidPose = still && !departed && !changed ? bidPose : pose;
    bidBytesPerSecond = meter.bytesPerSecond();
    changed = false;
  }

  /** Keeps a site where the player does not bid up to date, so that it sends what is missing. */
  void wantIfDue(SiteConnection connection, long nowUs) {
    Playhead playhead = playhead(nowUs);
    long sinceUs = nowUs - connection.toldAtUs;
    boolean news =
        playhead.epoch() != connection.told.epoch()
            || playhead.baseFrom() != connection.told.baseFrom();
    if (sinceUs >= (news ? MIN_GAP_US : MAX_GAP_US)) {
      connection.socket.send(new Want(playhead, meter.report(connection.receivedBytes)));
      connection.told = playhead;
      connection.toldAtUs = nowUs;
    }
  }

  /** What is in view now, for the whole of the segment on screen. */
  private List<Window> stillView(long nowUs) {
    return predictor.predict(nowUs, clock.positionUs(), 0).stream()
        .limit(1)
        .map(now -> new Window(clock.segment() * Grid.SEGMENT_MS, Grid.SEGMENT_MS, now.weights()))
        .collect(toList());
  }

  Playhead playhead(long nowUs) {
    boolean still = clock.paused() || clock.ended();
    int waitMs =
        still ? Playhead.PAUSED : (int) Math.min(Integer.MAX_VALUE, clock.waitUs(nowUs) / 1_000);
    return new Playhead(
        epoch, (int) (clock.positionUs() / 1_000), waitMs, buffer.firstMissingBase());
  }
}
