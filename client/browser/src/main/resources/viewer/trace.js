import { fromBase64Url, hex, randomBytes, toBase64Url } from './bytes.js';
import { encodeChunk, encodeUpload } from './encode.js';
import { sha256 } from './proofs.js';

/** @import { Bytes } from './bytes.js' */

const SAMPLE_MS = 50;
const CHUNK_SAMPLES = 40;
const IN_FLIGHT = 4;
const RESEND_MS = 2000;

/** Keeps a site that answers "retry" at once from being asked a hundred times a second. */
const RETRY_MS = 250;

/** Over two hours of play, or one of seeks and pauses, which cut chunks short. Past it, new chunks are counted as lost. */
const MAX_WAITING_BYTES = 1_500_000;

/** Records where the viewer looks, and uploads each chunk until a receipt settles it. */
export class Trace {
  made = 0;
  saved = 0;
  lost = 0;
  viewing = randomBytes(8);
  #number = 0;
  #waitingBytes = 0;
  #sampledMs = -Infinity;

  /** @type {import('./encode.js').Sample[]} */
  #samples = [];

  /** @type {{chunk: Bytes, key: string, dueMs: number, sentAfter?: object}[]} */
  #waiting = [];

  /** @param {string[]} unsaved what an earlier sitting left */
  constructor(unsaved) {
    for (const chunk of unsaved) this.#queue(fromBase64Url(chunk), Infinity);
  }

  /** The chunks that have no receipt yet, for a later sitting to upload. */
  get unsaved() {
    return this.#waiting.map(({ chunk }) => toBase64Url(chunk));
  }

  get isSaved() {
    return this.#waiting.length === 0;
  }

  /** @param {number} mediaMs @param {import('./sphere.js').Pose} gaze */
  record(mediaMs, gaze) {
    if (Math.abs(mediaMs - this.#sampledMs) < SAMPLE_MS) return;
    this.#sampledMs = mediaMs;
    if (this.#samples.push({ mediaMs, gaze }) === CHUNK_SAMPLES) this.cut();
  }

  /** Makes a chunk of what has been recorded. */
  cut() {
    if (this.#samples.length > 0) this.#queue(encodeChunk(this.viewing, this.#number++, this.#samples.splice(0)), MAX_WAITING_BYTES);
  }

  /** @param {{hello: object, send: (bytes: Bytes) => void}} connection @param {number} nowMs */
  upload(connection, nowMs) {
    for (const entry of this.#waiting.slice(0, IN_FLIGHT)) {
      if (!entry.key || (entry.sentAfter === connection.hello && nowMs < entry.dueMs)) continue;
      connection.send(encodeUpload(entry.chunk));
      entry.sentAfter = connection.hello;
      entry.dueMs = nowMs + RESEND_MS;
    }
  }

  /** @param {import('./decode.js').Message<'receipt'>} receipt @param {number} nowMs */
  settle({ key, outcome }, nowMs) {
    const at = this.#waiting.findIndex(entry => entry.key === hex(key));
    if (at < 0) return;
    if (outcome === 'saved' || outcome === 'refused') {
      this.#waitingBytes -= this.#waiting.splice(at, 1)[0].chunk.length;
      this[outcome === 'saved' ? 'saved' : 'lost']++;
    } else {
      this.#waiting[at].dueMs = nowMs + RETRY_MS;
    }
  }

  /** @param {Bytes} chunk @param {number} mostBytes */
  async #queue(chunk, mostBytes) {
    this.made++;
    if (this.#waitingBytes >= mostBytes) {
      this.lost++;
      return;
    }
    const entry = { chunk, key: '', dueMs: 0 };
    this.#waiting.push(entry);
    this.#waitingBytes += chunk.length;
    entry.key = hex(await sha256(chunk));
  }
}
