const BURSTS_KEPT = 8;

/** A browser's clock moves in steps of 0.1 to 1 ms, so a shorter burst would seem to take no time. */
const SHORTEST_BURST_MS = 0.5;

/** With TLS, a beat comes only with the whole of its record. */
const TLS_RECORD_BYTES = 16_384;

/** Less than two packets say nothing of a rate. */
const LEAST_TIMED_BYTES = 3000;

/** With no burst long enough to time for this long, the link may be faster than it was. */
const PROBE_MS = 1000;

/** Claimed while no burst has been long enough to time. It brings longer ones, which correct it. */
const UNTIMED_RATE = 250e6;

/** What one connection has brought since its last beat. */
export class Burst {
  bytes = 0;

  /** @param {number} atMs */
  constructor(atMs) {
    this.atMs = atMs;
  }
}

/** The rates of the last few bursts. */
class Rates {
  /** The upper quartile: others' bursts stretch many samples, and a busy page shrinks few. */
  rate = 0;

  /** @type {Map<Burst, number>} */
  #latest = new Map();

  /** @param {Burst} burst @param {number} rate */
  put(burst, rate) {
    this.#latest = new Map([...this.#latest.set(burst, Math.min(rate, UNTIMED_RATE))].slice(-BURSTS_KEPT));
    this.rate = [...this.#latest.values()].sort((a, b) => a - b)[Math.ceil(0.75 * this.#latest.size) - 1];
  }
}

/** Measures the viewer's own link. A burst leaves its site in one write, so the time from its beat to its last piece is the link's. */
export class LinkMeter {
  roundTripMs = 0;
  #sampledAtMs = 0;
  #reported = new Rates();
  #timed = new Rates();

  /** The bytes a second that the site is told, which may be a guess; 0 until a burst has come. */
  get rate() {
    return this.#reported.rate;
  }

  /** What the link has shown, with no guess in it; 0 until a burst has been timed. */
  get timedRate() {
    return this.#timed.rate;
  }

  /** It follows a fall at once and a rise slowly, since most rises are passing queues. @param {number} roundTripMs */
  roundTrip(roundTripMs) {
    const riseMs = Math.max(1, roundTripMs) - this.roundTripMs;
    this.roundTripMs += this.roundTripMs > 0 && riseMs > 0 ? riseMs / 32 : riseMs;
  }

  /** @param {Burst} burst @param {number} bytes @param {boolean} media only that makes a burst long enough to time @param {boolean} tls @param {number} nowMs */
  message(burst, bytes, media, tls, nowMs) {
    burst.bytes += bytes;
    if (!media) return;
    const timedBytes = burst.bytes - (tls ? TLS_RECORD_BYTES : 0);
    if (!tls || timedBytes >= LEAST_TIMED_BYTES) {
      const rate = (1000 * timedBytes) / Math.max(SHORTEST_BURST_MS, nowMs - burst.atMs);
      if (!this.timedRate) this.#reported = new Rates();
      this.#timed.put(burst, rate);
      this.#sample(burst, rate, nowMs);
    } else if (!this.timedRate) {
      this.#sample(burst, UNTIMED_RATE, nowMs);
    } else if (nowMs - this.#sampledAtMs >= PROBE_MS) {
      this.#sample(burst, 2 * this.rate, nowMs);
    }
  }

  /** @param {number} received @returns {import('./encode.js').LinkReport} */
  report(received) {
    return { rate: this.rate, roundTripMs: this.roundTripMs, received };
  }

  /** @param {Burst} burst @param {number} rate @param {number} nowMs */
  #sample(burst, rate, nowMs) {
    this.#sampledAtMs = nowMs;
    this.#reported.put(burst, rate);
  }
}
