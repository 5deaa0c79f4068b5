package com.lumendome.edge.site.session;

import com.lumendome.media.Grid;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;

/** A viewer's playhead on the site's clock, carried forward from its last report. */
public final class ViewerClock {
  /** Past this the viewer may have paused or stalled unheard, and its buffer must not overflow. */
  private static final long MAX_GUESS_US = 1_500_000;

  private long reportedAtUs;
  private long positionUs;
  private long waitUs;
  private long roundTripUs;
  private boolean paused;

  void report(Playhead playhead, LinkReport link, long nowUs) {
    reportedAtUs = nowUs;
    positionUs = playhead.positionMs() * 1_000L;
    paused = playhead.paused();
    waitUs = paused ? 0 : playhead.waitMs() * 1_000L;
    roundTripUs = link.roundTripMs() * 1_000L;
  }

  /** The segment on screen, or the first that will be. */
  public int segment(long nowUs) {
    return (int) (positionUs(nowUs) / Grid.SEGMENT_US);
  }

  long positionUs(long nowUs) {
    return positionUs + Math.clamp(playedUs(nowUs), 0, MAX_GUESS_US);
  }

  /** The media time from which a byte sent now could be displayed. */
  long reachUs(long nowUs) {
    return positionUs + playedUs(nowUs) + roundTripUs + Grid.DECODE_US;
  }

  /** How long a segment's last byte may still wait. A paused viewer may resume at any moment. */
  public long slackUs(int segment, long nowUs) {
    return Math.max(segment * Grid.SEGMENT_US, positionUs) - reachUs(nowUs);
  }

  public boolean paused() {
    return paused;
  }

  /** Whether it is paused, or waits for its start. */
  boolean stands(long nowUs) {
    return paused || playedUs(nowUs) < 0;
  }

  public long silentUs(long nowUs) {
    return nowUs - reportedAtUs;
  }

  private long playedUs(long nowUs) {
    return paused ? 0 : nowUs - reportedAtUs - waitUs;
  }
}
