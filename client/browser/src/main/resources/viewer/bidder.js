import { encodeWant } from './encode.js';
import { SEGMENT_MS } from './playhead.js';
import { degreesBetween } from './sphere.js';
import { BidLimit } from './video/plan.js';

/** @import { Connection } from './connection.js' */
/** @import { LinkMeter } from './meter.js' */
/** @import { Playhead } from './playhead.js' */
/** @import { Predictor } from './predict/predictor.js' */
/** @import { Pose } from './sphere.js' */

const LEAST_GAP_MS = 20;
export const MOST_GAP_MS = 500;
const DEPARTURE_DEG = 15;

/** A still head's forecast leaves about a sixth of this to each tile behind it, for which an idle site would send level 4. */
const LEAST_SHARE = 2e-4;

/** Bids twice a second, when the head does not do as foretold, and at once when something has changed that the site should know. */
export class Bidder {
  limit = new BidLimit();
  #last = { atMs: -Infinity, gaze: { yaw: 0, pitch: 0 }, situation: '', rate: 0 };
  #meter;
  #predictor;

  /** @param {LinkMeter} meter @param {Predictor} predictor */
  constructor(meter, predictor) {
    this.#meter = meter;
    this.#predictor = predictor;
  }

  /** @param {Connection} connection @param {Playhead} playhead @param {Pose} gaze @param {number} nowMs */
  bidIfDue(connection, playhead, gaze, nowMs) {
    const report = playhead.report(nowMs);
    const { rate } = this.#meter;
    // The site need not send a base layer that another has brought.
    const situation = `${connection.hello.counter} ${report.epoch} ${playhead.state} ${report.baseFrom > connection.sentBaseTo ? report.baseFrom : ''}`;
    const urgent = degreesBetween(gaze, this.#last.gaze) >= DEPARTURE_DEG;
    const news = urgent || situation !== this.#last.situation || rate > 2 * this.#last.rate || rate < this.#last.rate / 2;
    const sinceMs = nowMs - this.#last.atMs;
    this.#predictor.roundTripMs = this.#meter.roundTripMs;
    const isStale = () => !playhead.resting && sinceMs >= connection.pace.calmBidMs && this.#predictor.isStale(sinceMs);
    if (sinceMs < LEAST_GAP_MS || !(news || sinceMs >= MOST_GAP_MS || isStale())) return;

    const forecast = playhead.resting ? this.#still(playhead) : this.limit.apply(this.#predictor.windows(report.positionMs, report.waitMs));
    const windows = forecast.map(it => ({ ...it, shares: it.shares.map(share => (share < LEAST_SHARE ? 0 : share)) }));
    connection.bid({ urgent, playhead: report, gaze, windows }, this.#meter, nowMs);
    this.#last = { atMs: nowMs, gaze, situation, rate };
  }

  /** Keeps a site where the player does not bid up to date. @param {Connection} connection @param {Playhead} playhead @param {number} nowMs */
  wantIfDue(connection, playhead, nowMs) {
    const [report, { told }] = [playhead.report(nowMs), connection];
    const news = report.epoch !== told.epoch || report.baseFrom !== told.baseFrom;
    if (nowMs - told.atMs < (news ? LEAST_GAP_MS : MOST_GAP_MS)) return;
    connection.send(encodeWant(report, this.#meter.report(connection.received)));
    connection.told = { ...report, atMs: nowMs };
  }

  /** A still that somebody looks at is worth sharpening. @param {Playhead} playhead */
  #still({ unseen, segment, positionMs }) {
    if (unseen) return [];
    const [{ shares }] = this.#predictor.windows(Math.floor(positionMs), 0);
    return [{ startMs: segment * SEGMENT_MS, lengthMs: SEGMENT_MS, shares }];
  }
}
