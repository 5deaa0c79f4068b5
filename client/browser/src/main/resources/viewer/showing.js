// Keeps the playhead where the showing is. It is the twin of the Java player's ShowingClock, which explains the limits.

import { SEGMENT_MS } from './playhead.js';

/** @import { Connection } from './connection.js' */
/** @import { Message } from './decode.js' */
/** @import { Playhead } from './playhead.js' */

const IN_STEP_MS = 5;
const NEAR_MS = 250;
const FAR_MS = 5000;
const LEAD_MS = 1000;
const [DIAL_TRIPS, BID_TRIPS] = [6, 2];

/** Two quartz clocks part by less than one part in so many. */
const DRIFT = 5000;

/** The tightest bounds that any exchange has put on the lead of another clock. */
class ClockLead {
  #leastMs = -Infinity;
  #mostMs = Infinity;
  #atMs = 0;

  /** The one-way trips of the exchange that gave the upper bound. */
  #trips = DIAL_TRIPS;

  get isKnown() {
    return this.#mostMs !== Infinity;
  }

  /** NaN until it is known. */
  get likeliestMs() {
    return this.#leastMs + (this.#mostMs - this.#leastMs) / this.#trips;
  }

  /** @param {number} fromMs @param {number} toMs @param {number} trips @param {number} nowMs */
  liesBetween(fromMs, toMs, trips, nowMs) {
    const driftMs = (nowMs - this.#atMs) / DRIFT;
    const [leastMs, mostMs] = [Math.max(this.#leastMs - driftMs, fromMs), Math.min(this.#mostMs + driftMs, toMs)];
    [this.#leastMs, this.#mostMs] = leastMs <= mostMs ? [leastMs, mostMs] : [fromMs, toMs];
    if (this.#mostMs === toMs) this.#trips = trips;
    this.#atMs = nowMs;
  }

  /** Takes the bounds of another clock, which this one is so far behind. @param {ClockLead} other @param {number} byMs @param {number} nowMs */
  trails(other, byMs, nowMs) {
    this.liesBetween(other.#leastMs - byMs, other.#mostMs - byMs, other.#trips, nowMs);
  }
}

export class ShowingClock {
  /** Of the showing's position. */
  #lead = new ClockLead();

  /** @type {WeakMap<Connection, {clock: ClockLead, startMs?: number}>} */
  #sites = new WeakMap();
  #placed = false;
  #playhead;

  /** @param {Playhead} playhead */
  constructor(playhead) {
    this.#playhead = playhead;
  }

  /** Whether the playhead is the showing's, and not the viewer's to move. @param {number} nowMs */
  leads(nowMs) {
    return this.#lead.isKnown && this.#playhead.durationMs < Infinity && !this.isOver(nowMs);
  }

  /** @param {number} nowMs */
  isOver(nowMs) {
    return this.positionMs(nowMs) >= this.#playhead.durationMs - NEAR_MS;
  }

  /** It is negative in the lobby, and NaN with no showing. @param {number} nowMs */
  positionMs(nowMs) {
    return nowMs + this.#lead.likeliestMs;
  }

  /** @param {Connection} from @param {Connection | undefined} playing @param {Message<'beat' | 'showing-start'>} message @param {number} nowMs */
  take(from, playing, message, nowMs) {
    const site = this.#sites.get(from) ?? { clock: new ClockLead() };
    this.#sites.set(from, site);
    const corrected = message.type !== 'beat' && site.startMs !== undefined && site.startMs !== Number(message.timeUs) / 1000;
    if (message.type === 'beat') {
      const [sentAtMs, trips] = [from.sentAtMs(message.echo), message.echo > 0 ? BID_TRIPS : DIAL_TRIPS];
      if (sentAtMs !== undefined) site.clock.liesBetween(Number(message.timeUs) / 1000 - nowMs, Number(message.echoTimeUs) / 1000 - sentAtMs, trips, nowMs);
    } else {
      site.startMs = Number(message.timeUs) / 1000;
    }
    const first = !this.#lead.isKnown;
    if (site.startMs === undefined || !site.clock.isKnown || !(first || from === (playing ?? from))) return;
    if (corrected) this.#lead = new ClockLead();
    this.#lead.trails(site.clock, site.startMs, nowMs);
    this.#playhead.showingStartsAt(-this.#lead.likeliestMs, nowMs);
  }

  /** Call it after the playhead has advanced. Returns which position must be shown when, if it must jump. @param {number} nowMs */
  steer(nowMs) {
    const playhead = this.#playhead;
    const { positionMs, durationMs, bufferedMs, hasMoved } = playhead;
    const waits = playhead.report(nowMs).waitMs > 0;
    playhead.toGainMs = 0;
    playhead.unsteered &&= durationMs === Infinity;
    if (this.isOver(nowMs) && playhead.state === 'held' && positionMs > 0) playhead.startAt(nowMs); // There is nobody left to wait for.
    if (!this.leads(nowMs) || (this.#placed && playhead.resting)) return undefined;
    const targetMs = this.positionMs(nowMs);
    const aheadMs = positionMs - targetMs;
    const lost = !this.#placed || Math.abs(aheadMs) > FAR_MS;
    // The still of a remembered place is no part of the showing.
    if (!this.#placed && playhead.playedMs === 0) playhead.shownMs = 0;
    const { shownMs } = playhead;
    this.#placed = true;
    if (aheadMs > 0 && (!lost || positionMs === shownMs)) {
      if (waits || aheadMs > NEAR_MS || !hasMoved) playhead.startAt(nowMs + aheadMs);
      else if (aheadMs > IN_STEP_MS) playhead.toGainMs = -aheadMs;
      return undefined;
    }
    if (aheadMs < -NEAR_MS && positionMs + bufferedMs >= Math.min(durationMs, targetMs + LEAD_MS)) return { toMs: targetMs, atMs: nowMs };
    if (!lost) {
      if (waits) playhead.startAt(nowMs);
      if (aheadMs < -IN_STEP_MS) playhead.toGainMs = -aheadMs;
      return undefined;
    }
    const toMs = Math.max(shownMs, targetMs < 0 ? 0 : (Math.floor((targetMs + LEAD_MS) / SEGMENT_MS) + 1) * SEGMENT_MS);
    return toMs < durationMs ? { toMs, atMs: nowMs + toMs - targetMs } : undefined;
  }
}
