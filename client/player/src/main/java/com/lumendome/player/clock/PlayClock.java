package com.lumendome.player.clock;

import com.lumendome.media.Grid;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.protocol.PlayedParts;
import java.util.List;

/** The playhead. It moves only through segments that can be displayed, so none is ever skipped. */
public final class PlayClock {
  private final TileBuffer buffer;

  /** When the first picture is due. */
  private final long dueAtUs;

  private long positionUs;

  /** The moment that {@code positionUs} belongs to; in the future before a scheduled start. */
  private long atUs;

  private long advancedToUs = Long.MIN_VALUE / 2;

  /** The last position that could be displayed since the viewer's last seek; -1 if none. */
  private long shownUs = -1;

  private boolean paused;

  /** Waiting for media after a seek is not a stall. */
  private boolean seeking;

  /** Nor is waiting for it before a showing's start, unless play has begun. */
  private boolean inLobby;

  /** Whether a site has yet to say when the showing starts, and so whether a wait is a stall. */
  private boolean startUntold;

  /** Whether its showing has yet to have a chance to place the playhead. */
  private boolean unsteered;

  /** By the device's wall clock, which may be wrong. */
  private long guessedStartUs;

  private boolean siteIsShortOfCpu;
  private final PlayedParts parts = new PlayedParts();

  /** Where the playhead was last put. It has played all from there to its position. */
  private long runFromUs;

  private long playedUs;
  private long stalledUs;
  private int stalls;
  private int interruptions;

  /** Whether the playhead has not moved since the last stall began. */
  private boolean stalling;

  public PlayClock(TileBuffer buffer, long positionUs, long startAtUs) {
    this.buffer = buffer;
    this.positionUs = positionUs;
    this.runFromUs = positionUs;
    this.atUs = startAtUs;
    this.dueAtUs = startAtUs;
    buffer.moveTo(segment());
  }

  public void advance(long nowUs) {
    if (stalling && !paused) {
      // The stall has outlasted a jump or a later start, and ends only with a picture.
      long untilUs = Math.min(nowUs, isAtShown() ? Math.min(atUs, buffer.readyAtUs()) : atUs);
      stall(Math.max(0, untilUs - advancedToUs));
    }
    while (!paused && !ended() && atUs < nowUs) {
      long readyAtUs = Math.min(movesAtUs(), nowUs);
      if (readyAtUs > atUs) {
        stall(readyAtUs - atUs);
        atUs = readyAtUs;
      } else {
        long stepUs = Math.min(nowUs - atUs, Grid.SEGMENT_US - positionUs % Grid.SEGMENT_US);
        positionUs += stepUs;
        atUs += stepUs;
        seeking = false;
        playedUs += stepUs;
        shownUs = positionUs;
        stalling = false;
        buffer.moveTo(segment());
      }
    }
    advancedToUs = Math.max(advancedToUs, nowUs);
    shownUs = showing(nowUs) ? positionUs : shownUs;
    stalling &= !inLobby && !holdsPicture(nowUs);
  }

  private void stall(long forUs) {
    if (!seeking && !inLobby) {
      stalledUs += forUs;
      stalls += stalling ? 0 : 1;
      interruptions += stalling || playedUs == 0 ? 0 : 1;
      stalling = true;
    }
  }

  /** No stall is certain until {@link #hasBeenDueFor}, or until the playhead moves. */
  public void expectShowing(long guessUs) {
    guessedStartUs = guessUs;
    startUntold = true;
    unsteered = true;
  }

  void steered() {
    unsteered = false;
  }

  /** The first picture was due so long ago at most, so any earlier wait was no stall. */
  void hasBeenDueFor(long sinceUs) {
    startUntold = false;
    stalledUs = Math.min(stalledUs, sinceUs);
    if (stalledUs == 0) {
      forgetStalls();
    }
  }

  /** No picture is due until a second after the ticket has opened. */
  public void opensAt(long opensAtUs) {
    atUs = Math.max(dueAtUs, opensAtUs + Grid.SEGMENT_US);
    forgetStalls();
  }

  private void forgetStalls() {
    stalledUs = 0;
    stalls = 0;
    stalling = false;
  }

  void inLobby(boolean isIn) {
    inLobby = isIn && playedUs == 0;
  }

  /** The time until now passes with no play and no stall. */
  public void holdUntil(long nowUs) {
    atUs = Math.max(atUs, nowUs);
    advancedToUs = Math.max(advancedToUs, nowUs);
  }

  /** Says whether the playing site may be slow with the next segment. */
  public void siteIsShortOfCpu(boolean isShort) {
    siteIsShortOfCpu = isShort;
  }

  /** How far the position is ahead of the time. It is steady while the playhead moves. */
  long leadUs() {
    return positionUs - atUs;
  }

  /** The playhead stands still until then. */
  void startAt(long startAtUs) {
    atUs = startAtUs;
  }

  /**
   * A start that is brought forward leaves time to decode. Once play has begun, it does nothing.
   */
  public void shiftStart(long byUs, long nowUs) {
    if (playedUs == 0) {
      atUs = Math.max(atUs + byUs, Math.min(atUs, nowUs + Grid.DECODE_US));
    }
  }

  /** Has the next advance gain or lose up to this much: one part in so many of its time at most. */
  void slew(long gainUs, int parts, long nowUs) {
    long mostUs = (nowUs - atUs) / parts;
    if (!paused && !ended() && mostUs > 0 && movesAtUs() <= atUs - mostUs) {
      atUs -= Math.max(-mostUs, Math.min(mostUs, gainUs));
    }
  }

