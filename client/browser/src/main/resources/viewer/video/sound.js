import { SEGMENT_MS } from '../sphere.js';
import { Ears } from './ears.js';
import { SOUND_CONFIG, soundStreams } from './format.js';
import { startWorker } from './workers.js';

/** @import { MediaBuffer } from '../buffer.js' */
/** @import { Playhead } from '../playhead.js' */
/** @import { VideoFormat } from './format.js' */
/** @import { Outcome } from './sound-worker.js' */

const { sampleRate } = SOUND_CONFIG;

/** A listener notices sound that leads the picture by about 45 ms. The device's two clocks take many minutes to drift so far. */
const MOST_DRIFT_S = 0.03;

/** A source that is started for a time that has already passed plays late. */
const START_LEAD_S = 0.03;

/** Plays the base layer's sound, so that each sample is heard as the playhead passes it. */
export class Sound {
  #context = new AudioContext({ sampleRate, latencyHint: 'playback' });
  #gain = new GainNode(this.#context);
  ears = new Ears(this.#gain);

  /** Whether the decoder's script has failed, and no sound has come since. */
  isMissing = false;

  /** By segment. @type {Map<number, {sound?: AudioBuffer, source?: AudioBufferSourceNode}>} */
  #segments = new Map();

  /** There is none after its script has failed to load. @type {Worker | undefined} */
  #worker;

  /** Each run of segments has a decoder of its own. */
  #run = 0;
  #hasDecoder = false;

  /** The segment that the decoder needs next. */
  #next = 0;

  /** A decoder that fails leaves the rest of the playhead's segment silent, and a new one tries the next. */
  #failedIn = -1;
  #segment = 0;

  /** When the show's start would be on the context's clock, for the sources that have been started. */
  #originS = Number.NaN;
  #listener = () => {};
  #frameRate;
  #buffer;

  /** @param {VideoFormat} format @param {MediaBuffer} buffer */
  constructor({ frameRate }, buffer) {
    this.#frameRate = frameRate;
    this.#buffer = buffer;
    this.#gain.connect(this.#context.destination);
  }

  /** A browser keeps a page silent until the viewer has touched it. */
  get isBlocked() {
    return this.#context.state !== 'running';
  }

  /** @param {() => void} listener is called when the browser lets the sound begin or stops it, and when it goes missing or comes */
  onChange(listener) {
    this.#listener = listener;
    this.#context.addEventListener('statechange', listener);
  }

  /** It works only after such a touch. */
  unblock() {
    this.#context.resume();
  }

  /** @param {number} gain from 0 to 1 */
  set gain(gain) {
    this.#gain.gain.value = gain;
  }

  /** @param {Playhead} playhead it has just been advanced @param {number} nowMs */
  follow({ segment, positionMs, state }, nowMs) {
    const { contextTime = 0, performanceTime = 0 } = this.#context.getOutputTimestamp();
    const silent = state !== 'playing' || this.isBlocked || performanceTime === 0;
    if (silent) this.stop(); // Before the segments that a seek has passed are forgotten.
    this.#segment = segment;
    if (segment !== this.#failedIn) this.#decodeFrom(segment);
    if (silent) return;
    const originS = contextTime + (nowMs - performanceTime - positionMs) / 1000;
    if (!(Math.abs(originS - this.#originS) <= MOST_DRIFT_S)) {
      this.stop();
      this.#originS = Math.round(originS * sampleRate) / sampleRate; // Segments then join with no click.
    }
    for (const [number, entry] of this.#segments) {
      if (entry.source || !entry.sound) continue;
      const startS = this.#originS + (number * SEGMENT_MS) / 1000;
      const lateS = Math.max(0, this.#context.currentTime + START_LEAD_S - startS);
      entry.source = new AudioBufferSourceNode(this.#context, { buffer: entry.sound });
      entry.source.connect(entry.sound.numberOfChannels > 2 ? this.ears.input : this.#gain);
      entry.source.start(startS + lateS, lateS);
    }
  }

  close() {
    this.#worker?.terminate();
    this.#context.close();
  }

  stop() {
    this.#originS = Number.NaN;
    for (const entry of this.#segments.values()) {
      entry.source?.stop();
      entry.source = undefined;
    }
  }

  /** The show is one stream, so only a seek begins a new decoder. @param {number} segment */
  #decodeFrom(segment) {
    if (!this.#hasDecoder || (segment !== this.#next && !this.#segments.has(segment))) this.#restart(segment);
    for (const number of this.#segments.keys()) {
      if (number < segment) this.#segments.delete(number);
    }
    for (let bytes = this.#buffer.base(this.#next); bytes && this.#next <= segment + 1; bytes = this.#buffer.base(++this.#next)) {
      this.#segments.set(this.#next, {});
      // A view would take the whole base layer with it.
      const streams = soundStreams(bytes, this.#frameRate).map(packets => packets.map(packet => packet.slice()));
      this.#worker?.postMessage({ run: this.#run, segment: this.#next, streams });
    }
  }

  /** @param {number} segment */
  #restart(segment) {
    this.stop();
    this.#segments.clear();
    this.#next = segment;
    this.#run++;
    this.#hasDecoder = true;
    this.#worker ??= this.#startWorker();
  }

  #startWorker() {
    const worker = startWorker('sound');
    worker.addEventListener('message', ({ data }) => this.#take(data));
    worker.addEventListener('error', () => {
      worker.terminate();
      this.#worker = undefined;
      this.#markMissing(true);
      this.#fail('The sound decoder has stopped, or did not load.');
    });
    return worker;
  }

  /** @param {boolean} missing */
  #markMissing(missing) {
    this.isMissing = missing;
    this.#listener();
  }

  /** @param {string | undefined} error */
  #fail(error) {
    console.warn(error);
    this.#failedIn = this.#segment;
    this.#hasDecoder = false;
  }

  /** @param {Outcome} outcome */
  #take({ run, segment, channels, error }) {
    if (run !== this.#run) return;
    const entry = this.#segments.get(segment);
    if (!channels) {
      this.#fail(error);
    } else if (entry) {
      this.#markMissing(false);
      entry.sound = new AudioBuffer({ sampleRate, numberOfChannels: channels.length, length: channels[0].length });
      for (const [channel, samples] of channels.entries()) entry.sound.copyToChannel(samples, channel);
    }
  }
}
