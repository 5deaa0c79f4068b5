import { isSafeAddress } from '../invitation.js';
import { between } from './budget.js';

/** @import { Connection } from '../connection.js' */

const MAX_SITES = 64;

/** A site that has failed or refused is a last resort for this long. */
export const POOR_MS = 5000;

/** The most that passes between two tries of one site. By then TCP has sent a lost SYN again. */
export const RETRY_MS = 1200;

/** A site closes a silent connection long before this, though the page may never hear of it. A busy site takes dials in turn. */
export const DEAD_MS = 10_000;

/** How many tries of a site have come to nothing since the player was last at ease, and whether dials have kept it busy in vain. */
const AT_EASE = { vainTries: 0, burdened: false };

/** The sites that the player has heard of, in which order to try them, and how soon. */
export class KnownSites {
  /** @type {Map<string, {draw: number, room: number, dialedAtMs: number, failedAtMs: number, refusedAtMs: number, retryAtMs: number} & typeof AT_EASE>} */
  #sites = new Map();

  /** @param {string[]} addresses home first */
  constructor(addresses) {
    this.home = addresses[0];
    for (const address of addresses) this.knows(address);
  }

  get addresses() {
    return [...this.#sites.keys()];
  }

  /** Adds the site, unless it is unsafe or the list is full. @param {string} address */
  knows(address) {
    if (this.#sites.size < MAX_SITES && isSafeAddress(address)) this.#site(address);
    return this.#sites.has(address);
  }

  /** @param {{address: string, room: number}[]} neighbors */
  learn(neighbors) {
    for (const { address, room } of neighbors) {
      if (this.knows(address)) this.#site(address).room = room;
    }
  }

  /** @param {string} address @param {number} nowMs */
  dialed(address, nowMs) {
    this.#site(address).dialedAtMs = nowMs;
  }

  /** @param {string} address */
  dialedAtMs(address) {
    return this.#site(address).dialedAtMs;
  }

  /** @param {string} address @param {number} nowMs */
  failed(address, nowMs) {
    this.#site(address).failedAtMs = nowMs;
  }

  /** @param {string} address @param {number} nowMs */
  refused(address, nowMs) {
    this.#site(address).refusedAtMs = nowMs;
  }

  /** A try has come to nothing. @param {string} address @param {number} triedAtMs when it began */
  holdOff(address, triedAtMs) {
    this.#site(address).retryAtMs = triedAtMs + between(RETRY_MS / 4, RETRY_MS);
    this.#site(address).vainTries++;
  }

  /** A connection has ended against the player's will. A prompt reset has cost its site nothing. @param {Connection} connection @param {number} nowMs */
  ended({ state, helloAtMs, heardAtMs, address }, nowMs) {
    const site = this.#site(address);
    const prompt = state === 'dialing' && nowMs - helloAtMs < RETRY_MS;
    site.burdened ||= nowMs - heardAtMs >= DEAD_MS || (!prompt && site.vainTries > 1);
  }

  /** @param {string} address */
  wasTriedInVain(address) {
    return this.#site(address).vainTries > 0;
  }

  /** @param {string} address */
  isBurdened(address) {
    return this.#site(address).burdened;
  }

  atEase() {
    for (const site of this.#sites.values()) Object.assign(site, AT_EASE);
  }

  /** @param {string} address @param {number} nowMs */
  isHeldOff(address, nowMs) {
    return nowMs < this.#site(address).retryAtMs;
  }

  /** @param {string} address @param {number} nowMs */
  hasFailed(address, nowMs) {
    return nowMs - this.#site(address).failedAtMs < POOR_MS;
  }

  /** @param {string} address @param {number} nowMs */
  isPoor(address, nowMs) {
    const { room, failedAtMs, refusedAtMs } = this.#site(address);
    return room === 0 || nowMs - Math.max(failedAtMs, refusedAtMs) < POOR_MS;
  }

  /** Home, and then the others at random by their room. Poor sites come last, and the latest to fail last of all. @param {number} nowMs */
  ranked(nowMs) {
    const rank = (/** @type {string} */ address) => {
      const { failedAtMs, draw, room } = this.#site(address);
      const poor = this.isPoor(address, nowMs);
      return [Number(poor), poor ? Math.max(0, failedAtMs) : 0, Number(address !== this.home), draw / Math.max(1, room)];
    };
    return this.addresses.sort((a, b) => rank(a).map((part, i) => part - rank(b)[i]).find(Boolean) ?? 0);
  }

  /** Its draw, divided by its room, orders the sites as draws in proportion to their room would. @param {string} address */
  #site(address) {
    const site = this.#sites.get(address) ?? { draw: -Math.log(1 - Math.random()), room: 1, dialedAtMs: Number.MIN_SAFE_INTEGER, failedAtMs: -Infinity, refusedAtMs: -Infinity, retryAtMs: 0, ...AT_EASE };
    this.#sites.set(address, site);
    return site;
  }
}
