// How three decoders share a show, and so what is worth buying. It is the twin of DecodePlan.java and BidLimit.java, which give the reasons.

import { SEGMENT_MS } from '../playhead.js';
import { COLUMNS, TILES } from '../sphere.js';

/** @import { BidWindow } from '../encode.js' */
/** @import { VideoFormat } from './format.js' */

const [RESTING_PART, KEEPING_FACTOR] = [0.8, 2];

/** A picture's side at each level, with 0 for the base layer. @param {VideoFormat} format */
export const sidesByLevel = ({ widths }) => widths.map((width, level) => (level === 0 ? 0 : width / COLUMNS));

/** The same for each decoder. A show has one size of tile or two. @param {VideoFormat} format */
export function sidesByDecoder(format) {
  const sides = [...new Set(sidesByLevel(format))];
  return sides.length === 2 ? [...sides, sides[1]] : sides;
}

/** @param {number} framesPerSecond that the decoders manage @param {number} frameRate */
export const tilesAtOnce = (framesPerSecond, frameRate) => Math.max(0, Math.min(TILES, Math.floor((RESTING_PART * framesPerSecond) / frameRate - 1)));

/** Leaves in a bid only as many tiles of each segment as can play at once, those most seen. */
export class BidLimit {
  mostTiles = TILES;

  /** By segment. @type {Map<number, number[]>} */
  #chosen = new Map();

  /** @param {BidWindow[]} windows */
  apply(windows) {
    const before = this.#chosen;
    this.#chosen = new Map();
    return [...Map.groupBy(windows, ({ startMs }) => Math.floor(startMs / SEGMENT_MS))].flatMap(([segment, own]) => {
      const seenMs = Array.from({ length: TILES }, (_, tile) => own.reduce((sum, { shares, lengthMs }) => sum + shares[tile] * lengthMs, 0));
      for (const tile of before.get(segment) ?? []) seenMs[tile] *= KEEPING_FACTOR;
      const best = [...seenMs.keys()].sort((a, b) => seenMs[b] - seenMs[a]).slice(0, this.mostTiles);
      this.#chosen.set(segment, best);
      return own.map(it => ({ ...it, shares: it.shares.map((share, tile) => (best.includes(tile) ? share : 0)) }));
    });
  }
}
