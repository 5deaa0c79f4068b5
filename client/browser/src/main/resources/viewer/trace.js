import { fromBase64Url, toBase64Url } from './bytes.js';
import { dropChunk, keepChunk, keptChunks } from './unsaved.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Owner } from './unsaved.js' */

/** The tab's copy is written whole every second, so it takes only the last two minutes of what storage has refused. */
const MOST_UNSTORED = 60;

/** Keeps the player's trace chunks in the browser's storage until they have a receipt. */
export class Trace {
  saved = 0;
  /** Those of the first camera that storage has refused. @type {string[]} */
  unstored = [];
  /** By key. @type {Map<string, {owner: Owner, chunk: string}>} */
  #waiting = new Map();
  #owners;

  /** @param {string} viewer @param {string[]} shows by camera */
  constructor(viewer, shows) {
    this.#owners = shows.map(show => ({ viewer, show }));
  }

  get waiting() {
    return this.#waiting.size;
  }

  /** @param {string[]} unsaved what an earlier sitting left of the first camera @param {(chunk: Bytes, camera: number) => boolean} queue false for one that is damaged */
  restore(unsaved, queue) {
    for (const [camera, owner] of this.#owners.entries()) {
      for (const chunk of camera === 0 ? unsaved : keptChunks(owner)) {
        if (!/^[\w-]*$/.test(chunk) || chunk.length % 4 === 1 || !queue(fromBase64Url(chunk), camera)) dropChunk(owner, chunk);
      }
    }
  }

  /** @param {string} key @param {number} camera @param {Bytes} bytes */
  queued(key, camera, bytes) {
    const [owner, chunk] = [this.#owners[camera], toBase64Url(bytes)];
    this.#waiting.set(key, { owner, chunk });
    if (!keepChunk(owner, chunk) && camera === 0) this.unstored = [...this.unstored, chunk].slice(-MOST_UNSTORED);
  }

  /** @param {string} key @param {boolean} saved */
  settled(key, saved) {
    const { owner, chunk } = this.#waiting.get(key) ?? {};
    if (owner && chunk) dropChunk(owner, chunk);
    this.unstored = this.unstored.filter(it => it !== chunk);
    this.#waiting.delete(key);
    if (saved) this.saved++;
  }
}
