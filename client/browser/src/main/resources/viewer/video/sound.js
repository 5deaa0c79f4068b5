import { SEGMENT_MS } from '../sphere.js';
import { SOUND_CONFIG, soundStreams } from './format.js';
import { startWorker } from './workers.js';

/** @import { MediaBuffer } from '../buffer.js' */
/** @import { VideoFormat } from './format.js' */
/** @import { Speaker } from './speaker.js' */
/** @import { Outcome } from './sound-worker.js' */

const { sampleRate } = SOUND_CONFIG;

/** A source that is started for a time that has already passed plays late. */
const START_LEAD_S = 0.03;

/** Two cameras' sounds cross over in this time, which is too short to hear and too long to click. */
const FADE_S = 0.04;

/** Plays one camera's sound, so that each sample is heard as the playhead passes it. */
export class Sound {
  /** For stereo, and for ambisonic sound. */
  #faders;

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

  /** The speaker's, for the sources that have been started. */
  #originS = Number.NaN;
  #frameRate;
  #buffer;
  #speaker;

  /** It is silent until it fades in. @param {VideoFormat} format @param {MediaBuffer} buffer @param {Speaker} speaker */
  constructor({ frameRate }, buffer, speaker) {
    this.#frameRate = frameRate;
    this.#buffer = buffer;
    this.#speaker = speaker;
    this.#faders = [speaker.output, speaker.ears.input].map(target => {
      const fader = new GainNode(speaker.context, { gain: 0 });
      fader.connect(target);
      return fader;
    });
  }

  /** Whether it is under way for the next moments. The context's clock is ahead of the playhead, and may be in the next segment. */
  get isSounding() {
    const atS = this.#speaker.context.currentTime - this.#originS;
    return [START_LEAD_S, START_LEAD_S + 5 * FADE_S].every(aheadS => this.#segments.get(Math.floor((1000 * (atS + aheadS)) / SEGMENT_MS))?.source);
  }

  get hasFailed() {
    return this.#failedIn >= 0;
  }

  /** @param {number} segment the playhead's, which the speaker has just followed */
  follow(segment) {
    const { context, originS } = this.#speaker;
    if (originS !== this.#originS) this.stop(); // Before the segments that a seek has passed are forgotten.
    this.#segment = segment;
    if (segment !== this.#failedIn) this.#decodeFrom(segment);
    this.#originS = originS;
    if (Number.isNaN(originS)) return;
    for (const [number, entry] of this.#segments) {
      if (entry.source || !entry.sound) continue;
      const startS = originS + (number * SEGMENT_MS) / 1000;
      const lateS = Math.max(0, context.currentTime + START_LEAD_S - startS);
      entry.source = new AudioBufferSourceNode(context, { buffer: entry.sound });
      entry.source.connect(this.#faders[entry.sound.numberOfChannels > 2 ? 1 : 0]);
      entry.source.start(startS + lateS, lateS);
    }
  }

  /** The old one fades out in the same samples. @param {Sound | undefined} old */
  fadeIn(old) {
    const fromS = this.#speaker.context.currentTime + START_LEAD_S;
    const fade = (/** @type {GainNode} */ { gain }, /** @type {number} */ to) => gain.setValueAtTime(1 - to, fromS).linearRampToValueAtTime(to, fromS + FADE_S);
    for (const fader of this.#faders) {
      if (old) fade(fader, 1);
      else fader.gain.value = 1;
    }
    for (const fader of old ? old.#faders : []) fade(fader, 0);
  }

  /** What is playing may still fade out. */
  close() {
    this.#worker?.terminate();
    for (const { source } of this.#segments.values()) source?.stop(this.#speaker.context.currentTime + START_LEAD_S + FADE_S);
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
      this.#speaker.markMissing(true);
      this.#fail('The sound decoder has stopped, or did not load.');
    });
    return worker;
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
      this.#speaker.markMissing(false);
      entry.sound = new AudioBuffer({ sampleRate, numberOfChannels: channels.length, length: channels[0].length });
      for (const [channel, samples] of channels.entries()) entry.sound.copyToChannel(samples, channel);
    }
  }
}
