// What a real show's bytes are. See docs/reference/video.md.

import { Reader } from '../bytes.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{line: string, codec: keyof typeof CODECS, eyes: number, frameRate: number, sound: boolean, baseGop: number, widths: number[]}} VideoFormat the line is the manifest's; a GOP of the base layer lasts baseGop seconds at most; the widths are the whole sphere's, by level; two eyes lie one above the other in every picture */

/** For one eye, and for two. */
export const CODECS = { 'H.264': ['avc1.64002a', 'avc1.640033'], AV1: ['av01.0.09M.08', 'av01.0.09M.08'] };

export const SOUND_CONFIG = { codec: 'opus', sampleRate: 48_000, numberOfChannels: 2 };
export const SOUND_PACKETS = 50;

/** The part of the picture that is no tile. */
export const BASE = -1;

/** The first so many frames or packets of a tile or a base layer. @param {Bytes} bytes @param {number} count */
export function chunks(bytes, count) {
  const from = new Reader(bytes);
  return from.list(count, () => from.take(from.unsigned(4)));
}

/** A base layer's packets, by Opus stream: the stereo sound, and any depth that makes it ambisonic. @param {Bytes} bytes @param {number} frameRate */
export function soundStreams(bytes, frameRate) {
  const known = chunks(bytes, frameRate + SOUND_PACKETS);
  const goesOn = known.reduce((sum, chunk) => sum + 4 + chunk.length, 0) < bytes.length;
  return [known, ...(goesOn ? [chunks(bytes, frameRate + 2 * SOUND_PACKETS)] : [])].map(all => all.slice(-SOUND_PACKETS));
}
