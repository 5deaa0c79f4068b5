// The sound decoder's own thread. It waits for its thread after each of a segment's 50 packets, so on a page that draws slowly it fell behind for good.

import { SEGMENT_MS } from '../sphere.js';
import { SOUND_CONFIG, SOUND_PACKETS } from './format.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{run: number, segment: number, streams: Bytes[][]}} Order the segments of one run follow each other */
/** @typedef {{run: number, segment: number, channels?: Float32Array<ArrayBuffer>[], error?: string}} Outcome */

const SEGMENT_SAMPLES = (SOUND_CONFIG.sampleRate * SEGMENT_MS) / 1000;

/** Decodes one unbroken stretch of the show. */
class Run {
  /** What is filled is counted by stream. @type {{segment: number, channels: Float32Array<ArrayBuffer>[], filled: number[]}[]} */
  #awaited = [];

  /** By stream. @type {AudioDecoder[]} */
  #decoders = [];

  /** @param {number} number */
  constructor(number) {
    this.number = number;
  }

  /** @param {Order} order */
  decode({ segment, streams }) {
    if (this.#decoders.some(({ state }) => state !== 'configured')) return;
    const channels = Array.from({ length: 2 * streams.length }, () => new Float32Array(SEGMENT_SAMPLES));
    this.#awaited.push({ segment, channels, filled: streams.map(() => 0) });
    for (const [stream, packets] of streams.entries()) {
      this.#decoders[stream] ??= this.#open(stream);
      for (const [packet, data] of packets.entries()) {
        this.#decoders[stream].decode(new EncodedAudioChunk({ type: 'key', timestamp: 1000 * SEGMENT_MS * (segment + packet / SOUND_PACKETS), data }));
      }
    }
  }

  close() {
    for (const decoder of this.#decoders.filter(({ state }) => state === 'configured')) decoder.close();
  }

  /** @param {number} stream */
  #open(stream) {
    const decoder = new AudioDecoder({ output: packet => this.#keep(stream, packet), error: error => this.#fail(error) });
    decoder.configure(SOUND_CONFIG);
    return decoder;
  }

  /** A stream's packets come out in order, each of the same length. @param {number} stream @param {AudioData} packet */
  #keep(stream, packet) {
    const [entry] = this.#awaited.filter(({ filled }) => filled[stream] < SEGMENT_SAMPLES);
    const { segment, channels, filled } = entry;
    for (const planeIndex of [0, 1]) packet.copyTo(channels[2 * stream + planeIndex].subarray(filled[stream]), { planeIndex, format: 'f32-planar' });
    filled[stream] += packet.numberOfFrames;
    packet.close();
    if (Math.min(...filled) < SEGMENT_SAMPLES) return;
    this.#awaited = this.#awaited.filter(other => other !== entry);
    postMessage({ run: this.number, segment, channels }, { transfer: channels.map(({ buffer }) => buffer) });
  }

  /** @param {unknown} error */
  #fail(error) {
    postMessage({ run: this.number, segment: this.#awaited.at(0)?.segment ?? -1, error: String(error) });
  }
}

/** @type {Run | undefined} */
let run;

addEventListener('message', (/** @type {MessageEvent<Order>} */ { data }) => {
  if (run?.number !== data.run) {
    run?.close();
    run = new Run(data.run);
  }
  run.decode(data);
});
