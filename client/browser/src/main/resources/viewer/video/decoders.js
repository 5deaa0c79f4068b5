import { CODECS, SOUND_CONFIG } from './format.js';

/** @import { VideoFormat } from './format.js' */

/** What this browser can decode. It is known before the page dials, so that a page which cannot play never bids. */
export class Decoders {
  /** By codec string. @type {Map<string, VideoDecoderConfig | undefined>} */
  #configs = new Map();
  #hasOpus = false;

  static async find() {
    const found = new Decoders();
    const codecs = [...new Set(Object.values(CODECS).flat())];
    const [opus, ...configs] = await Promise.all([supports(globalThis.AudioDecoder?.isConfigSupported(SOUND_CONFIG)), ...codecs.map(configFor)]);
    found.#hasOpus = opus;
    found.#configs = new Map(codecs.map((codec, i) => [codec, configs[i]]));
    return found;
  }

  /** How to decode the show's pictures. @param {Pick<VideoFormat, 'codec' | 'eyes'>} format */
  config({ codec, eyes }) {
    return this.#configs.get(CODECS[codec][eyes - 1]);
  }

  /** Empty if it can. @param {VideoFormat} format */
  whyNot(format) {
    if (!globalThis.VideoDecoder || (format.sound && !globalThis.AudioDecoder)) return 'This browser has no WebCodecs.';
    if (format.sound && !this.#hasOpus) return 'This browser cannot decode Opus.';
    return this.config(format) ? '' : `This show is in ${format.codec}, which this browser cannot decode.`;
  }

  /** AV1 looks worse than H.264 on slow decoders. Its tiles take about as much of them as a whole 4K film does. */
  async prefersAv1() {
    const [h264, av1] = [this.config({ codec: 'H.264', eyes: 1 }), this.config({ codec: 'AV1', eyes: 1 })];
    if (!av1 || !h264) return Boolean(av1);
    const video = { contentType: 'video/mp4; codecs=av01.0.12M.08', width: 3840, height: 1920, framerate: 30, bitrate: 20e6 };
    return (await navigator.mediaCapabilities.decodingInfo({ type: 'file', video })).smooth;
  }
}

/** @param {Promise<{supported?: boolean}> | undefined} answer */
const supports = async answer => Boolean((await answer?.catch(() => undefined))?.supported);

/** Each picture is copied to memory, which is quickest from software. @param {string} codec @returns {Promise<VideoDecoderConfig | undefined>} */
async function configFor(codec) {
  for (const hardwareAcceleration of /** @type {const} */ (['prefer-software', 'no-preference'])) {
    const config = { codec, optimizeForLatency: true, hardwareAcceleration };
    if (await supports(globalThis.VideoDecoder?.isConfigSupported(config))) return config;
  }
  return undefined;
}
