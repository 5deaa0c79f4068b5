import { ViewerError } from '../error.js';
import { SEGMENT_MS, TILES } from '../sphere.js';
import { BASE } from './format.js';
import { startWorker } from './workers.js';

/** @import { MediaBuffer } from '../buffer.js' */
/** @import { Bytes } from '../bytes.js' */
/** @import { Playhead } from '../playhead.js' */
/** @import { VideoFormat } from './format.js' */
/** @import { Frame, Order, Outcome } from './worker.js' */
/** @typedef {{base: Frame, tiles: (Frame | undefined)[]}} Picture one instant of the sphere: all its frames have the same number */

/** After so many in a row, the browser cannot decode this show. */
const MOST_ERRORS = 6;

/** One crash of the worker must not end the show. */
const WORKER_TRIES = 3;

/** Has the base layer and the sharp tiles in view decoded, and holds their frames until they are shown. */
export class Film {
  /** @type {ViewerError | undefined} */
  failure;

  /** How many tiles the decoders can play at once. */
  mostTiles = TILES;
  #worker = this.#startWorker(WORKER_TRIES);

  /** What has been decoded, by part and number. @type {Map<number, Map<number, Frame>>} */
  #frames = new Map();

  /** What the worker has, by segment and part. @type {Map<number, Map<number, Bytes>>} */
  #sent = new Map();
  #due = 0;
  #shown = 0;
  #errors = 0;
  #config;
  #format;
  #buffer;

  /** @param {VideoFormat} format @param {VideoDecoderConfig} config @param {MediaBuffer} buffer */
  constructor(format, config, buffer) {
    this.#config = config;
    this.#format = format;
    this.#buffer = buffer;
  }

  /** A tile whose decoder is late is left out, so that it shows the base layer and not another instant. @returns {Picture | undefined} */
  get picture() {
    const base = this.#latestBase;
    return base && { base, tiles: Array.from({ length: TILES }, (_, tile) => this.#frames.get(tile)?.get(base.number)) };
  }

  /** @param {Playhead} playhead @param {Float32Array} shares of the view, by tile; one with none is not decoded */
  follow({ positionMs, durationMs, resting }, shares) {
    const { frameRate } = this.#format;
    const due = Math.floor((Math.min(positionMs, durationMs - 1) * frameRate) / SEGMENT_MS);
    this.#due = due;
    const jumped = due < this.#shown || due > this.#shown + frameRate;
    this.#shown = jumped ? due : Math.max(this.#shown, this.#latestBase?.number ?? 0);

    const news = this.#news(Math.floor(due / frameRate), [...shares.keys()].filter(tile => shares[tile] > 0));
    /** @type {Order} */
    const order = { config: this.#config, format: this.#format, due, shown: this.#shown, still: resting, shares, news, spent: [] };
    for (const frames of this.#frames.values()) {
      for (const [number, { planes }] of frames) {
        if (number >= this.#shown && number < due + 2 * frameRate) continue;
        frames.delete(number);
        order.spent.push(planes);
      }
    }
    this.#worker.postMessage(order, order.spent.map(({ buffer }) => buffer));
  }

  close() {
    this.#worker.terminate();
  }

  /** @param {number} tries @returns {Worker} */
  #startWorker(tries) {
    const worker = startWorker('video');
    worker.addEventListener('message', ({ data }) => this.#take(data));
    const replace = () => {
      worker.terminate();
      this.#sent.clear();
      if (tries > 1) this.#worker = this.#startWorker(tries - 1);
      else this.failure = new ViewerError('no-script', "The video's worker has stopped, or the page's policy lacks worker-src blob:.");
    };
    worker.addEventListener('error', replace, { once: true });
    return worker;
  }

  /** The last frame that is due and has been decoded. */
  get #latestBase() {
    const frames = this.#frames.get(BASE);
    return frames?.get(Math.max(...[...frames.keys()].filter(number => number <= this.#due)));
  }

  /** What the worker lacks of this segment and the next, and of the base layer that they may lean on. @param {number} first @param {number[]} tiles */
  #news(first, tiles) {
    const buffer = this.#buffer;
    const segments = Array.from({ length: this.#format.baseGop + 1 }, (_, back) => first + 1 - back).reverse();
    this.#sent = new Map(segments.map(segment => [segment, this.#sent.get(segment) ?? new Map()]));
    return [...this.#sent].flatMap(([segment, sent]) =>
      [BASE, ...(segment < first ? [] : tiles)].flatMap(part => {
        const bytes = part === BASE ? buffer.base(segment) : buffer.tile(segment, part);
        if (!bytes || sent.get(part) === bytes) return [];
        sent.set(part, bytes);
        const level = buffer.levels(segment)?.[part] ?? 0;
        return [{ segment, part, level, bytes }];
      }),
    );
  }

  /** @param {Outcome} outcome */
  #take(outcome) {
    if ('error' in outcome) {
      if (++this.#errors >= MOST_ERRORS) this.failure = new ViewerError('no-codec', `The base layer cannot be decoded. ${outcome.error}`);
      return;
    }
    const { part, frame, mostTiles } = outcome;
    this.#frames.set(part, (this.#frames.get(part) ?? new Map()).set(frame.number, frame));
    this.mostTiles = mostTiles;
    if (part === BASE) this.#errors = 0;
  }
}
