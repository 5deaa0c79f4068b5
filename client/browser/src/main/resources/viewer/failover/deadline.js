import { expectedMs, HORIZON_MS, PATIENCE_MS } from './hedge.js';

/** @import { PartialBase } from '../assembly.js' */
/** @import { Connection } from '../connection.js' */
/** @import { LinkMeter } from '../meter.js' */

/** With this much slack, a second site is let go. One late answer then does not call it back. */
export const SAFE_MS = HORIZON_MS + 2 * PATIENCE_MS;

/** Assumed until one is measured. One of over twice this tells of a site that held the bids up. */
const USUAL_ROUND_TRIP_MS = 100;

/** A page that runs late hears late from every site. It allows for a gap between ticks within these bounds, and forgets it this many times slower. */
const [HARMLESS_GAP_MS, MOST_LATE_MS, LATENESS_MEMORY] = [120, 600, 4];

/** How long the player can wait for base layer, and which sites have had their time. */
export class Deadline {
  inHandMs = 0;

  /** Until the next missing base layer must begin to arrive. */
  slackMs = 0;
  lateMs = 0;
  #nowMs;
  #begunAtMs;

  /** When the player last needed nothing from a site. */
  #calmAtMs;
  #busyAtMs = -Infinity;
  #meter;
  #partial;

  /** @param {LinkMeter} meter @param {PartialBase} partial @param {number} nowMs */
  constructor(meter, partial, nowMs) {
    this.#meter = meter;
    this.#partial = partial;
    this.#nowMs = this.#begunAtMs = this.#calmAtMs = nowMs;
  }

  get isSafe() {
    return this.slackMs >= SAFE_MS;
  }

  get roundTripMs() {
    return Math.min(this.#meter.roundTripMs, 2 * USUAL_ROUND_TRIP_MS) || USUAL_ROUND_TRIP_MS;
  }

  /** Whether a second copy of a segment costs the link less time than asking a site anew would. On a thin link, the round trip is mostly the wait behind the first copy. */
  get linkCarriesTwo() {
    return this.#meter.timedRate > 0 && this.#linkMs(this.#partial.segmentBytes) <= PATIENCE_MS;
  }

  /** @param {number} inHandMs how long play can go on without more base layer @param {number} nowMs */
  tick(inHandMs, nowMs) {
    const gapMs = nowMs - this.#nowMs;
    this.lateMs = Math.max(this.lateMs - gapMs / LATENESS_MEMORY, gapMs > HARMLESS_GAP_MS ? Math.min(gapMs, MOST_LATE_MS) : 0);
    this.#nowMs = nowMs;
    this.inHandMs = inHandMs;
    const missingBytes = Math.max(0, this.#partial.segmentBytes - this.#partial.heldBytes);
    this.slackMs = Math.max(inHandMs, this.#begunAtMs + HORIZON_MS - nowMs) - this.#linkMs(missingBytes);
    if (this.slackMs > HORIZON_MS) this.#calmAtMs = nowMs;
  }

  /** The first segment after a seek is due a horizon later at the soonest. @param {number} nowMs */
  sought(nowMs) {
    this.#begunAtMs = this.#calmAtMs = nowMs;
  }

  /** The viewer's link is still carrying what a site sent before it was let go. @param {number} nowMs */
  linkBusy(nowMs) {
    this.#busyAtMs = nowMs;
  }

  /** Whether this is still the first missing segment. @param {number} segment */
  awaits(segment) {
    return this.#partial.segment === segment;
  }

  /** @param {Connection} connection */
  isSilent(connection) {
    return this.#nowMs - this.lateMs >= connection.silentFromMs && this.#nowMs - this.#busyAtMs >= PATIENCE_MS;
  }

  /**
   * Whether a late page should go by a standby's news that it has lost this site. Silence would take it too long to be sure of,
   * and what it read along with the news may be older.
   * @param {Connection} connection
   */
  isMissed(connection) {
    return this.lateMs > 0 && !connection.isStrained && connection.heardAtMs < connection.missedAtMs + PATIENCE_MS;
  }

  /** A site that speaks, and has delivered, owes nothing while there is slack. @param {Connection} connection */
  waitedMs(connection) {
    const excused = connection.delivered && !this.isSilent(connection);
    return this.#nowMs - Math.max(connection.progressAtMs, this.#busyAtMs, excused ? this.#calmAtMs : -Infinity);
  }

  /** @param {Connection} connection one that is dialing or has been asked */
  isOverdue(connection) {
    return this.waitedMs(connection) >= expectedMs(connection.state === 'dialing' ? 'DIALED' : 'ASKED', this.roundTripMs, this.lateMs);
  }

  /** @param {number} bytes */
  #linkMs(bytes) {
    return this.#meter.timedRate ? (1000 * bytes) / this.#meter.timedRate : 0;
  }
}
