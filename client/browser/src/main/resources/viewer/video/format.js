// What a real show's bytes are. See docs/reference/video.md.

import { Reader } from '../bytes.js';
import { ViewerError } from '../error.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{codec: keyof typeof CODECS, eyes: number, frameRate: number, sound: boolean, widths: number[]}} VideoFormat the widths are the whole sphere's, by level; two eyes lie one above the other in every picture */

/** For one eye, and for two. */
const CODECS = { 'H.264': ['avc1.64002a', 'avc1.640033'], AV1: ['av01.0.09M.08', 'av01.0.09M.08'] };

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

/** AV1 looks worse than H.264 on slow decoders. Its tiles take about as much of them as a whole 4K film does. */
export async function prefersAv1() {
  const supported = await Promise.all(Object.values(CODECS).map(async ([codec]) => (await globalThis.VideoDecoder?.isConfigSupported({ codec }))?.supported));
  const [h264, av1] = supported;
  if (!av1 || !h264) return Boolean(av1);
  const video = { contentType: 'video/mp4; codecs=av01.0.12M.08', width: 3840, height: 1920, framerate: 30, bitrate: 20e6 };
  return (await navigator.mediaCapabilities.decodingInfo({ type: 'file', video })).smooth;
}

/**
 * How to decode the show's pictures. Each is copied to memory, which is quickest from software.
 * @param {VideoFormat} format @returns {Promise<VideoDecoderConfig>} rejects if the browser lacks a codec
 */
export async function decoderConfig({ codec, eyes, sound }) {
  if (!globalThis.VideoDecoder || (sound && !globalThis.AudioDecoder)) throw new ViewerError('no-codec', 'This browser has no WebCodecs.');
  if (sound && !(await AudioDecoder.isConfigSupported(SOUND_CONFIG)).supported) throw new ViewerError('no-codec', 'This browser cannot decode Opus.');
  for (const hardwareAcceleration of /** @type {const} */ (['prefer-software', 'no-preference'])) {
    const config = { codec: CODECS[codec][eyes - 1], optimizeForLatency: true, hardwareAcceleration };
    if ((await VideoDecoder.isConfigSupported(config)).supported) return config;
  }
  throw new ViewerError('no-codec', `This show is in ${codec}, which this browser cannot decode.`);
}
