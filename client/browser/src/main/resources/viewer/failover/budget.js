// When the player may dial. Every wait is drawn at random, so that a crowd falls out of step.

/** A site and four neighbors. */
const BURST = 5;
const REFILL_MS = 1000;
const MOST_WAIT_MS = 80_000;

/** @param {number} least @param {number} most */
export const between = (least, most) => least + Math.random() * (most - least);

/** Bounds new connections, and asks of sites that have come to nothing. A site that has lately been burdened in vain is dialed again only from a full budget. */
export class DialBudget {
  #fullAtMs = -Infinity;

  /** A loan must not add to a burst. */
  #lendsFromMs = -Infinity;

  /** @param {boolean} burdened @param {number} nowMs */
  allows(burdened, nowMs) {
    return this.#fullAtMs <= nowMs + (burdened ? 0 : (BURST - 1) * REFILL_MS);
  }

  /** Sites that keep refusing can use up all that comes in, so a silent site whose last dial has run out may borrow one. @param {number} nowMs */
  lends(nowMs) {
    return nowMs >= this.#lendsFromMs && this.allows(false, nowMs + 0.8 * REFILL_MS);
  }

  /** @param {boolean} burdened @param {number} nowMs */
  spend(burdened, nowMs) {
    if (this.#fullAtMs <= nowMs) this.#lendsFromMs = nowMs + REFILL_MS;
    const owedMs = Math.max(0, this.#fullAtMs - nowMs) + (burdened ? BURST - 2 : 1) * REFILL_MS;
    const waits = burdened || owedMs > (BURST - 1) * REFILL_MS;
    this.#fullAtMs = nowMs + owedMs + (waits ? between(-REFILL_MS / 5, REFILL_MS / 5) : 0);
  }
}

/** When to make a dial that can wait. Each try doubles the wait. */
export class RetryTimer {
  dueAtMs = Infinity;
  #firstWaitMs;

  /** @param {number} firstWaitMs */
  constructor(firstWaitMs) {
    this.#firstWaitMs = firstWaitMs;
    this.waitMs = firstWaitMs;
  }

  /** @param {number} nowMs */
  restart(nowMs) {
    this.waitMs = this.#firstWaitMs;
    this.putOff(nowMs);
  }

  /** @param {number} nowMs */
  tried(nowMs) {
    this.waitMs = Math.min(MOST_WAIT_MS, 2 * this.waitMs);
    this.putOff(nowMs);
  }

  /** @param {number} nowMs */
  putOff(nowMs) {
    this.dueAtMs = nowMs + between(this.waitMs, 3 * this.waitMs);
  }
}
