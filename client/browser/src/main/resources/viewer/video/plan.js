// How three decoders share a show, and so what is worth buying. It is the twin of DecodePlan.java, which gives the reasons.

import { COLUMNS, TILES } from '../sphere.js';

/** @import { VideoFormat } from './format.js' */

const RESTING_PART = 0.8;

/** A picture's side at each level, with 0 for the base layer. @param {VideoFormat} format */
export const sidesByLevel = ({ widths }) => widths.map((width, level) => (level === 0 ? 0 : width / COLUMNS));

/** The same for each decoder. A show has one size of tile or two. @param {VideoFormat} format */
export function sidesByDecoder(format) {
  const sides = [...new Set(sidesByLevel(format))];
  return sides.length === 2 ? [...sides, sides[1]] : sides;
}

/** @param {number} framesPerSecond that the decoders manage @param {number} frameRate */
export const tilesAtOnce = (framesPerSecond, frameRate) => Math.max(0, Math.min(TILES, Math.floor((RESTING_PART * framesPerSecond) / frameRate - 1)));
