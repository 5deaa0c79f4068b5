package com.lumendome.edge.server.port;

import com.lumendome.edge.site.session.Standbys;
import com.lumendome.media.Bitrates;
import java.time.Duration;

/**
 * What the viewer port allows. Each limit closes only the connection that meets it.
 *
 * @param handshakes connections that have yet to show a ticket; past it the oldest is closed
 * @param handshakeTime from the TCP connection to the end of the upgrade request
 * @param connections that have shown a ticket; the site itself admits far fewer
 * @param framesPerSecond from one viewer
 * @param queuedBytes to one viewer, above its socket
 * @param unsentBytes in one viewer's socket: TCP_NOTSENT_LOWAT
 */
public record ViewerLimits(
    int handshakes,
    Duration handshakeTime,
    int connections,
    int framesPerSecond,
    int queuedBytes,
    int unsentBytes) {
  /** Frames that waited out a pause of the site or the path arrive together, and are no offence. */
  static final int FRAME_BURST_S = 10;

  /** A player sends at most 50 bids a second, and a few uploads. */
  private static final int FRAMES_PER_SECOND = 120;

  /** Several times the largest burst: one tick of a 1 Gbps viewer, and a full base buffer. */
  private static final int QUEUED_BYTES = 16 << 20;

  /** A base layer at full size, so that a usual burst takes one write and an answer fits too. */
  private static final int UNSENT_BYTES = 160 * 1024;

  private static final int MIN_UNSENT_BYTES = 8_192;

  public static ViewerLimits standard(Bitrates usualShow) {
    return standard(usualShow, 0);
  }

  /** For a site of this capacity. */
  public static ViewerLimits standard(Bitrates usualShow, int capacity) {
    double burstBytes = UNSENT_BYTES * usualShow.baseBytes() / Bitrates.FULL_SIZE.baseBytes();
    int unsentBytes = Math.max(MIN_UNSENT_BYTES, (int) burstBytes);
    return new ViewerLimits(
        8_192,
        Duration.ofSeconds(5),
        2 * Standbys.limitFor(capacity),
        FRAMES_PER_SECOND,
        QUEUED_BYTES,
        unsentBytes);
  }
}
