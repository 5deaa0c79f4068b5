package com.lumendome.player.clock;

import com.lumendome.media.Grid;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the playhead where the showing is. It reckons that from sites' beats, and never reads the
 * device's wall clock. It does nothing for a ticket with no showing, or while that is over. Any
 * reckoning may be corrected, so none is final, and none takes the playhead below what has been
 * displayed. See journal/showings.md.
 */
public final class ShowingClock {
  /** A smaller error is left alone, so that the pace is even nearly all of the time. */
  private static final long IN_STEP_US = 5_000;

  /**
   * Up to this error, the pace changes by one part in {@link #SLEW}. Past it, the playhead jumps
   * ahead, or waits.
   */
  private static final long NEAR_US = 250_000;

  /**
   * A start that was late by more than this is made up by a jump, in the first seconds of play. By
   * its pace alone, such a viewer would be out of step for up to five seconds.
   */
  private static final long FIRST_NEAR_US = 50_000;

  private static final long FIRST_US = 2_000_000;

  private static final int SLEW = 20;

  /** Up to this far behind, a player plays on until its buffer reaches the others. */
  private static final long FAR_US = 5_000_000;

  /**
   * What a player needs in hand to jump at once, or else the least time that it allows for that.
   */
  private static final long LEAD_US = 1_000_000;

  private final PlayClock clock;
  private final TileBuffer buffer;

  /** Of the showing's position. */
  private ClockLead lead = new ClockLead();

  private boolean placed;

  /** Show this position at that time. */
  public record Jump(long positionUs, long atUs) {}

  public ShowingClock(PlayClock clock, TileBuffer buffer) {
    this.clock = clock;
    this.buffer = buffer;
  }

  /** Sites learn of a correction at different times, so the playing one's word counts. */
  public void receive(
      SiteConnection from, @Nullable SiteConnection playing, SiteMessage message, long nowUs) {
    boolean corrected = false;
    if (message instanceof Beat beat) {
      int trips = beat.echo() > 0 ? ClockLead.BID_TRIPS : ClockLead.DIAL_TRIPS;
      from.sentAtUs(beat.echo())
          .ifPresent(
              sentUs ->
                  from.siteClock.liesBetween(
                      beat.siteUs() - nowUs, beat.echoAtUs() - sentUs, trips, nowUs));
    } else if (message instanceof ShowingStart start) {
      corrected = from.showing != null && !from.showing.equals(start);
      from.showing = start;
    } else {
      return;
    }
    boolean first = !lead.isKnown();
    if (from.showing != null
        && from.siteClock.isKnown()
        && (first || playing == null || playing.equals(from))) {
      lead = corrected ? new ClockLead() : lead;
      lead.trails(from.siteClock, from.showing.siteUs(), nowUs);
      if (first) {
        clock.hasBeenDueFor(Math.max(0, positionUs(nowUs)));
      }
    }
  }

  /**
   * Whether the playhead is the showing's, and not the viewer's to move. A viewer who is in step
   * may reach the end a little early, and can then seek at once.
   */
  public boolean leads(long nowUs) {
    return lead.isKnown() && buffer.knowsShow() && positionUs(nowUs) < endUs() - NEAR_US;
  }

  public boolean isOver(long nowUs) {
    return lead.isKnown() && buffer.knowsShow() && !leads(nowUs);
  }

  /** No jump puts the playhead further ahead than a segment and the lead. */
  public boolean isWaitedFor(long nowUs) {
    return clock.holdsPicture(nowUs)
        || (buffer.readyAtUs() <= nowUs && clock.waitUs(nowUs) > Grid.SEGMENT_US + LEAD_US);
  }

  public long untilStartUs(long nowUs) {
    return lead.isKnown() ? Math.max(0, -positionUs(nowUs)) : 0;
  }

  /** Call it before the playhead advances. */
  public void pace(long nowUs) {
    clock.inLobby(untilStartUs(nowUs) > 0);
    if (placed && leads(nowUs)) {
      long behindUs = lead.likeliestUs() - clock.leadUs();
      if (Math.abs(behindUs) > IN_STEP_US) {
        clock.slew(behindUs, SLEW, nowUs);
      }
    }
  }

  /** Call it after the playhead has advanced. Returns where it must go, if anywhere. */
  public @Nullable Jump steer(long nowUs) {
    if (lead.isKnown() && buffer.knowsShow()) {
      clock.steered();
    }
    boolean waits = clock.waitUs(nowUs) > 0;
    if (!leads(nowUs)) {
      if (placed && waits && clock.isAtShown()) {
        clock.startAt(nowUs); // There is nobody left to wait for.
      }
      return null;
    } else if (placed && clock.paused()) {
      return null;
    }
    long targetUs = positionUs(nowUs);
    long aheadUs = clock.positionUs() - targetUs;
    if (!placed) {
      clock.forgetStill();
    }
    long floorUs = clock.shownUs();
    long nextUs = (Math.floorDiv(targetUs + LEAD_US, Grid.SEGMENT_US) + 1) * Grid.SEGMENT_US;
    // A latecomer whose own place comes before the one that it would jump to starts sooner there.
    boolean onTheWay = targetUs >= 0 && aheadUs > 0 && clock.positionUs() < nextUs;
    boolean lost = (!placed && !onTheWay) || Math.abs(aheadUs) > FAR_US;
    placed = true;
    if (aheadUs > 0 && (!lost || clock.positionUs() == floorUs)) {
      if (waits || aheadUs > NEAR_US || !clock.isAtShown()) {
        clock.startAt(nowUs + aheadUs);
      }
      return null;
    }
    long inHandUs = buffer.firstMissingBase() * Grid.SEGMENT_US;
    long nearUs = clock.playedUs() < FIRST_US ? FIRST_NEAR_US : NEAR_US;
    if (aheadUs < -nearUs && inHandUs >= Math.min(endUs(), targetUs + LEAD_US)) {
      return new Jump(targetUs, nowUs);
    }
    long toUs = Math.max(floorUs, targetUs < 0 ? 0 : nextUs);
    if (waits && !lost) {
      clock.startAt(nowUs);
    }
    // An application leaves at the end, so a wrong jump there could not be taken back.
    return lost && toUs < endUs() ? new Jump(toUs, nowUs + toUs - targetUs) : null;
  }

  /** It is negative in the lobby. */
  private long positionUs(long nowUs) {
    return nowUs + lead.likeliestUs();
  }

  private long endUs() {
    return buffer.segments() * Grid.SEGMENT_US;
  }
}
