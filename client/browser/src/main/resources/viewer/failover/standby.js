import { RetryTimer } from './budget.js';

/** @import { Connection } from '../connection.js' */
/** @import { DialBudget } from './budget.js' */
/** @import { Connections } from './connections.js' */
/** @import { Deadline } from './deadline.js' */
/** @import { KnownSites } from './sites.js' */

/** A standby is dialed one to three times this after a move, and given up after twice this with no word. */
const PING_MS = 2000;

/** Whether it is a dial or an ask of a search that has ended. @param {Connection} it */
const isLeftOver = it => it.asks || (it.state === 'dialing' && !it.isSpare);

/** Keeps one connection to another site ready, so that a failover needs no handshake. */
export class StandbyKeeper {
  timer = new RetryTimer(PING_MS);
  #parts;

  /** @param {{connections: Connections, sites: KnownSites, deadline: Deadline, budget: DialBudget}} parts */
  constructor(parts) {
    this.#parts = parts;
  }

  /** @param {boolean} atEase while the player is not, it keeps every connection that it has @param {number} nowMs */
  tick(atEase, nowMs) {
    const { connections } = this.#parts;
    const { playing, all } = connections;
    const due = all.filter(it => it.state === 'standby' && nowMs - Math.max(it.helloAtMs, it.pingedAtMs) >= PING_MS);
    for (const standby of due) connections.ping(standby, nowMs);
    if (!atEase || !playing) return;
    const others = all.filter(it => it !== playing);
    if (others.length === 0) this.#dialIfDue(playing, nowMs);
    else if (due.length > 0 || others.length > 1 || others[0].state !== 'standby') this.#keepTheBest(playing, others, nowMs);
  }

  /** @param {Connection} playing @param {Connection[]} others @param {number} nowMs */
  #keepTheBest(playing, others, nowMs) {
    const { connections, sites, deadline } = this.#parts;
    const isSilent = (/** @type {Connection} */ it) => nowMs - deadline.lateMs - it.heardAtMs >= 2 * PING_MS;
    for (const it of others) {
      if (isLeftOver(it) ? deadline.isOverdue(it) : isSilent(it)) sites.failed(it.address, nowMs);
    }
    const cost = (/** @type {string} */ address) => this.#cost(address, playing, nowMs);
    const best = others.filter(it => !isLeftOver(it) && !isSilent(it)).sort((a, b) => cost(a.address) - cost(b.address)).at(0);
    connections.close(...others.filter(it => it !== best));
    if (best?.state !== 'standby') return;
    this.timer.restart(nowMs);
    // A site that is short of CPU has room again soon, and its neighbors cannot afford a crowd.
    if (!best.isStrained && cost(this.#choose(playing, nowMs) ?? best.address) < cost(best.address)) connections.close(best);
  }

  /** @param {Connection} playing @param {number} nowMs */
  #dialIfDue(playing, nowMs) {
    const { connections, budget } = this.#parts;
    if (nowMs < this.timer.dueAtMs || !budget.allows(false, nowMs)) return;
    const address = this.#choose(playing, nowMs);
    if (address === undefined) return this.timer.putOff(nowMs);
    this.timer.tried(nowMs);
    budget.spend(false, nowMs);
    connections.dialSpare(address);
  }

  /** @param {Connection} playing @param {number} nowMs */
  #choose(playing, nowMs) {
    const others = this.#parts.sites.ranked(nowMs).filter(address => address !== playing.address);
    return others.sort((a, b) => this.#cost(a, playing, nowMs) - this.#cost(b, playing, nowMs)).at(0);
  }

  /** Room counts first. A neighbor of the playing site can also say whether that is alive. @param {string} address @param {Connection} playing @param {number} nowMs */
  #cost(address, playing, nowMs) {
    return 2 * Number(this.#parts.sites.isPoor(address, nowMs)) + Number(!playing.neighbors.includes(address));
  }
}
