import { RESUME_MS } from './search.js';

/** @import { ViewerError } from '../error.js' */

/** A site that objects to a bid welcomes the player first, so a welcome alone proves little. */
const SERVED_MS = 1000;

/** Sites' refusals of the ticket, the show or the page's messages. Play stops only when the sites that can be reached agree. */
export class Objections {
  /** @type {Set<string>} */
  #objectors = new Set();

  /** @type {ViewerError | undefined} */
  #latest;
  #sinceMs = Infinity;
  #unservedAtMs = 0;

  /** @param {string} address @param {ViewerError} objection @param {number} nowMs */
  add(address, objection, nowMs) {
    this.#objectors.add(address);
    this.#latest = objection;
    this.#sinceMs = Math.min(this.#sinceMs, nowMs);
  }

  /**
   * Why to stop, if play must.
   * @param {boolean} served whether some site has welcomed the player, and still speaks @param {number} sites @param {number} nowMs
   */
  verdict(served, sites, nowMs) {
    if (!served) {
      this.#unservedAtMs = nowMs;
      // Every other site is asked within the time to resume.
      return this.#objectors.size >= sites || nowMs - this.#sinceMs >= RESUME_MS ? this.#latest : undefined;
    }
    if (nowMs - this.#unservedAtMs >= SERVED_MS) this.clear();
    return undefined;
  }

  clear() {
    this.#sinceMs = Infinity;
    this.#objectors.clear();
  }
}
