// The decoders' own thread. A decoder waits for its thread after every frame, so on the page's, which is busy drawing,
// a tile that arrived in mid-segment took half a second to catch up. See journal/browser-video.md.

import { signed } from '../bytes.js';
import { TILES } from '../sphere.js';
import { WebDecoding } from './decoding.js';
import { copyPlanes } from './planes.js';
import { SpeedGauge } from './speed.js';
import { DecoderStream } from './stream.js';

/** @import { Bytes } from '../bytes.js' */
/** @import { VideoFormat } from './format.js' */
/** @import { Place } from './decoding.js' */
/** @typedef {{segment: number, part: number, level: number, bytes: Bytes}} News one second of a tile or of the base layer */
/** @typedef {{number: number, level: number, width: number, height: number, planes: Bytes}} Frame numbered from the show's start; its planes are Y, U and V, end to end */
/** @typedef {{part: number, frame: Frame, mostTiles: number} | {error: string}} Outcome what the worker sends: a frame with how many tiles can play at once, or an error of the base layer */

/**
 * @typedef {object} Order what the page sends
 * @property {VideoDecoderConfig} config
 * @property {VideoFormat} format
 * @property {number} due the playhead's frame
 * @property {number} shown earlier frames are of no more use
 * @property {boolean} still whether the picture is held, so that there is time for any number of tiles
 * @property {Float32Array} shares of the view, by tile; one with none is not decoded
 * @property {News[]} news what the worker lacks of this segment and the next
 * @property {Bytes[]} spent the planes of past frames
 */

/** More than a view's tiles use in one frame. Fresh memory costs more than the copy into it. */
const MOST_SPARE = 100;

const gauge = new SpeedGauge();

/** @type {WebDecoding | undefined} */
let decoding;

/** The first has the base layer. @type {DecoderStream[]} */
let streams = [];

/** @type {Bytes[]} */
let spare = [];
let firstUseful = 0;
let mostTiles = TILES;

addEventListener('message', (/** @type {MessageEvent<Order>} */ { data: { config, format, due, shown, still, shares, news, spent } }) => {
  firstUseful = shown;
  spare = [...spent, ...spare].slice(0, MOST_SPARE);
  decoding ??= open(config, format);
  mostTiles = decoding.keepTo(gauge.framesPerSecond);
  decoding.follow(due, shares, still);
  for (const { segment, part, level, bytes } of news) decoding.add(segment, part, level, signed(bytes));
  feed();
});

/** @param {VideoDecoderConfig} config @param {VideoFormat} format */
function open(config, format) {
  const made = new WebDecoding(format.line);
  streams = Array.from({ length: made.decoders() }, (_, index) => {
    // A tile that fails is only left out.
    const failed = (/** @type {unknown} */ error) => index === 0 && postMessage({ error: String(error) });
    return new DecoderStream(index, config, made, { take: send, failed, hasRoom: feed });
  });
  return made;
}

/** The tiles' decoders take a frame each by turns, so that they share the work. */
function feed() {
  const [base, ...others] = streams;
  while (base.feedOne());
  let frames = 0;
  for (let fed = 1; fed > 0; frames += fed) fed = others.filter(stream => stream.feedOne()).length;
  gauge.note(frames, others.some(stream => stream.queued > 0), performance.now());
}

/** @param {Place} place @param {VideoFrame} picture */
async function send({ part, level, number }, picture) {
  if (number < firstUseful) return;
  const { width, height } = /** @type {DOMRectReadOnly} */ (picture.visibleRect);
  const size = 1.5 * width * height;
  const fitting = spare.findIndex(({ length }) => length === size);
  const [planes] = fitting < 0 ? [new Uint8Array(size)] : spare.splice(fitting, 1);
  await copyPlanes(picture, planes);
  postMessage({ part, frame: { number, level, width, height, planes }, mostTiles }, { transfer: [planes.buffer] });
}
