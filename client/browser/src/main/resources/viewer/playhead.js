/** @import { MediaBuffer } from './buffer.js' */

export const SEGMENT_MS = 1000;

/** Time for the first tiles to arrive, at the start and after a seek. */
const LEAD_MS = 600;

/** The same with a search for a home, as in the Java player. */
const LONGEST_LEAD_MS = 1000;

/** A player that sites keep refusing dials at least this often. */
const REDIAL_MS = 1500;

/** To get in step with a showing, the pace changes by up to one part in so many. */
const SLEW = 20;

/** Media time. It moves only over segments whose base layer is in the buffer. */
export class Playhead {
  durationMs = Infinity;
  paused = false;

  /** Whether the picture is out of sight, which pauses play too. */
  unseen = false;

  /** Whether play has ended for good, wherever it was. */
  stopped = false;

  /** Whether the playing site may be slow with the next segment. */
  siteIsShortOfCpu = false;

  /** How far it is behind its showing. */
  toGainMs = 0;
  stalls = 0;
  playedMs = 0;

  /** It includes a late start, but no wait after a seek. */
  stalledMs = 0;
  startedLate = false;

  /** Whether a site has yet to say when the showing starts, and so whether a wait is a stall. */
  startUntold = false;

  /** Until its showing could first place it, it must not play from a remembered place. */
  unsteered = false;

  /** How far the show has been on screen since the viewer's last seek, be it as a still. */
  shownMs = 0;

  /** Since the start, or the last seek or jump. */
  hasMoved = false;

  /** A site forgets what it has sent when this changes. */
  epoch = 0;
  #stalled = false;
  #sought = false;
  #movesFromMs;
  #advancedToMs;

  /** No picture is due before a showing's start, unless play has begun. */
  #dueFromMs = -Infinity;
  #buffer;

  /** @param {MediaBuffer} buffer @param {number} positionMs @param {number} nowMs */
  constructor(buffer, positionMs, nowMs) {
    this.#buffer = buffer;
    this.positionMs = positionMs;
    buffer.moveTo(this.segment);
    this.#movesFromMs = nowMs + LEAD_MS;
    this.#advancedToMs = nowMs;
  }

  /** The last segment stays on screen at the end. */
  get segment() {
    return Math.floor(Math.min(this.positionMs, this.durationMs - 1) / SEGMENT_MS);
  }

