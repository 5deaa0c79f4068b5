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

/** With so many sites down nearby, a refuge is likelier to answer than the next neighbor. */
const DOWN_IN_A_DEAD_REGION = 2;

/** How many tries of a site have come to nothing since the player was last at ease, and whether dials have kept it busy in vain. */
const AT_EASE = { vainTries: 0, burdened: false };

/** The sites that the player has heard of, in which order to try them, and how soon. */
export class KnownSites {
  /** @type {Map<string, {draw: number, room: number, dialedAtMs: number, failedAtMs: number, refusedAtMs: number, retryAtMs: number} & typeof AT_EASE>} */
  #sites = new Map();

  /** The site that has played last, and its neighbors. */
  #near;
  #refuges;
  #inUse;

  /** Until one plays again: the site that keeps the player's place for a few seconds. */
  #keeper = '';

  /** @param {string[]} addresses home first @param {string[]} refuges @param {(address: string) => boolean} inUse whether a site has a connection */
  constructor(addresses, refuges, inUse) {
    this.home = addresses[0];
    this.#near = addresses;
    this.#refuges = refuges;
    this.#inUse = inUse;
    for (const address of [...addresses, ...refuges]) this.knows(address);
  }

  get addresses() {
    return [...this.#sites.keys()];
  }

  /** @param {string} address */
  isRefuge(address) {
    return this.#refuges.includes(address);
  }

  /** Goes by this site's lists from now on, once it has sent them. @param {Connection} site */
  centerOn({ address, neighbors, refuges }) {
    this.#keeper = '';
    if (neighbors.length + refuges.length > 0) [this.#near, this.#refuges] = [[address, ...neighbors], refuges];
  }

  /** Adds the site unless it is unsafe, if need be in place of the oldest that no longer matters. @param {string} address */
  knows(address) {
    if (this.#sites.has(address) || !isSafeAddress(address)) return this.#sites.has(address);
    if (this.#sites.size >= MAX_SITES) {
      const listed = [this.home, ...this.#near, ...this.#refuges];
      this.#sites.delete(this.addresses.find(it => !listed.includes(it) && !this.#inUse(it)) ?? '');
    }
    if (this.#sites.size < MAX_SITES) this.#site(address);
    return this.#sites.has(address);
  }

  /** The site has a place for the player, whatever it has said and done before. @param {string} address */
  called(address) {
    this.#sites.delete(address);
    this.#site(address);
  }

  /** The page has just hung up on this site, and will dial it first. @param {string} address */
  returnTo(address) {
    this.#keeper = address;
  }

  /** A site that has kept failing, and is now said to have room again, starts afresh. @param {{address: string, room: number}[]} neighbors */
  learn(neighbors) {
    for (const { address, room } of neighbors) {
      if (!this.knows(address)) continue;
      const site = this.#site(address);
      const seemsDown = site.room === 0 && site.failedAtMs > site.refusedAtMs && (site.burdened || site.vainTries > 1);
      if (room > 0 && seemsDown) this.called(address);
      this.#site(address).room = room;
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
    for (const site of this.#sites.values()) Object.assign(site, AT_EASE, { refusedAtMs: -Infinity });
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
    return (room === 0 && address !== this.#keeper) || nowMs - Math.max(failedAtMs, refusedAtMs) < POOR_MS;
  }

  /**
   * Home, the sites nearby, the refuges and then the rest. Each group is drawn at random by room. Poor sites come last and take turns,
   * with one that has lately failed after any that has refused.
   * @param {number} nowMs @param {string[]} unanswered the sites that the player has turned to, and heard nothing from
   */
  ranked(nowMs, unanswered = []) {
    const down = this.#near.filter(it => unanswered.includes(it) || (this.#sites.has(it) && this.hasFailed(it, nowMs)));
    const regionIsDown = down.length >= DOWN_IN_A_DEAD_REGION;
    const rank = (/** @type {string} */ address) => {
      const { failedAtMs, refusedAtMs, draw, room } = this.#site(address);
      const poor = this.isPoor(address, nowMs);
      const group = this.#near.includes(address) ? (regionIsDown ? 3 : 1) : this.isRefuge(address) ? 2 : 4;
      return [Number(poor), poor ? Math.max(0, failedAtMs + POOR_MS, refusedAtMs) : 0, address === this.#keeper ? -1 : address === this.home ? 0 : group, draw / Math.max(1, room)];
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
