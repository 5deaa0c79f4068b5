import { clamp } from '../sphere.js';
import { clock, isShortcut } from './view.js';

/** @import { Look } from '../look.js' */
/** @import { Player } from '../player.js' */
/** @import { View } from './view.js' */

/** The controls fade after this much play with no use of them. */
const IDLE_MS = 3000;

/** A press that moves the view by less than this is a tap. */
const TAP_PX = 8;

/** As `--thumb` in player.css. Its center stops half of this from each end of the bar. */
const THUMB_PX = 16;

/** How far each key seeks while the bar has the focus. @type {Record<string, number | undefined>} */
const SEEK_KEYS_MS = { ArrowLeft: -5000, ArrowRight: 5000, PageDown: -60_000, PageUp: 60_000 };

/** Pause, seek and full screen. They fade while the show plays. */
export class Controls {
  #player;
  #look;
  #view;
  #bar;
  #aiming = false;

  /** How far along the bar a mouse is. @type {number | undefined} */
  #hover;
  #usedAtMs = performance.now();

  /** @param {View} view @param {Player} player @param {Look} look */
  constructor(view, player, look) {
    this.#view = view;
    this.#bar = /** @type {HTMLInputElement} */ (view.byId('seek'));
    this.#player = player;
    this.#look = look;
    this.#connectButtons();
    this.#connectBar();
    this.#connectFading();
  }

