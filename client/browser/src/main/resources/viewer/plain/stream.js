// The fallback for a browser that cannot decode tiles. See docs/tasks/plain.md.

import { refusal, ViewerError } from '../error.js';

/** @import { WebStatus } from '../core.js' */
/** @import { Notes } from '../notes.js' */

/** A video element does not say why it waits. After so long the page opens the stream anew. */
const REOPEN_MS = 8000;

/** A refund looks like any other wait, so the ticket is asked about before the page blames the link. */
const ASK_MS = 1000;
const ANSWER_MS = 10_000;

/** In the master playlist's addresses. */
const PASS = /[\w-]{10,}\.[\w-]{10,}\.[\w-]{10,}/;

/**
 * Plays a show's plain rendition in a video element. To the playhead it is what the Java player is, and to the volume what the speaker is.
 * There is only one element, since Safari lets each have sound only after a touch of its own.
 */
export class PlainStream {
  video = Object.assign(document.createElement('video'), { crossOrigin: 'anonymous', playsInline: true, preload: 'auto' });

  /** Why it has stopped for good. @type {ViewerError | undefined} */
  failure;
  refusedAtMs = -Infinity;

  /** Where the rendition begins and ends in the show. */
  fromMs = 0;
  untilMs = Infinity;
  isBlocked = false;
  isMissing = false;

  /** The camera that the element has; none at first. @type {number | undefined} */
  shown;

  /** Where to go on, until the element has loaded. @type {number | undefined} */
  #wantedMs;
  #paused;
  #seen = true;
  #gain = 1;
  #opening = new AbortController();
  #isOpening = false;
  #wellAtMs = performance.now();
  #askedAtMs = -Infinity;
  #answered = true;
  #listener = () => {};
  #pass;
  #heardOf;
  #notes;
  #why;

