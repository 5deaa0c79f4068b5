/** @import { MediaBuffer } from './buffer.js' */

export const SEGMENT_MS = 1000;

/** Time for the first tiles to arrive, at the start and after a seek. */
const LEAD_MS = 600;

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

  /** A site forgets what it has sent when this changes. */
  epoch = 0;
  #hasMoved = false;
  #stalled = false;
  #sought = false;
  #movesFromMs;
  #buffer;

  /** @param {MediaBuffer} buffer @param {number} positionMs @param {number} nowMs */
  constructor(buffer, positionMs, nowMs) {
    this.#buffer = buffer;
    this.positionMs = positionMs;
    buffer.moveTo(this.segment);
    this.#movesFromMs = nowMs + LEAD_MS;
  }

  /** The last segment stays on screen at the end. */
  get segment() {
    return Math.floor(Math.min(this.positionMs, this.durationMs - 1) / SEGMENT_MS);
  }

  get state() {
    if (this.positionMs >= this.durationMs) return 'ended';
    if (this.paused || this.unseen || this.stopped) return 'paused';
    if (!this.#hasMoved) return 'loading';
    return this.#stalled ? 'stalled' : 'playing';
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
    return !this.#hasMoved && this.bufferedMs < Math.min(neededMs, this.durationMs - this.positionMs);
  }

  /** @param {number} nowMs */
  advance(nowMs) {
    if (nowMs <= this.#movesFromMs) return;
    const mostMs = (nowMs - this.#movesFromMs) / SLEW;
    const gainMs = Math.max(-mostMs, Math.min(mostMs, this.toGainMs));
    // A page that was frozen goes on from where it was, and skips no segment.
    const dueMs = this.resting || this.#awaitsNext ? 0 : Math.min(nowMs - this.#movesFromMs + gainMs, SEGMENT_MS);
    if (dueMs === SEGMENT_MS) this.epoch++; // Its site has guessed otherwise, and may have sent what did not fit.
    const stepMs = Math.min(dueMs, this.bufferedMs);
    const late = !this.#hasMoved && stepMs === 0 && !this.#sought && !this.resting;
    this.startedLate ||= late;
    this.stalledMs += late ? Math.min(nowMs - this.#movesFromMs, SEGMENT_MS) : 0;
    this.playedMs += stepMs;
    this.#movesFromMs = nowMs;
    this.positionMs = Math.min(this.positionMs + dueMs, Math.max(this.positionMs, this.#buffer.baseFrom * SEGMENT_MS));
    this.#hasMoved ||= stepMs > 0;
    const stalled = this.#hasMoved && stepMs < dueMs && !this.resting;
    if (stalled && !this.#stalled) this.stalls++;
    if (stalled) this.stalledMs += dueMs - stepMs;
    this.#stalled = stalled;
    this.#buffer.moveTo(this.segment);
  }

  /** @param {number} positionMs @param {number} nowMs */
  seek(positionMs, nowMs) {
    this.positionMs = Math.max(0, Math.min(positionMs, this.durationMs - 1));
    this.epoch++;
    this.#hasMoved = false;
    this.#sought = true;
    this.#movesFromMs = nowMs + LEAD_MS;
    this.#buffer.moveTo(this.segment);
  }

  /** Moves the start of a playhead that has yet to move. @param {number} atMs */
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
