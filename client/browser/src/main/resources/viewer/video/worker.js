// The decoders' own thread. A decoder waits for its thread after every frame, so on the page's, which is busy drawing,
// a tile that arrived in mid-segment took half a second to catch up. See journal/browser-video.md.

import { copyPlanes } from './planes.js';
import { Track } from './track.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{number: number, width: number, height: number, planes: Bytes}} Frame numbered from the show's start; its planes are Y, U and V, end to end */
/** @typedef {{part: number, frame?: Frame, error?: string}} Outcome what the worker sends */

/**
 * @typedef {object} Order what the page sends
 * @property {VideoDecoderConfig} config
 * @property {number} frameRate
 * @property {number} due the playhead's frame
 * @property {number} shown earlier frames are of no more use
 * @property {Map<number, [number, Bytes][]>} parts all that are to be decoded, each with what is new of it, by segment
 * @property {Bytes[]} spent the planes of past frames
 */

/** More than a view's tiles use in one frame. Fresh memory costs more than the copy into it. */
const MOST_SPARE = 100;

/** @type {Map<number, Track>} */
const tracks = new Map();

/** @type {Bytes[]} */
let spare = [];
let firstUseful = 0;

addEventListener('message', (/** @type {MessageEvent<Order>} */ { data: { config, frameRate, due, shown, parts, spent } }) => {
  firstUseful = shown;
  spare = [...spent, ...spare].slice(0, MOST_SPARE);
  for (const [part, track] of tracks) {
    if (parts.has(part)) continue;
    track.close();
    tracks.delete(part);
  }
  for (const [part, news] of parts) {
    const track = tracks.get(part) ?? new Track(config, frameRate, { take: picture => send(part, picture), failed: error => postMessage({ part, error: String(error) }) });
    tracks.set(part, track);
    track.advance(due, news);
  }
});

/** @param {number} part @param {VideoFrame} picture */
async function send(part, picture) {
  const { timestamp: number, visibleRect } = picture;
  if (number < firstUseful) return;
  const { width, height } = /** @type {DOMRectReadOnly} */ (visibleRect);
  const size = 1.5 * width * height;
  const fitting = spare.findIndex(({ length }) => length === size);
  const [planes] = fitting < 0 ? [new Uint8Array(size)] : spare.splice(fitting, 1);
  await copyPlanes(picture, planes);
  postMessage({ part, frame: { number, width, height, planes } }, { transfer: [planes.buffer] });
}
