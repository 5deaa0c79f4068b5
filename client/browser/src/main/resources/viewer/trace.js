import { fromBase64Url, toBase64Url } from './bytes.js';

/** @import { Bytes } from './bytes.js' */

/** The player's trace chunks that have no receipt yet, as text for the browser's storage. */
export class Trace {
  saved = 0;
  /** By key. @type {Map<string, string>} */
  #waiting = new Map();

  get unsaved() {
    return [...this.#waiting.values()];
  }

  get waiting() {
    return this.#waiting.size;
  }

  /** @param {string[]} unsaved what an earlier sitting left @param {(chunk: Bytes) => void} queue */
  restore(unsaved, queue) {
    for (const chunk of unsaved) queue(fromBase64Url(chunk));
  }

  /** @param {string} key @param {Bytes} chunk */
  queued(key, chunk) {
    this.#waiting.set(key, toBase64Url(chunk));
  }

  /** @param {string} key @param {boolean} saved */
  settled(key, saved) {
    this.#waiting.delete(key);
    if (saved) this.saved++;
  }
}
