/** @import { View } from './view.js' */

const RESTING = ['paused', 'ended', 'stopped'];

/** Keeps the screen on while the show plays or is awaited. A browser does that by itself only for a video element. */
export class ScreenLock {
  /** @type {Promise<WakeLockSentinel | undefined> | undefined} */
  #lock;
  #view;

  /** @param {View} view */
  constructor(view) {
    this.#view = view;
    // The browser takes the lock from a page that is hidden.
    view.listen(document, 'visibilitychange', () => this.follow());
    view.signal.addEventListener('abort', () => this.follow());
  }

  follow() {
    if (!document.hidden && !RESTING.includes(this.#view.state)) {
      this.#lock ??= navigator.wakeLock?.request('screen').catch(() => undefined); // As when the battery is low.
    } else {
      this.#lock?.then(lock => lock?.release());
      this.#lock = undefined;
    }
  }
}