  /** @param {number} nowMs */
  show(nowMs) {
    const [view, bar] = [this.#view, this.#bar];
    const { positionMs, bufferedMs, fromMs, durationMs, state } = this.#player.playhead;
    if (state !== 'playing' || this.aimedMs !== undefined) this.#usedAtMs = nowMs;
    view.root.classList.toggle('idle', nowMs - this.#usedAtMs >= IDLE_MS);
    view.byId('advice').hidden = this.#look.hasTurned;
    view.label('play', this.action);
    view.byId('play').toggleAttribute('disabled', this.#player.isInLobby);
    const shownMs = this.#aiming ? bar.valueAsNumber * 1000 : positionMs;
    view.fill({ time: this.timeAt(shownMs) });
    bar.disabled = !this.canSeek;
    if (!Number.isFinite(durationMs)) return;
    bar.min = String(fromMs / 1000);
    bar.max = String(durationMs / 1000);
    if (!this.#aiming) bar.valueAsNumber = positionMs / 1000;
    bar.setAttribute('aria-valuetext', clock(shownMs - fromMs));
    bar.style.setProperty('--played', `${100 * this.partAt(shownMs)}%`);
    bar.style.setProperty('--buffered', `${100 * this.partAt(positionMs + bufferedMs)}%`);
  }

  /** A viewer counts from the beginning of the ticket's part. @param {number} positionMs */
  timeAt(positionMs) {
    const { fromMs, durationMs } = this.#player.playhead;
    return `${clock(positionMs - fromMs)} / ${clock(durationMs - fromMs)}`;
  }

  /** How far along the bar that is, from 0 to 1. @param {number} positionMs */
  partAt(positionMs) {
    const { fromMs, durationMs } = this.#player.playhead;
    return (positionMs - fromMs) / (durationMs - fromMs);
  }

  /** Where the thumb would be, from the left of the controls. @param {number} positionMs */
  pixelsAt(positionMs) {
    const { offsetLeft, offsetWidth } = this.#bar;
    return offsetLeft + THUMB_PX / 2 + this.partAt(positionMs) * (offsetWidth - THUMB_PX);
  }

  /** What `toggle` would do. */
  get action() {
    return this.#isOver ? 'replay' : this.#player.playhead.paused ? 'play' : 'pause';
  }

  /** Where a press on the bar would seek to, while the viewer points at it. */
  get aimedMs() {
    const { fromMs, durationMs } = this.#player.playhead;
    if (this.#aiming) return Math.min(this.#bar.valueAsNumber * 1000, durationMs - 1);
    return this.#hover === undefined || !this.canSeek ? undefined : fromMs + this.#hover * (durationMs - 1 - fromMs);
  }

  get canSeek() {
    return Number.isFinite(this.#player.playhead.durationMs) && !this.#player.status.ledByShowing;
  }

  toggle() {
    const { playhead } = this.#player;
    const ended = this.#isOver;
    if (ended) playhead.seek(0, performance.now());
    playhead.pause(!ended && !playhead.paused && !this.#player.isInLobby, performance.now());
  }

  /** A corrected clock may end a showing whose start the viewer still waits for. */
  get #isOver() {
    const { playhead, status } = this.#player;
    return playhead.state === 'ended' || (playhead.state === 'held' && status.showingOver);
  }

  #toggleFullScreen() {
    const { root } = this.#view;
    if (document.fullscreenElement) document.exitFullscreen();
    else if (document.fullscreenEnabled) (root === document.body ? document.documentElement : root).requestFullscreen();
  }

  #connectButtons() {
    const view = this.#view;
    view.listen(view.byId('play'), 'click', () => this.toggle());
    view.byId('full-screen').hidden = !document.fullscreenEnabled;
    view.listen(view.byId('full-screen'), 'click', () => this.#toggleFullScreen());
    // A button that kept the focus after a click would take Space for itself.
    view.listen(view.root, 'click', ({ detail, target }) => detail > 0 && view.release(/** @type {Element} */ (target).closest('button')));
    view.listen(view.root, 'keydown', event => {
      const onButton = /** @type {Element} */ (event.target).matches('button, summary, select');
      if (event.repeat && event.key === 'Enter') event.preventDefault();
      if (event.key === ' ' && !onButton) event.preventDefault(); // It would scroll a host's page.
      if (event.key === ' ' && !event.repeat && !onButton) this.toggle();
      if (isShortcut(event, 'f')) this.#toggleFullScreen();
    });
  }

  #connectBar() {
    const [view, bar] = [this.#view, this.#bar];
    let cancelled = false;
    view.listen(bar, 'input', () => {
      this.#aiming = true;
      cancelled = false;
      this.show(performance.now());
    });
    for (const release of /** @type {const} */ (['change', 'pointerup', 'pointercancel', 'blur'])) {
      view.listen(bar, release, () => {
        if (release === 'change' && !cancelled) this.#player.playhead.seek(bar.valueAsNumber * 1000, performance.now());
        cancelled = release === 'pointercancel';
        this.#aiming = false;
      });
    }
    for (const type of /** @type {const} */ (['pointermove', 'pointerleave'])) {
      view.listen(bar, type, ({ pointerType, offsetX }) => {
        this.#hover = type === 'pointermove' && pointerType === 'mouse' ? clamp((offsetX - THUMB_PX / 2) / (bar.offsetWidth - THUMB_PX), 0, 1) : undefined;
      });
    }
    // A bar that kept the focus after a click would take the arrow keys for itself.
    view.listen(bar, 'click', () => view.release(bar));
    view.listen(bar, 'keydown', event => {
      const stepMs = SEEK_KEYS_MS[event.key];
      if (stepMs === undefined || event.altKey || event.metaKey) return;
      event.preventDefault();
      this.#player.playhead.seek(this.#player.playhead.positionMs + stepMs, performance.now());
    });
  }

  /** A mouse wakes the controls by moving. A finger does so by a tap, which also puts them away. */
  #connectFading() {
    const view = this.#view;
    const { classList } = view.root;
    const wake = () => {
      this.#usedAtMs = performance.now();
    };
    let down = { x: 0, y: 0 };
    view.listen(view.root, 'keydown', wake);
    for (const type of /** @type {const} */ (['pointerdown', 'pointermove'])) {
      view.listen(view.root, type, event => {
        classList.toggle('touched', event.pointerType !== 'mouse');
        if (type === 'pointerdown') down = event;
        if (event.pointerType === 'mouse' || event.target !== view.byId('scene')) wake();
      });
    }
    view.listen(view.byId('scene'), 'click', ({ x, y }) => {
      if (!classList.contains('touched') || Math.hypot(x - down.x, y - down.y) > TAP_PX) return;
      this.#usedAtMs = classList.contains('idle') ? performance.now() : -Infinity;
    });
  }
}
