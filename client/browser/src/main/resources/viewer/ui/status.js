import { ViewerError } from '../error.js';

/** @import { Player } from '../player.js' */
/** @import { Scene } from '../scene.js' */
/** @import { Messages } from './messages.js' */
/** @import { View, Word } from './view.js' */

/** A shorter wait gets only the spinner. */
export const EXPLAIN_WAIT_MS = 2500;

/** A notice stays for this long before it may fade. */
const READING_MS = 10_000;

const REFUSAL_MS = 5000;

/** Chooses what the page says of its player. */
export class Status {
  #movingAtMs = performance.now();
  #inStepAtMs = performance.now();
  /** @type {{word?: Word, sinceMs: number}} */
  #notice = { sinceMs: 0 };
  #wasOnline = false;
  #view;
  #messages;
  #player;
  #scene;

  /** @param {View} view @param {Messages} messages @param {Player} player @param {Scene} scene */
  constructor(view, messages, player, scene) {
    this.#view = view;
    this.#messages = messages;
    this.#player = player;
    this.#scene = scene;
  }

  /** @param {string} title @param {number} nowMs */
  show(title, nowMs) {
    const [view, player, { isLost }] = [this.#view, this.#player, this.#scene];
    const { playhead, failure, isInLobby: inLobby } = player;
    const waiting = playhead.waiting && !failure && !inLobby;
    // A browser with only loopback calls itself offline all along, and plays.
    this.#wasOnline ||= navigator.onLine;
    const unserved = inLobby && ((this.#wasOnline && !navigator.onLine) || !player.isServed);
    if (!(waiting || unserved || isLost) || (playhead.unseen && !isLost)) this.#movingAtMs = nowMs;
    const explanation = () => (isLost ? new ViewerError('picture-lost', 'The WebGL context is lost.') : player.whyWaiting(navigator.onLine, nowMs));
    // The lobby's own words would be false for a viewer who has been refused a place in it.
    const isShutOut = unserved && explanation().kind === 'full';
    const trouble = isShutOut || nowMs - this.#movingAtMs >= EXPLAIN_WAIT_MS ? explanation() : undefined;
    if (inLobby && !(isLost && trouble)) this.#messages.showLobby(title, player.status.untilStartMs, trouble);
    else this.#messages.show(failure ?? trouble);
    this.#showNotice(inLobby, nowMs);
    view.state = failure ? 'stopped' : inLobby ? 'lobby' : playhead.state;
    view.root.classList.toggle('waiting', waiting);
    view.fill({ state: view.state });
  }

  /** @param {boolean} inLobby @param {number} nowMs */
  #showNotice(inLobby, nowMs) {
    const { playhead, status } = this.#player;
    if (inLobby || playhead.state !== 'held') this.#inStepAtMs = nowMs;
    /** @type {Word | undefined} */
    let word;
    if (nowMs - this.#player.refusedAtMs < REFUSAL_MS) word = 'no-camera';
    else if (status.showingOver) word = playhead.state === 'ended' || playhead.state === 'held' ? 'over' : 'replaying';
    else if (playhead.state === 'ended') word = this.#player.playsPart ? 'part-ended' : 'ended';
    else if (nowMs - this.#inStepAtMs >= EXPLAIN_WAIT_MS) word = 'ahead';
    if (word !== this.#notice.word || playhead.unseen) this.#notice = { word, sinceMs: nowMs };
    this.#messages.showNotice(word, nowMs - this.#notice.sinceMs >= READING_MS);
  }
}
