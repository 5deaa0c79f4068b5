import { fromBase64Url, toBase64Url } from './bytes.js';
import { dropChunk, keepChunk } from './unsaved.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Owner } from './unsaved.js' */

/** The tab's copy is written whole every second, so it takes only the last two minutes of what storage has refused. */
const MOST_UNSTORED = 60;

/** Keeps the player's trace chunks in the browser's storage until they have a receipt. */
export class Trace {
  saved = 0;
  /** Those that storage has refused. @type {string[]} */
  unstored = [];
  /** By key. @type {Map<string, string>} */
  #waiting = new Map();
  #owner;

  /** @param {Owner} owner */
  constructor(owner) {
    this.#owner = owner;
  }

  get waiting() {
    return this.#waiting.size;
  }

  /** @param {string[]} unsaved what an earlier sitting left @param {(chunk: Bytes) => boolean} queue false for one that is damaged */
  restore(unsaved, queue) {
    for (const chunk of unsaved) {
      if (!/^[\w-]*$/.test(chunk) || chunk.length % 4 === 1 || !queue(fromBase64Url(chunk))) dropChunk(this.#owner, chunk);
    }
  }

  /** @param {string} key @param {Bytes} bytes */
  queued(key, bytes) {
    const chunk = toBase64Url(bytes);
    this.#waiting.set(key, chunk);
    if (!keepChunk(this.#owner, chunk)) this.unstored = [...this.unstored, chunk].slice(-MOST_UNSTORED);
  }

  /** @param {string} key @param {boolean} saved */
  settled(key, saved) {
    const chunk = this.#waiting.get(key);
    if (chunk) dropChunk(this.#owner, chunk);
    this.unstored = this.unstored.filter(it => it !== chunk);
    this.#waiting.delete(key);
    if (saved) this.saved++;
  }
}