  /** @param {Notes} notes @param {WebStatus} last the Java player's @param {{camera: number, paused: boolean}} wish @param {ViewerError} why tiles cannot be played */
  constructor(notes, { positionMs, pass, heardOf }, { camera, paused }, why) {
    this.camera = camera;
    this.#wantedMs = positionMs;
    this.#paused = paused;
    this.#pass = pass;
    this.#heardOf = heardOf;
    this.#notes = notes;
    this.#why = why;
    this.video.addEventListener('loadedmetadata', () => {
      this.untilMs = this.fromMs + 1000 * Math.round(this.video.duration);
      const { positionMs } = this;
      this.#wantedMs = undefined;
      this.seek(positionMs);
    });
    queueMicrotask(() => this.#open());
  }

  static get isSupported() {
    return document.createElement('video').canPlayType('application/vnd.apple.mpegurl') !== '';
  }

  /** An element may have the show's first frame before it has said that it has loaded, and been sent to its place. */
  get isPlaced() {
    return this.#wantedMs === undefined;
  }

  get positionMs() {
    return this.#wantedMs ?? (this.video.ended ? this.untilMs : this.fromMs + 1000 * this.video.currentTime);
  }

  /** @returns {WebStatus} */
  status() {
    const { video, positionMs, isPlaced: loaded } = this;
    const inHand = [...Array(video.buffered.length).keys()].find(i => video.buffered.start(i) <= video.currentTime + 0.2 && video.currentTime < video.buffered.end(i));
    const bufferedMs = loaded && inHand !== undefined ? 1000 * (video.buffered.end(inHand) - video.currentTime) : 0;
    const flowing = video.readyState >= video.HAVE_FUTURE_DATA && !video.error;
    const moving = !loaded || video.seeking ? 'loading' : flowing ? 'playing' : 'stalled';
    const state = loaded && video.ended ? 'ended' : this.#paused || !this.#seen ? 'paused' : moving;
    return {
      state, positionMs, bufferedMs, pass: this.#pass, heardOf: this.#heardOf, done: true, holdup: [this.#answered ? 'served' : 'unanswered', 'the plain rendition', 'none'],
      stalls: 0, untilStartMs: 0, ledByShowing: false, showingOver: false, site: '', address: '', home: '', moves: 0, linkRate: 0, roundTripMs: 0, rejected: 0, lostChunks: 0,
    };
  }

  /** @param {number} nowMs */
  tick(nowMs) {
    const [{ video }, { state }] = [this, this.status()];
    if (this.failure || this.#opening.signal.aborted) return;
    if (this.#isOpening || (state !== 'loading' && state !== 'stalled' && this.shown !== undefined)) this.#wellAtMs = nowMs;
    if (nowMs - this.#wellAtMs >= REOPEN_MS) this.#open();
    else if (nowMs - this.#wellAtMs >= ASK_MS && this.#askedAtMs < this.#wellAtMs) this.#askOfTicket(nowMs);
    const plays = state !== 'paused' && state !== 'ended' && this.isPlaced && !video.error;
    if (plays && video.paused) video.play().catch(({ name }) => name === 'NotAllowedError' && this.#block(true));
    if (!plays && !video.paused) video.pause();
  }

  /** @param {boolean} paused */
  pause(paused) {
    this.#paused = paused;
  }

  /** @param {boolean} seen */
  seen(seen) {
    this.#seen = seen;
  }

  /** @param {number} positionMs */
  seek(positionMs) {
    this.#wellAtMs = performance.now();
    if (this.#wantedMs !== undefined) this.#wantedMs = positionMs;
    else this.video.currentTime = Math.max(0, positionMs - this.fromMs) / 1000;
  }

  /** The last picture stays, and the sound rests, until the other camera has loaded. @param {number} camera */
  switchCamera(camera) {
    if (camera === this.camera || this.failure) return;
    this.camera = camera;
    this.#open();
  }

  close() {
    this.#opening.abort();
    this.#wantedMs = this.positionMs;
    this.video.removeAttribute('src');
    this.video.load();
  }

  /** Safari ignores the volume, and obeys only `muted`. @param {number} gain */
  set gain(gain) {
    this.#gain = gain;
    Object.assign(this.video, { volume: gain, muted: this.isBlocked || gain === 0 });
  }

  /** @param {() => void} listener */
  onChange(listener) {
    this.#listener = listener;
  }

  unblock() {
    if (this.isBlocked) this.#block(false);
  }

  /** A browser that allows no sound yet plays without. @param {boolean} blocked */
  #block(blocked) {
    if (blocked === this.isBlocked) return;
    this.isBlocked = blocked;
    this.gain = this.#gain;
    this.#listener();
  }

  /** @param {number} nowMs */
  #askOfTicket(nowMs) {
    const { signal } = this.#opening;
    this.#askedAtMs = nowMs;
    this.#notes.ofCamera(this.camera).catch(error => error instanceof ViewerError && !signal.aborted && this.#refuse(error));
  }

  async #open() {
    this.#opening.abort();
    const opening = new AbortController();
    [this.#opening, this.#isOpening] = [opening, true];
    try {
      await this.#load(this.camera, AbortSignal.any([opening.signal, AbortSignal.timeout(ANSWER_MS)]));
      this.#answered = true;
    } catch (error) {
      if (opening.signal.aborted) return;
      this.#answered = error instanceof ViewerError;
      if (error instanceof ViewerError) this.#refuse(error);
    }
    if (opening === this.#opening) this.#isOpening = false;
  }

  /** Throws a ViewerError if it cannot be had. @param {number} camera @param {AbortSignal} signal */
  async #load(camera, signal) {
    const { plain, plain_from_s: fromS = 0 } = await this.#notes.ofCamera(camera);
    if (!plain) throw this.#why;
    const master = await fetch(plain, { credentials: 'omit', signal });
    const text = await master.text();
    if (master.status === 403) throw refusal('bad-ticket', text);
    if (!master.ok) throw new Error(text);
    this.#pass = PASS.exec(text)?.[0] ?? this.#pass;
    this.#wantedMs = this.positionMs;
    [this.shown, this.fromMs, this.video.src] = [camera, 1000 * fromS, plain];
  }

  /** As with tiles, the loss of a further camera ends nothing. @param {ViewerError} error */
  #refuse(error) {
    const other = this.shown !== undefined && this.shown !== this.camera ? this.shown : 0;
    if (other === this.camera) {
      this.failure = error;
      this.close();
    } else {
      this.refusedAtMs = performance.now();
      this.shown = other === this.shown ? other : undefined;
      this.switchCamera(other);
    }
  }
}
