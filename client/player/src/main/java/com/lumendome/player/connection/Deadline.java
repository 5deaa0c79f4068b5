package com.lumendome.player.connection;

import com.lumendome.media.Grid;
import com.lumendome.player.buffer.PartialBase;
import com.lumendome.player.clock.ThreadLateness;
import com.lumendome.player.connection.SiteConnection.State;
import com.lumendome.player.failover.Hedge;
import com.lumendome.player.failover.Hedge.Stage;

/** How long the player can wait for base layer, and which sites have had their time. */
public final class Deadline {
  /** With this much slack, a second site is let go. One late answer then does not call it back. */
  public static final long SAFE_US = Hedge.HORIZON_US + 2 * Hedge.PATIENCE_US;

  /** Assumed until one is measured. */
  private static final long USUAL_ROUND_TRIP_US = 100_000;

  /** From a start or a seek until its second segment is due. */
  private static final long START_US = Hedge.HORIZON_US + Grid.SEGMENT_US;

  private final BaseProgress progress = new BaseProgress();
  private final LinkMeter meter;
  private final ThreadLateness lag;
  private final PartialBase partial;
  private long nowUs;
  private long inHandUs;
  private long slackUs;
  private long lateUs;

  /** When play began, or last jumped. Its first segment is due a horizon later at the soonest. */
  private long begunAtUs = Long.MAX_VALUE;

  /** When the player last needed nothing from a site. */
  private long calmAtUs;

  private long busyAtUs = Long.MIN_VALUE / 2;

  public Deadline(LinkMeter meter, ThreadLateness lag, PartialBase partial) {
    this.meter = meter;
    this.lag = lag;
    this.partial = partial;
  }

  public void sought(long atUs) {
    begunAtUs = atUs;
    calmAtUs = atUs;
  }

  /** The viewer's link is still carrying what a site sent before it was let go. */
  public void linkBusy(long atUs) {
    busyAtUs = atUs;
  }

  /** Takes the bytes of a piece of base layer, also of one that another site has sent already. */
  public void baseCame(int bytes, long atUs) {
    progress.add(bytes, atUs);
  }

  /** Takes how long the player can go on without more base layer. */
  public void tick(long latestInHandUs, long latestNowUs) {
    nowUs = latestNowUs;
    if (begunAtUs > nowUs) {
      sought(nowUs);
    }
    inHandUs = latestInHandUs;
    lateUs = lag.us(nowUs);
    slackUs = Math.max(inHandUs, begunAtUs + Hedge.HORIZON_US - nowUs);
    slackUs -= linkUs(partial.missingBytes());
    calmAtUs = slackUs > Hedge.HORIZON_US ? nowUs : calmAtUs;
  }

  public long inHandUs() {
    return inHandUs;
  }

  /** Until the next missing base layer must begin to arrive. */
  public long slackUs() {
    return slackUs;
  }

  public boolean isSafe() {
    return slackUs >= SAFE_US;
  }

  /** Whether this is still the first missing segment, or waits for that in its GOP. */
  public boolean awaits(int segment) {
    return partial.isFor(segment);
  }

  public long lateUs() {
    return lateUs;
  }

  /** One of over twice the usual tells of a site that held the bids up, and not of the others. */
  public long roundTripUs() {
    long measuredUs = Math.min(meter.roundTripUs(), 2 * USUAL_ROUND_TRIP_US);
    return measuredUs == 0 ? USUAL_ROUND_TRIP_US : measuredUs;
  }

  /**
   * Whether a second site should send beside one that is feeding. Bursts cannot show that the link
   * has room for it, since one that delivers in batches looks fast in each. So it takes a segment
   * that would come too late at the last second's pace. Copies count towards that pace, or two
   * sites that share a slow link would keep each other needed. A start has no pace to go by.
   */
  public boolean needsSecondCopy() {
    long leftUs = Math.max(inHandUs, BaseProgress.WINDOW_US);
    boolean tooSlow =
        (double) progress.bytes(nowUs) * leftUs / BaseProgress.WINDOW_US < partial.missingBytes();
    return linkCarriesTwo() && (tooSlow || nowUs - begunAtUs < START_US);
  }

  /**
   * Whether, by its bursts, a second copy of a segment costs the link less time than asking a site
   * anew would. The round trip is left out, since on a thin link it is mostly the wait behind the
   * first copy.
   */
  boolean linkCarriesTwo() {
    return meter.timedBytesPerSecond() > 0 && linkUs(partial.segmentBytes()) <= Hedge.PATIENCE_US;
  }

  public boolean isSilent(SiteConnection connection) {
    return nowUs - lateUs >= connection.silentFromUs() && nowUs - busyAtUs >= Hedge.PATIENCE_US;
  }

  /**
   * Whether a late player should go by a standby's news that it has lost this site. Silence would
   * take it too long to be sure of, and what it read along with the news may be older.
   */
  public boolean isMissed(SiteConnection connection) {
    return lateUs > 0
        && !connection.isStrained()
        && connection.heardAtUs < connection.missedAtUs + Hedge.PATIENCE_US;
  }

  /** A site that speaks, and has delivered, owes nothing while there is slack. */
  public long waitedUs(SiteConnection connection) {
    boolean excused = connection.delivered && !isSilent(connection);
    return nowUs
        - Math.max(connection.progressAtUs, excused ? Math.max(calmAtUs, busyAtUs) : busyAtUs);
  }

  /** Of a connection that is dialing or has been asked. */
  public boolean isOverdue(SiteConnection connection) {
    Stage stage = connection.state == State.DIALING ? Stage.DIALED : Stage.ASKED;
    return waitedUs(connection) >= Hedge.expectedUs(stage, roundTripUs(), lateUs);
  }

  private long linkUs(long bytes) {
    int bytesPerSecond = meter.timedBytesPerSecond();
    return bytesPerSecond == 0 ? 0 : bytes * 1_000_000 / bytesPerSecond;
  }
}
