import { chunks } from './format.js';
import { Turns } from './turns.js';

/** @import { Schedule, Turn } from './schedule.js' */
/** @typedef {{part: number, level: number, number: number}} Place which tile a picture is, at which level, and which frame of the show */
/** @typedef {{take: (place: Place, picture: VideoFrame) => Promise<void>, failed: (error: unknown) => void, hasRoom: () => void}} Sink */

/** What is queued cannot give way to a tile that is more urgent. */
const MOST_QUEUED = 8;

/** A browser closes a decoder that has long been idle, or when the device runs short. */
const REOPEN_MS = 500;

/** One decoder, and the stream that the schedule makes for it. */
export class DecoderStream {
  /** @type {VideoDecoder | undefined} */
  #decoder;

  /** None if the clips go in as they are, one after another. @type {Turns | undefined} */
  #turns;

  /** Of the frames in the decoder, by timestamp. @type {Map<number, Place>} */
  #places = new Map();
  #fed = 0;
  #opensAtMs = 0;
  #setup;
  #schedule;
  #sink;

  /** @param {{index: number, side: number, eyes: number, inTurns: boolean, frameRate: number, config: VideoDecoderConfig}} setup @param {Schedule} schedule @param {Sink} sink */
  constructor(setup, schedule, sink) {
    this.#setup = setup;
    this.#schedule = schedule;
    this.#sink = sink;
    this.#restart();
  }

  get queued() {
    return this.#decoder?.decodeQueueSize ?? 0;
  }

  /** Returns whether there was a frame, and room for it. */
  feedOne() {
    if (this.queued >= MOST_QUEUED || performance.now() < this.#opensAtMs) return false;
    if (this.#turns?.isSpent) this.#restart();
    const turn = this.#schedule.next(this.#setup.index);
    const chunk = turn && this.#chunk(turn);
    try {
      if (chunk) this.#open().decode(chunk);
    } catch (error) {
      this.#fail(error);
    }
    return turn !== undefined;
  }

  /** @param {Turn} turn */
  #chunk({ clip, frame, slot }) {
    const { frameRate } = this.#setup;
    try {
      const own = chunks(clip.bytes, frame + 1)[frame];
      const data = this.#turns?.join(own, slot) ?? own;
      const key = this.#turns ? this.#fed === 0 : frame === 0;
      const timestamp = Math.round((1e6 * this.#fed++) / frameRate);
      this.#places.set(timestamp, { part: clip.part, level: clip.level, number: clip.segment * frameRate + frame });
      return new EncodedVideoChunk({ type: key ? 'key' : 'delta', timestamp, data });
    } catch (malformed) {
      this.#schedule.skip(clip);
      this.#sink.failed(malformed);
      return undefined;
    }
  }

  #open() {
    if (this.#decoder) return this.#decoder;
    const places = this.#places;
    const decoder = new VideoDecoder({
      output: picture => {
        const place = places.get(picture.timestamp);
        places.delete(picture.timestamp);
        Promise.resolve(place && this.#sink.take(place, picture)).catch(error => this.#fail(error)).finally(() => picture.close());
      },
      error: error => this.#fail(error),
    });
    this.#decoder = decoder;
    decoder.addEventListener('dequeue', this.#sink.hasRoom);
    decoder.configure(this.#setup.config);
    return decoder;
  }

  /** @param {unknown} error */
  #fail(error) {
    if (performance.now() >= this.#opensAtMs) this.#sink.failed(error);
    this.#opensAtMs = performance.now() + REOPEN_MS;
    this.#restart();
  }

  #restart() {
    const { index, side, eyes, inTurns } = this.#setup;
    if (this.#decoder?.state !== 'closed') this.#decoder?.close();
    this.#decoder = undefined;
    this.#turns = inTurns ? new Turns(side, eyes) : undefined;
    this.#places = new Map();
    this.#fed = 0;
    this.#schedule.restart(index);
  }
}
