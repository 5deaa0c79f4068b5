package com.lumendome.player;

import com.lumendome.media.ClockOffset;
import com.lumendome.media.Grid;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the playhead where the showing is. It reckons that from sites' beats, and never reads the
 * device's wall clock. It does nothing for a ticket with no showing, or once that is over. See
 * journal/showings.md.
 */
final class ShowingClock {
  /** A smaller error is left alone, so that the pace is even nearly all of the time. */
  private static final long IN_STEP_US = 5_000;

  /**
   * Up to this error, the pace changes by one part in {@link #SLEW}. Past it, the playhead jumps.
   */
  private static final long NEAR_US = 250_000;

  private static final int SLEW = 20;

  /** Up to this far behind, a player plays on until its buffer reaches the others. */
  private static final long FAR_US = 5_000_000;

  /**
   * What a player needs in hand to jump at once, or else the least time that it allows for that.
   */
  private static final long LEAD_US = 1_000_000;

  /** The one-way trips from a dial to its answer: two each for TCP, TLS and the request. */
  private static final int DIAL_TRIPS = 6;

  private final PlayClock clock;
  private final TileBuffer buffer;

  /** Of the showing's position, from the player's time. */
  private @Nullable ClockOffset offset;

  private boolean bidEchoed;
  private boolean placed;
  private boolean over;

  /** Show this position at that time. */
  record Jump(long positionUs, long atUs) {}

  ShowingClock(PlayClock clock, TileBuffer buffer) {
    this.clock = clock;
    this.buffer = buffer;
  }

  void receive(SiteConnection from, SiteMessage message, long nowUs) {
    if (message instanceof Beat beat) {
      bidEchoed |= beat.echo() > 0;
      from.sentAtUs(beat.echo())
          .ifPresent(
              sentUs ->
                  from.siteClock.liesBetween(
                      beat.siteUs() - nowUs, beat.echoAtUs() - sentUs, nowUs));
    } else if (message instanceof ShowingStart start) {
      offset = from.showing == null ? offset : null; // The site has corrected itself.
      from.showing = start;
    } else {
      return;
    }
    if (from.showing != null && from.siteClock.isKnown()) {
      long startUs = from.showing.siteUs();
      offset = offset == null ? new ClockOffset() : offset;
      offset.liesBetween(
          from.siteClock.leastUs() - startUs, from.siteClock.mostUs() - startUs, nowUs);
    }
  }

  /** Whether the playhead is the showing's, and not the viewer's to move. */
  boolean leads() {
    return offset != null && !over;
  }

  long untilStartUs(long nowUs) {
    return offset == null ? 0 : Math.max(0, -nowUs - likeliestUs(offset));
  }

  /** Call it before the playhead advances. */
  void pace(long nowUs) {
    if (offset != null && !over && placed) {
      long behindUs = likeliestUs(offset) - clock.leadUs();
      if (Math.abs(behindUs) > IN_STEP_US) {
        clock.slew(behindUs, SLEW, nowUs);
      }
    }
  }

  /** Call it after the playhead has advanced. Returns where it must go, if anywhere. */
  @Nullable Jump steer(long nowUs) {
    if (offset == null || over || clock.paused() || !buffer.knowsShow()) {
      return null;
    }
    long targetUs = nowUs + likeliestUs(offset);
    long endUs = buffer.segments() * Grid.SEGMENT_US;
    long aheadUs = clock.positionUs() - targetUs;
    boolean lost = !placed || aheadUs < -FAR_US || aheadUs > NEAR_US;
    placed = true;
    over = targetUs >= endUs;
    if (aheadUs > 0 && (clock.positionUs() == 0 || (clock.waitUs(nowUs) > 0 && aheadUs < FAR_US))) {
      clock.startAt(nowUs + aheadUs);
      return null;
    }
    long inHandUs = buffer.firstMissingBase() * Grid.SEGMENT_US;
    if (aheadUs < -NEAR_US && !over && inHandUs >= Math.min(endUs, targetUs + LEAD_US)) {
      return new Jump(targetUs, nowUs);
    }
    if (!lost) {
      return null;
    }
    long nextUs = (Math.floorDiv(targetUs + LEAD_US, Grid.SEGMENT_US) + 1) * Grid.SEGMENT_US;
    long toUs = targetUs < 0 ? 0 : Math.min(endUs, nextUs);
    return new Jump(toUs, nowUs + toUs - targetUs);
  }

  /** Bounds that come from a hello span its whole dial, so their middle would be ahead. */
  private long likeliestUs(ClockOffset bounds) {
    return bidEchoed
        ? bounds.likeliestUs()
        : bounds.leastUs() + (bounds.mostUs() - bounds.leastUs()) / DIAL_TRIPS;
  }
}
