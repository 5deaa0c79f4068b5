// Keeps the playhead where the showing is. It is the twin of the Java player's ShowingClock, which explains the limits.

import { SEGMENT_MS } from './playhead.js';

/** @import { Connection } from './connection.js' */
/** @import { Message } from './decode.js' */
/** @import { Playhead } from './playhead.js' */

const IN_STEP_MS = 5;
const NEAR_MS = 250;
const FAR_MS = 5000;
const LEAD_MS = 1000;
const DIAL_TRIPS = 6;

/** Two quartz clocks part by less than one part in so many. */
const DRIFT = 5000;

/** The tightest bounds that any exchange has put on the lead of another clock. */
class ClockOffset {
  leastMs = -Infinity;
  mostMs = Infinity;
  #atMs = 0;

  /** @param {number} fromMs @param {number} toMs @param {number} nowMs */
  liesBetween(fromMs, toMs, nowMs) {
    const driftMs = (nowMs - this.#atMs) / DRIFT;
    const [leastMs, mostMs] = [Math.max(this.leastMs - driftMs, fromMs), Math.min(this.mostMs + driftMs, toMs)];
    [this.leastMs, this.mostMs] = leastMs <= mostMs ? [leastMs, mostMs] : [fromMs, toMs];
    this.#atMs = nowMs;
  }
}

export class ShowingClock {
  /** Of the showing's position, from the page's time. @type {ClockOffset | undefined} */
  #offset;

  /** @type {WeakMap<Connection, {clock: ClockOffset, startMs?: number}>} */
  #sites = new WeakMap();
  #bidEchoed = false;
  #placed = false;
  #over = false;
  #playhead;

  /** @param {Playhead} playhead */
  constructor(playhead) {
    this.#playhead = playhead;
  }

  /** Whether the playhead is the showing's, and not the viewer's to move. */
  get leads() {
    return this.#offset !== undefined && !this.#over;
  }

  /** It is negative in the lobby, and NaN with no showing. @param {number} nowMs */
  positionMs(nowMs) {
    if (!this.#offset) return Number.NaN;
    const { leastMs, mostMs } = this.#offset;
    return nowMs + leastMs + (mostMs - leastMs) / (this.#bidEchoed ? 2 : DIAL_TRIPS);
  }

  /** @param {Connection} from @param {Message<'beat' | 'showing-start'>} message @param {number} nowMs */
  take(from, message, nowMs) {
    const site = this.#sites.get(from) ?? { clock: new ClockOffset() };
    this.#sites.set(from, site);
    if (message.type === 'beat') {
      this.#bidEchoed ||= message.echo > 0;
      const sentAtMs = from.sentAtMs(message.echo);
      if (sentAtMs !== undefined) site.clock.liesBetween(Number(message.timeUs) / 1000 - nowMs, Number(message.echoTimeUs) / 1000 - sentAtMs, nowMs);
    } else {
      if (site.startMs !== undefined) this.#offset = undefined; // The site has corrected itself.
      site.startMs = Number(message.timeUs) / 1000;
    }
    if (site.startMs === undefined || site.clock.mostMs === Infinity) return;
    this.#offset ??= new ClockOffset();
    this.#offset.liesBetween(site.clock.leastMs - site.startMs, site.clock.mostMs - site.startMs, nowMs);
  }

  /** Call it after the playhead has advanced. Returns which position must be shown when, if it must jump. @param {number} nowMs */
  steer(nowMs) {
    const playhead = this.#playhead;
    const { positionMs, durationMs, bufferedMs } = playhead;
    playhead.toGainMs = 0;
    if (!this.leads || playhead.state === 'paused' || durationMs === Infinity) return undefined;
    const targetMs = this.positionMs(nowMs);
    const aheadMs = positionMs - targetMs;
    const lost = !this.#placed || aheadMs < -FAR_MS || aheadMs > NEAR_MS;
    this.#placed = true;
    this.#over = targetMs >= durationMs;
    if (aheadMs > 0 && (positionMs === 0 || (playhead.report(nowMs).waitMs > 0 && aheadMs < FAR_MS))) {
      playhead.startAt(nowMs + aheadMs);
      return undefined;
    }
    if (aheadMs < -NEAR_MS && !this.#over && positionMs + bufferedMs >= Math.min(durationMs, targetMs + LEAD_MS)) return { toMs: targetMs, atMs: nowMs };
    if (!lost) {
      playhead.toGainMs = Math.abs(aheadMs) > IN_STEP_MS ? -aheadMs : 0;
      return undefined;
    }
    const toMs = targetMs < 0 ? 0 : Math.min(durationMs, (Math.floor((targetMs + LEAD_MS) / SEGMENT_MS) + 1) * SEGMENT_MS);
    return { toMs, atMs: Math.max(nowMs, nowMs + toMs - targetMs) };
  }
}
