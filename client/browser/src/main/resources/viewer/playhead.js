import { SEGMENT_MS } from './sphere.js';

/** @import { WebPlayer } from './core.js' */

/** The player's place in the show, as it was at the last advance, and what the viewer may do to that. */
export class Playhead {
  /** Where the ticket's part of the show ends. */
  durationMs = Infinity;
  paused = false;
  /** Whether the picture is out of sight, which pauses play too. */
  unseen = false;

  /** @param {Pick<WebPlayer, 'status' | 'pause' | 'seen' | 'seek'>} core @param {number} fromMs where that part begins @param {number} nowMs */
  constructor(core, fromMs, nowMs) {
    this.fromMs = fromMs;
    this.core = core;
    this.status = core.status(nowMs);
  }

  get positionMs() {
    return this.status.positionMs;
  }

  get bufferedMs() {
    return this.status.bufferedMs;
  }

  get state() {
    return this.status.state;
  }

  /** The last segment stays on screen at the end. */
  get segment() {
    return Math.floor(Math.min(this.positionMs, this.durationMs - 1) / SEGMENT_MS);
  }

  get resting() {
    return this.state === 'paused' || this.state === 'ended';
  }

  /** Whether the viewer waits for base layer, be it only for a still. */
  get waiting() {
    return this.state === 'loading' || this.state === 'stalled' || (this.state === 'paused' && this.bufferedMs === 0);
  }

  /** @param {number} nowMs */
  advance(nowMs) {
    this.status = this.core.status(nowMs);
  }

  /** @param {boolean} paused @param {number} nowMs */
  pause(paused, nowMs) {
    this.paused = paused;
    this.core.pause(paused, nowMs);
    this.advance(nowMs);
  }

  /** @param {boolean} seen @param {number} nowMs */
  see(seen, nowMs) {
    this.unseen = !seen;
    this.core.seen(seen, nowMs);
    this.advance(nowMs);
  }

  /** It does nothing during a showing. @param {number} positionMs @param {number} nowMs */
  seek(positionMs, nowMs) {
    this.core.seek(Math.min(positionMs, this.durationMs - 1), nowMs);
    this.advance(nowMs);
  }
}
