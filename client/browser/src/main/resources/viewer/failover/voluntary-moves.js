import { RetryTimer } from './budget.js';
import { POOR_MS } from './sites.js';

/** @import { Connection } from '../connection.js' */
/** @import { KnownSites } from './sites.js' */

/** A host keeps a place for this long. */
const LASTS_MS = 3000;

/** Only the player outlives every site's memory, so it bounds the moves away from home. */
const [STEERED_BURST, STEERED_EVERY_MS] = [6, 60_000];

/** No site can see that the viewer's path to another is congested, which lasts for minutes. */
const SHUNNED_MS = 300_000;

/** Moves that nothing forces: to where the playing site has steered the player, or back home. If one fails, the player stays. */
export class VoluntaryMoves {
  /** @type {{address: string, invited: boolean, endsAtMs: number} | undefined} */
  current;

  /** Home has just failed the player, and is no choice any sooner. */
  #homeTimer = new RetryTimer(POOR_MS);

  /** At home, or a guest, whose host says when to go back. */
  #placed = true;
  #movedAtMs = -Infinity;

  /** When the whole burst of steered moves is available again. */
  #restedAtMs = -Infinity;

  /** By address. @type {Map<string, number>} */
  #fledAtMs = new Map();
  #sites;

  /** @param {KnownSites} sites */
  constructor(sites) {
    this.#sites = sites;
  }

  /** @param {string} address @param {number} nowMs */
  invite(address, nowMs) {
    const rested = this.#restedAtMs <= nowMs + (STEERED_BURST - 1) * STEERED_EVERY_MS;
    const shunned = nowMs - (this.#fledAtMs.get(address) ?? -Infinity) < SHUNNED_MS;
    const allowed = address === this.#sites.home || (rested && !shunned);
    if (allowed && this.#sites.knows(address)) {
      this.current = { address, invited: true, endsAtMs: nowMs + LASTS_MS };
    }
  }

  /** The player has left a living site that did not get the base layer to it. @param {string} address @param {number} nowMs */
  fled(address, nowMs) {
    this.#fledAtMs.set(address, nowMs);
  }

  /** Begins a try for home, if one is due. @param {number} nowMs */
  isUnderWay(nowMs) {
    const { home } = this.#sites;
    if (this.current && nowMs >= this.current.endsAtMs) {
      this.#sites.failed(this.current.address, nowMs);
      this.current = undefined;
    }
    if (!this.current && !this.#placed && nowMs >= this.#homeTimer.dueAtMs) {
      if (this.#sites.isPoor(home, nowMs)) {
        this.#homeTimer.putOff(nowMs);
      } else {
        this.#homeTimer.tried(nowMs);
        this.current = { address: home, invited: false, endsAtMs: nowMs + LASTS_MS };
      }
    }
    return this.current !== undefined;
  }

  /** @param {string} address of a site that has refused or failed */
  turnedDown(address) {
    if (this.current?.address === address) this.current = undefined;
  }

  /** @param {string} address one that has led to the playing site */
  alreadyAt(address) {
    this.#placed ||= address === this.#sites.home;
    this.turnedDown(address);
  }

  /** @param {Connection} playing @param {number} nowMs */
  moved({ address, invited }, nowMs) {
    const home = address === this.#sites.home;
    if (invited && !home) this.#restedAtMs = Math.max(this.#restedAtMs, nowMs) + STEERED_EVERY_MS;
    // A home that keeps failing soon after each return is tried more and more rarely.
    if (this.#placed && nowMs - this.#movedAtMs >= this.#homeTimer.waitMs) this.#homeTimer.restart(nowMs);
    else this.#homeTimer.putOff(nowMs);
    this.#placed = home || invited;
    this.#movedAtMs = nowMs;
    this.current = undefined;
  }
}