  get state() {
    if (this.positionMs >= this.durationMs) return 'ended';
    if (this.paused || this.unseen || this.stopped) return 'paused';
    if (this.#waitsForShowing) return 'held';
    if (this.#stalled && this.playedMs > 0) return 'stalled';
    return this.hasMoved ? 'playing' : 'loading';
  }

  get resting() {
    return this.state === 'paused' || this.state === 'ended';
  }

  /** Whether the viewer waits for base layer, be it only for a still. */
  get waiting() {
    return this.state === 'loading' || this.state === 'stalled' || (this.state === 'paused' && this.bufferedMs === 0);
  }

  get bufferedMs() {
    return Math.max(0, this.#buffer.baseFrom * SEGMENT_MS - this.positionMs);
  }

  /**
   * After a seek into a segment, a slow link could not bring the next one in what is left of it.
   * A start that is overdue anyway waits for it too, at a site that is short of CPU.
   */
  get #awaitsNext() {
    const overdue = this.siteIsShortOfCpu && this.startedLate && !this.#sought;
    const neededMs = overdue ? (this.segment + 2) * SEGMENT_MS - this.positionMs : SEGMENT_MS;
    return !this.hasMoved && this.bufferedMs < Math.min(neededMs, this.durationMs - this.positionMs);
  }

  /** @param {number} nowMs */
  advance(nowMs) {
    // A stall that has outlasted a jump ends only when play goes on, or is held.
    const waitedMs = Math.min(nowMs, this.#movesFromMs) - this.#advancedToMs;
    this.#advancedToMs = Math.max(this.#advancedToMs, nowMs);
    if (this.#stalled && waitedMs > 0) this.#stall(this.#waitsForShowing ? 0 : waitedMs);
    if (nowMs > this.#movesFromMs) this.#move(nowMs - this.#movesFromMs);
    if (this.hasMoved || (this.bufferedMs > 0 && !this.unseen)) this.shownMs = this.positionMs;
  }

  /** It has its picture, and is further ahead than any jump would put it. */
  get #waitsForShowing() {
    return this.bufferedMs > 0 && this.#movesFromMs - this.#advancedToMs > (this.hasMoved ? 0 : 2 * SEGMENT_MS);
  }

  /** @param {number} elapsedMs */
  #move(elapsedMs) {
    const gainMs = Math.max(-elapsedMs / SLEW, Math.min(elapsedMs / SLEW, this.toGainMs));
    // A page that was frozen goes on from where it was, and skips no segment.
    const dueMs = this.resting || this.unsteered || this.#awaitsNext ? 0 : Math.min(elapsedMs + gainMs, SEGMENT_MS);
    if (dueMs === SEGMENT_MS) this.epoch++; // Its site has guessed otherwise, and may have sent what did not fit.
    const stepMs = Math.min(dueMs, this.bufferedMs);
    this.playedMs += stepMs;
    this.#movesFromMs = this.#advancedToMs;
    this.positionMs = Math.min(this.positionMs + dueMs, Math.max(this.positionMs, this.#buffer.baseFrom * SEGMENT_MS));
    if (stepMs > 0) [this.hasMoved, this.#sought, this.startUntold] = [true, false, false];
    this.#stall(stepMs > 0 ? dueMs - stepMs : elapsedMs);
    this.#buffer.moveTo(this.segment);
  }

  /** @param {number} stoodMs for how long the playhead has just stood for want of a picture */
  #stall(stoodMs) {
    const lateMs = Math.min(stoodMs, SEGMENT_MS, this.#advancedToMs - this.#dueFromMs);
    this.#markStalled(lateMs > 0 && !this.#sought && !this.resting);
    if (this.#stalled) this.stalledMs += lateMs;
  }

  /** @param {boolean} stalled */
  #markStalled(stalled) {
    if (stalled && this.playedMs === 0) this.startedLate = true;
    else if (stalled && !this.#stalled) this.stalls++;
    this.#stalled = stalled;
  }

  /** @param {number} positionMs @param {number} nowMs */
  seek(positionMs, nowMs) {
    this.#moveTo(positionMs, nowMs + LEAD_MS);
    [this.#sought, this.#stalled, this.shownMs] = [true, false, 0];
  }

  /** A move that the viewer has not asked for. If it interrupts play, that is a stall. @param {number} positionMs @param {number} atMs */
  jump(positionMs, atMs) {
    this.#moveTo(positionMs, atMs);
    this.#sought = false;
    if (this.playedMs > 0 && atMs > this.#advancedToMs) this.#markStalled(true);
  }

  /** @param {number} positionMs @param {number} atMs */
  #moveTo(positionMs, atMs) {
    this.positionMs = Math.max(0, Math.min(positionMs, this.durationMs - 1));
    this.epoch++;
    this.hasMoved = false;
    this.#movesFromMs = atMs;
    this.#buffer.moveTo(this.segment);
  }

  /** Any wait before the start that is first told was no stall. @param {number} atMs @param {number} nowMs */
  showingStartsAt(atMs, nowMs) {
    if (this.startUntold) {
      this.stalledMs = Math.max(0, Math.min(this.stalledMs, nowMs - atMs));
      this.startedLate = this.#stalled = this.stalledMs > 0;
    }
    [this.#dueFromMs, this.startUntold] = [this.playedMs > 0 ? -Infinity : atMs, false];
  }

  /** The search for a home is part of the start. @param {number} openedAtMs */
  hasWaitedSince(openedAtMs) {
    const dueAtMs = Math.min(this.#movesFromMs, openedAtMs + LONGEST_LEAD_MS);
    this.#movesFromMs = Math.max(dueAtMs, this.#advancedToMs);
    this.stalledMs = this.#movesFromMs - dueAtMs;
    this.#markStalled(this.stalledMs > 0);
  }

  /** No picture is due until a ticket has opened, and the player has had time to dial again. @param {number} atMs */
  opensAt(atMs) {
    [this.#dueFromMs, this.stalledMs, this.startedLate] = [atMs + REDIAL_MS + LEAD_MS, 0, false];
  }

  /** The playhead stands still until then. @param {number} atMs */
  startAt(atMs) {
    this.#movesFromMs = atMs;
  }

  /** @param {number} nowMs @returns {import('./encode.js').PlayheadReport} */
  report(nowMs) {
    return {
      epoch: this.epoch,
      positionMs: Math.floor(this.positionMs),
      waitMs: this.resting ? -1 : Math.max(0, this.#movesFromMs - nowMs),
      baseFrom: this.#buffer.baseFrom,
    };
  }
}