  /** Before the start: a position outside the buffer's range becomes the beginning of it. */
  public void enterRange() {
    if (segment() < buffer.range().fromS() || segment() >= buffer.range().untilS()) {
      moveTo(buffer.range().fromS() * Grid.SEGMENT_US, atUs);
    }
  }

  public void pause() {
    paused = true;
  }

  public void resume(long nowUs) {
    if (paused) {
      paused = false;
      holdUntil(nowUs);
    }
  }

  public void seek(long toUs, long startAtUs) {
    ShowRange range = buffer.range();
    moveTo(
        Math.min(Math.max(toUs, range.fromS() * Grid.SEGMENT_US), range.untilS() * Grid.SEGMENT_US),
        startAtUs);
    seeking = true;
    shownUs = -1;
  }

  /** A move that the viewer has not asked for. If it takes the picture away, that is a stall. */
  public void jump(long toUs, long startAtUs) {
    moveTo(toUs, startAtUs);
    seeking = false;
    if (shownUs >= 0 && !paused && startAtUs > advancedToUs) {
      stall(0);
    }
  }

  private void moveTo(long toUs, long startAtUs) {
    noteRun();
    runFromUs = toUs;
    positionUs = toUs;
    atUs = startAtUs;
    buffer.moveTo(segment());
  }

  private void noteRun() {
    parts.add((int) (runFromUs / 1_000), (int) (positionUs / 1_000));
  }

  public List<PlayedParts.Span> playedParts() {
    noteRun();
    return parts.list();
  }

  /** The still of a kept place is no part of the showing. */
  void forgetStill() {
    shownUs = playedUs == 0 ? -1 : shownUs;
  }

  /** How far the show has been displayed since the viewer's last seek. */
  long shownUs() {
    return Math.max(0, shownUs);
  }

  /** False from a start, a seek or a jump until the first picture. */
  boolean isAtShown() {
    return positionUs == shownUs;
  }

  /** Whether the picture stays on screen while the playhead waits for its showing. */
  public boolean holdsPicture(long nowUs) {
    return atUs > nowUs && isAtShown() && buffer.readyAtUs() <= nowUs;
  }

  public long positionUs() {
    return positionUs;
  }

  public int segment() {
    return (int) (positionUs / Grid.SEGMENT_US);
  }

  /** Whether the position is on screen: the start has come, and so has its base layer. */
  public boolean showing(long nowUs) {
    return atUs <= nowUs && (paused ? buffer.readyAtUs() : movesAtUs()) <= nowUs;
  }

  /**
   * Whether this segment and the next can be displayed. That is a little after they have arrived,
   * and the next may be due at once.
   */
  public boolean canPlayOn(long nowUs) {
    return buffer.readyAtUs() <= nowUs && (isInLastSegment() || buffer.nextReadyAtUs() <= nowUs);
  }

  private boolean isInLastSegment() {
    return segment() + 1 >= buffer.segments();
  }

  public PlaybackState state(long nowUs) {
    if (finished()) {
      return PlaybackState.ENDED;
    } else if (paused) {
      return PlaybackState.PAUSED;
    } else if (showing(nowUs)) {
      return PlaybackState.PLAYING;
    } else if (!buffer.knowsShow()) {
      return PlaybackState.CONNECTING;
    }
    return playedUs > 0 && !seeking && !holdsPicture(nowUs)
        ? PlaybackState.STALLED
        : PlaybackState.WAITING;
  }

  /** How long until a scheduled start. */
  public long waitUs(long nowUs) {
    return Math.max(0, atUs - nowUs);
  }

  public boolean paused() {
    return paused;
  }

  public boolean ended() {
    return segment() >= buffer.segments();
  }

  /** At the end, and not merely at a kept place from which a showing may yet take it. */
  public boolean finished() {
    return ended() && !unsteered;
  }

  public long playedUs() {
    return playedUs;
  }

  public int stalls() {
    return isInDoubt() ? 0 : stalls;
  }

  public int interruptions() {
    return interruptions;
  }

  public boolean stalling() {
    return stalling && !isInDoubt();
  }

  public long stalledUs() {
    return isInDoubt() ? 0 : stalledUs;
  }

  /**
   * Unlike {@link #stalledUs}, it falls if the showing starts later than the device has guessed.
   */
  public long likelyStalledUs() {
    return isInDoubt()
        ? Math.max(0, Math.min(stalledUs, advancedToUs - guessedStartUs))
        : stalledUs;
  }

  private boolean isInDoubt() {
    return startUntold && playedUs == 0;
  }

  /**
   * When the playhead can move. After a seek into a segment it also waits for the next one, which a
   * slow link could not bring in what is left of this. So does a start whose segment has come too
   * late anyway, at a site that is short of CPU.
   */
  private long movesAtUs() {
    boolean cameLate = buffer.readyAtUs() - Grid.DECODE_US > dueAtUs;
    boolean overdue = siteIsShortOfCpu && playedUs == 0 && stalling && cameLate;
    boolean needsNext =
        (overdue || (seeking && positionUs % Grid.SEGMENT_US > 0)) && !isInLastSegment();
    return Math.max(buffer.readyAtUs(), needsNext ? buffer.nextReadyAtUs() : Long.MIN_VALUE);
  }
}
