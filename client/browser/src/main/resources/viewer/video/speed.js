/** The best of so many seconds counts, so that a passing hold-up does not soften the picture. */
const SECONDS_KEPT = 10;

/** Measures how many frames a second the tiles' decoders get through while frames are waiting for them. A browser does not say. */
export class SpeedGauge {
  /** @type {number[]} */
  #samples = [];
  #second = { fromMs: 0, frames: 0, busyMs: 0 };
  #last = { atMs: 0, busy: false };

  /** It has no limit until it has been measured. */
  get framesPerSecond() {
    return this.#samples.length < SECONDS_KEPT ? Infinity : Math.max(...this.#samples);
  }

  /** @param {number} frames just fed @param {boolean} busy whether any are waiting now @param {number} nowMs */
  note(frames, busy, nowMs) {
    const second = this.#second;
    second.frames += frames;
    if (this.#last.busy) second.busyMs += nowMs - this.#last.atMs;
    this.#last = { atMs: nowMs, busy };
    if (nowMs - second.fromMs < 1000) return;
    // A second with no work forgets the limit, or decoders that were once too slow for any tile would never be tried again.
    this.#samples = [second.frames > 0 ? (1000 * second.frames) / second.busyMs : Infinity, ...this.#samples].slice(0, SECONDS_KEPT);
    this.#second = { fromMs: nowMs, frames: 0, busyMs: 0 };
  }
}
