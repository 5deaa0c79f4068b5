import { TILES } from './sphere.js';

/** @import { Bytes } from './bytes.js' */

/** More than a site sends ahead. */
const KEPT_SEGMENTS = 20;

/** The media that has passed the player's check, from the playhead on, for the decoders. Of each sharp tile, it keeps the highest level. */
export class MediaBuffer {
  checkedTiles = 0;
  /** @type {Map<number, {base: Bytes, levels: Bytes, tiles: Bytes[]}>} */
  #segments = new Map();

  /** @param {number} segment @param {Bytes} base */
  addBase(segment, base) {
    if (!this.#segments.has(segment)) this.#segments.set(segment, { base, levels: new Uint8Array(TILES), tiles: [] });
  }

  /** @param {number} segment @param {number} tile @param {number} level @param {Bytes} bytes */
  addTile(segment, tile, level, bytes) {
    const held = this.#segments.get(segment);
    if (held && level > held.levels[tile]) [held.levels[tile], held.tiles[tile]] = [level, bytes];
    this.checkedTiles++;
  }

  /** Each tile's level, if the base layer is here. @param {number} segment */
  levels(segment) {
    return this.#segments.get(segment)?.levels;
  }

  /** @param {number} segment */
  base(segment) {
    return this.#segments.get(segment)?.base;
  }

  /** @param {number} segment @param {number} tile @returns {Bytes | undefined} */
  tile(segment, tile) {
    return this.#segments.get(segment)?.tiles[tile];
  }

  /** @param {number} segment the playhead's @param {number} gop the seconds of a GOP of the base layer, whose earlier ones a decoder may need */
  moveTo(segment, gop = 1) {
    for (const held of this.#segments.keys()) {
      if (held <= segment - gop || held > segment + KEPT_SEGMENTS) this.#segments.delete(held);
    }
  }
}
