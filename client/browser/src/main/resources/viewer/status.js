import { fill } from './dom.js';
import { ViewerError } from './error.js';
import { showLobby, showMessage, showNotice } from './messages.js';

/** @import { Player } from './player.js' */
/** @import { Scene } from './scene.js' */

/** A shorter wait gets only the spinner. */
const EXPLAIN_WAIT_MS = 2500;

/** A notice stays for this long before it may fade. */
const READING_MS = 10_000;

/** Chooses what the page says of its player. */
export class Status {
  #movingAtMs = performance.now();
  #inStepAtMs = performance.now();
  #notOverAtMs = performance.now();
  #wasOnline = false;
  #player;
  #scene;

  /** @param {Player} player @param {Scene} scene */
  constructor(player, scene) {
    this.#player = player;
    this.#scene = scene;
  }

  /** @param {number} nowMs */
  show(nowMs) {
    const [player, { isLost }] = [this.#player, this.#scene];
    const { playhead, title, failure, isInLobby: inLobby } = player;
    const waiting = playhead.waiting && !failure && !inLobby;
    // A browser with only loopback calls itself offline all along, and plays.
    this.#wasOnline ||= navigator.onLine;
    const unserved = inLobby && ((this.#wasOnline && !navigator.onLine) || !player.isServed);
    if (!(waiting || unserved || isLost) || (playhead.unseen && !isLost)) this.#movingAtMs = nowMs;
    const explanation = () => (isLost ? new ViewerError('picture-lost', 'The WebGL context is lost.') : player.whyWaiting(navigator.onLine, nowMs));
    const trouble = nowMs - this.#movingAtMs >= EXPLAIN_WAIT_MS ? explanation() : undefined;
    if (inLobby && !(isLost && trouble)) showLobby(title, player.status.untilStartMs, trouble);
    else showMessage(failure ?? trouble);
    this.#showNotice(inLobby, nowMs);
    document.body.dataset.state = failure ? 'stopped' : inLobby ? 'lobby' : playhead.state;
    document.body.classList.toggle('waiting', waiting);
    if (title && document.title !== title) document.title = title;
    fill({ title: document.title, state: document.body.dataset.state });
  }

  /** @param {boolean} inLobby @param {number} nowMs */
  #showNotice(inLobby, nowMs) {
    const over = this.#player.status.showingOver;
    if (!over || this.#player.playhead.unseen) this.#notOverAtMs = nowMs;
    if (inLobby || this.#player.playhead.state !== 'held') this.#inStepAtMs = nowMs;
    const ahead = nowMs - this.#inStepAtMs >= EXPLAIN_WAIT_MS;
    showNotice(over ? 'over' : ahead ? 'ahead' : undefined, nowMs - this.#notOverAtMs >= READING_MS);
  }
}
