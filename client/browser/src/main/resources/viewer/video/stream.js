/** @import { Place, WebDecoding } from './decoding.js' */
/** @typedef {{take: (place: Place, picture: VideoFrame) => Promise<void>, failed: (error: unknown) => void, hasRoom: () => void}} Sink */

/** What is queued cannot give way to a tile that is more urgent. */
const MOST_QUEUED = 8;

/** A browser closes a decoder that has long been idle, or when the device runs short. */
const REOPEN_MS = 500;

/** One decoder, and the stream that the schedule makes for it. */
export class DecoderStream {
  /** @type {VideoDecoder | undefined} */
  #decoder;

  /** Of the frames in the decoder, by timestamp. @type {Map<number, Place>} */
  #places = new Map();
  #opensAtMs = 0;
  #index;
  #config;
  #decoding;
  #sink;

  /** @param {number} index @param {VideoDecoderConfig} config @param {WebDecoding} decoding @param {Sink} sink */
  constructor(index, config, decoding, sink) {
    this.#index = index;
    this.#config = config;
    this.#decoding = decoding;
    this.#sink = sink;
  }

  get queued() {
    return this.#decoder?.decodeQueueSize ?? 0;
  }

  /** Returns whether there was a frame, and room for it. */
  feedOne() {
    const nowMs = performance.now();
    if (this.queued >= MOST_QUEUED || nowMs < this.#opensAtMs) return false;
    const unit = this.#decoding.next(this.#index, nowMs, this.#sink.failed);
    if (!unit) return false;
    this.#places.set(unit.chunk.timestamp, unit.place);
    try {
      this.#open().decode(new EncodedVideoChunk(unit.chunk));
    } catch (error) {
      this.#fail(error);
    }
    return true;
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
    decoder.configure(this.#config);
    return decoder;
  }

  /** @param {unknown} error */
  #fail(error) {
    if (performance.now() >= this.#opensAtMs) this.#sink.failed(error);
    this.#opensAtMs = performance.now() + REOPEN_MS;
    if (this.#decoder?.state !== 'closed') this.#decoder?.close();
    this.#decoder = undefined;
    this.#places = new Map();
    this.#decoding.restart(this.#index);
  }
}
