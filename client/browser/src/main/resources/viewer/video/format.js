// What a real show's bytes are. See docs/reference/video.md.

import { Reader } from '../bytes.js';
import { ViewerError } from '../error.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{codec: keyof typeof CODECS, frameRate: number, sound: boolean, widths: number[]}} VideoFormat the widths are the whole sphere's, by level */

const CODECS = { 'H.264': 'avc1.64002a', AV1: 'av01.0.09M.08' };

export const SOUND_CONFIG = { codec: 'opus', sampleRate: 48_000, numberOfChannels: 2 };
export const SOUND_PACKETS = 50;

/** The part of the picture that is no tile. */
export const BASE = -1;

/** @param {string} line the last of a manifest @returns {VideoFormat} */
export function readFormat(line) {
  const [, version, frameRate, sound, widths] = /^(video1|video2 av1) (\S+) (\S+) (\S+)/.exec(line) ?? [];
  if (!version) throw new ViewerError('unsupported', `The show's video is in a newer format: ${line.split(' ')[0]}.`);
  return { codec: version === 'video1' ? 'H.264' : 'AV1', frameRate: Number(frameRate), sound: sound === 'opus', widths: widths.split(',').map(Number) };
}

/** The first so many frames or packets of a tile or a base layer. @param {Bytes} bytes @param {number} count */
export function chunks(bytes, count) {
  const from = new Reader(bytes);
  return from.list(count, () => from.take(from.unsigned(4)));
}

/**
 * How to decode the show's pictures. Each is copied to memory, which is quickest from software.
 * @param {VideoFormat} format @returns {Promise<VideoDecoderConfig>} rejects if the browser lacks a codec
 */
export async function decoderConfig({ codec, sound }) {
  if (!globalThis.VideoDecoder || (sound && !globalThis.AudioDecoder)) throw new ViewerError('no-codec', 'This browser has no WebCodecs.');
  if (sound && !(await AudioDecoder.isConfigSupported(SOUND_CONFIG)).supported) throw new ViewerError('no-codec', 'This browser cannot decode Opus.');
  for (const hardwareAcceleration of /** @type {const} */ (['prefer-software', 'no-preference'])) {
    const config = { codec: CODECS[codec], optimizeForLatency: true, hardwareAcceleration };
    if ((await VideoDecoder.isConfigSupported(config)).supported) return config;
  }
  throw new ViewerError('no-codec', `This show is in ${codec}, which this browser cannot decode.`);
}
