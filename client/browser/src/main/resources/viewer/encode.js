// Messages from the player.

import { concat, integer, randomBytes } from './bytes.js';
import { TILES, TOP_LEVEL } from './sphere.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Pose } from './sphere.js' */
/** @typedef {{epoch: number, positionMs: number, waitMs: number, baseFrom: number}} PlayheadReport */
/** @typedef {{rate: number, roundTripMs: number, received: number}} LinkReport */
/** @typedef {{startMs: number, lengthMs: number, shares: Float64Array}} BidWindow */
/** @typedef {{urgent: boolean, playhead: PlayheadReport, gaze: Pose, windows: BidWindow[]}} Bid */
/** @typedef {{mediaMs: number, gaze: Pose}} Sample */
/** @typedef {{startupMs: number, playedMs: number, stalls: number, stalledMs: number, moves: number, scoredMs: number, quality: number}} Experience */

export const BUFFER_SEGMENTS = 10;
export const SPARE_SEGMENTS = 4;
export const Need = { newcomer: 0, displaced: 1, lastResort: 2 };

/** @param {number} counter @param {number} need @param {PlayheadReport} playhead @param {LinkReport} link */
export const encodeHello = (counter, need, playhead, link) =>
  concat(integer(8, counter), randomBytes(8), Uint8Array.of(need, BUFFER_SEGMENTS), report(playhead, link));

export const ASK = integer(1, 3);
export const REST = integer(1, 7);

/** @param {PlayheadReport} playhead @param {LinkReport} link */
export const encodeWant = (playhead, link) => concat(integer(1, 6), report(playhead, link));

/** @param {Bytes} hello @param {string[]} can */
export const encodeStart = (hello, can) =>
  concat(integer(1, 4), hello, integer(2, can.join().length), new TextEncoder().encode(can.join()));

/** @param {number} first a segment @param {(segment: number) => Bytes | undefined} levels */
export const encodeHeldTiles = (first, levels) =>
  concat(integer(1, 5), integer(4, first), ...[0, 1, 2].map(n => levels(first + n) ?? new Uint8Array(TILES)));

/** @param {number} number @param {Bid} bid @param {LinkReport} link */
export const encodeBid = (number, { urgent, playhead, gaze, windows }, link) =>
  concat(
    integer(1, 1),
    integer(4, number),
    integer(1, Number(urgent)),
    report(playhead, link),
    integer(1, TOP_LEVEL),
    angles(gaze),
    integer(1, windows.length),
    ...windows.map(encodeWindow),
  );

/** @param {Bytes} viewing @param {number} number @param {Sample[]} samples */
export const encodeChunk = (viewing, number, samples) =>
  concat(
    integer(1, 1),
    viewing,
    integer(4, number),
    ...samples.map(sample => concat(integer(4, sample.mediaMs), angles(sample.gaze))),
  );

/** @param {Bytes} chunk */
export const encodeUpload = chunk => concat(integer(1, 2), chunk);

/** @param {{viewing: Bytes, number: number, ageMs: number, leaving: boolean, atEnd: boolean}} head @param {Experience} total @param {Experience} confirmed */
export const encodeReport = ({ viewing, number, ageMs, leaving, atEnd }, total, confirmed) =>
  concat(integer(1, 8), viewing, integer(4, number), integer(4, ageMs), integer(1, Number(leaving) + 2 * Number(atEnd)), experience(total), experience(confirmed));

/** @param {Experience} it */
const experience = it => concat(...[it.startupMs, it.playedMs, it.stalls, it.stalledMs, it.moves, it.scoredMs].map(value => integer(4, value)), integer(8, it.quality));

/** @param {Pose} gaze */
const angles = gaze => concat(integer(2, gaze.yaw * 100), integer(2, gaze.pitch * 100));

/** @param {PlayheadReport} playhead @param {LinkReport} link */
const report = (playhead, link) =>
  concat(
    ...[playhead.epoch, playhead.positionMs, playhead.waitMs, playhead.baseFrom].map(value => integer(4, value)),
    integer(4, Math.min(link.rate, 2 ** 31 - 1)),
    integer(2, Math.min(link.roundTripMs, 2000)),
    integer(8, link.received),
  );

/** @param {BidWindow} window */
function encodeWindow({ startMs, lengthMs, shares }) {
  const mask = new Uint8Array(TILES / 8);
  const weights = [];
  for (const [tile, share] of shares.entries()) {
    const weight = Math.min(255, Math.round(255 + 16 * Math.log2(share)));
    if (weight >= 1) {
      mask[tile >> 3] |= 1 << (tile & 7);
      weights.push(weight);
    }
  }
  return concat(integer(4, startMs), integer(2, lengthMs), mask, Uint8Array.from(weights));
}
