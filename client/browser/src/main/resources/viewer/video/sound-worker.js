// The sound decoder's own thread. It waits for its thread after each of a segment's 50 packets, so on a page that draws slowly it fell behind for good.

import { SEGMENT_MS } from '../playhead.js';
import { SOUND_CONFIG, SOUND_PACKETS } from './format.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{run: number, segment: number, packets: Bytes[]}} Order the segments of one run follow each other */
/** @typedef {{run: number, segment: number, channels?: Float32Array<ArrayBuffer>[], error?: string}} Outcome */

const SEGMENT_SAMPLES = (SOUND_CONFIG.sampleRate * SEGMENT_MS) / 1000;

/** Decodes one unbroken stretch of the show. */
class Run {
  /** @type {{segment: number, channels: Float32Array<ArrayBuffer>[], filled: number}[]} */
  #awaited = [];
  #decoder = new AudioDecoder({ output: packet => this.#keep(packet), error: error => this.#fail(error) });

  /** @param {number} number */
  constructor(number) {
    this.number = number;
    this.#decoder.configure(SOUND_CONFIG);
  }

  /** @param {Order} order */
  decode({ segment, packets }) {
    if (this.#decoder.state !== 'configured') return;
    this.#awaited.push({ segment, channels: Array.from({ length: SOUND_CONFIG.numberOfChannels }, () => new Float32Array(SEGMENT_SAMPLES)), filled: 0 });
    for (const [packet, data] of packets.entries()) {
      this.#decoder.decode(new EncodedAudioChunk({ type: 'key', timestamp: 1000 * SEGMENT_MS * (segment + packet / SOUND_PACKETS), data }));
    }
  }

  close() {
    if (this.#decoder.state === 'configured') this.#decoder.close();
  }

  /** Packets come out in order, each of the same length. @param {AudioData} packet */
  #keep(packet) {
    const [entry] = this.#awaited;
    for (const [planeIndex, channel] of entry.channels.entries()) packet.copyTo(channel.subarray(entry.filled), { planeIndex, format: 'f32-planar' });
    entry.filled += packet.numberOfFrames;
    packet.close();
    if (entry.filled < SEGMENT_SAMPLES) return;
    const { segment, channels } = entry;
    this.#awaited.shift();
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
