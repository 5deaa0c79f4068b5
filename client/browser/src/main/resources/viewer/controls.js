import { byId, clock, fill } from './dom.js';

/** @import { Look } from './look.js' */
/** @import { Player } from './player.js' */

/** The controls fade after this much play with no use of them. */
const IDLE_MS = 3000;

/** A press that moves the view by less than this is a tap. */
const TAP_PX = 8;

/** How far each key seeks while the bar has the focus. @type {Record<string, number | undefined>} */
const SEEK_KEYS_MS = { ArrowLeft: -5000, ArrowRight: 5000, PageDown: -60_000, PageUp: 60_000 };

/** Pause, seek and full screen. They fade while the show plays. */
export class Controls {
  #player;
  #look;
  #bar = /** @type {HTMLInputElement} */ (byId('seek'));
  #aiming = false;
  #usedAtMs = performance.now();

  /** @param {Player} player @param {Look} look */
  constructor(player, look) {
    this.#player = player;
    this.#look = look;
    this.#connectButtons();
    this.#connectBar();
    this.#connectFading();
  }

  /** @param {number} nowMs */
  show(nowMs) {
    const bar = this.#bar;
    const { positionMs, bufferedMs, durationMs, state, paused } = this.#player.playhead;
    if (state !== 'playing' || this.#aiming) this.#usedAtMs = nowMs;
    document.body.classList.toggle('idle', nowMs - this.#usedAtMs >= IDLE_MS);
    byId('advice').hidden = this.#look.hasTurned;
    byId('play').setAttribute('aria-label', this.#isOver ? 'Replay' : paused ? 'Play' : 'Pause');
    byId('play').toggleAttribute('disabled', this.#player.isInLobby);
    const shownMs = this.#aiming ? bar.valueAsNumber * 1000 : positionMs;
    fill({ time: `${clock(shownMs)} / ${clock(durationMs)}` });
    bar.disabled = !Number.isFinite(durationMs) || this.#player.status.ledByShowing;
    if (!Number.isFinite(durationMs)) return;
    bar.max = String(durationMs / 1000);
    if (!this.#aiming) bar.valueAsNumber = positionMs / 1000;
    bar.setAttribute('aria-valuetext', clock(shownMs));
    bar.style.setProperty('--played', `${(100 * shownMs) / durationMs}%`);
    bar.style.setProperty('--buffered', `${(100 * (positionMs + bufferedMs)) / durationMs}%`);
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

  #connectButtons() {
    byId('play').addEventListener('click', () => this.toggle());
    byId('full-screen').hidden = !document.fullscreenEnabled;
    byId('full-screen').addEventListener('click', () =>
      document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen(),
    );
    // A button that kept the focus after a click would take Space for itself.
    addEventListener('click', ({ detail, target }) => detail > 0 && /** @type {Element} */ (target).closest('button')?.blur());
    addEventListener('keydown', event => {
      const onButton = /** @type {Element} */ (event.target).matches('button, summary');
      if (event.repeat && event.key === 'Enter') event.preventDefault();
      if (event.key === ' ' && !event.repeat && !onButton) this.toggle();
    });
  }

  #connectBar() {
    const bar = this.#bar;
    let cancelled = false;
    bar.addEventListener('input', () => {
      this.#aiming = true;
      cancelled = false;
      this.show(performance.now());
    });
    for (const release of ['change', 'pointerup', 'pointercancel', 'blur']) {
      bar.addEventListener(release, () => {
        if (release === 'change' && !cancelled) this.#player.playhead.seek(bar.valueAsNumber * 1000, performance.now());
        cancelled = release === 'pointercancel';
        this.#aiming = false;
      });
    }
    // A bar that kept the focus after a click would take the arrow keys for itself.
    bar.addEventListener('click', () => bar.blur());
    bar.addEventListener('keydown', event => {
      const stepMs = SEEK_KEYS_MS[event.key];
      if (stepMs === undefined || event.altKey || event.metaKey) return;
      event.preventDefault();
      this.#player.playhead.seek(this.#player.playhead.positionMs + stepMs, performance.now());
    });
  }

  /** A mouse wakes the controls by moving. A finger does so by a tap, which also puts them away. */
  #connectFading() {
    const { classList } = document.body;
    const wake = () => {
      this.#usedAtMs = performance.now();
    };
    let down = { x: 0, y: 0 };
    addEventListener('keydown', wake);
    for (const type of /** @type {const} */ (['pointerdown', 'pointermove'])) {
      addEventListener(type, event => {
        classList.toggle('touched', event.pointerType !== 'mouse');
        if (type === 'pointerdown') down = event;
        if (event.pointerType === 'mouse' || event.target !== byId('scene')) wake();
      });
    }
    byId('scene').addEventListener('click', ({ x, y }) => {
      if (!classList.contains('touched') || Math.hypot(x - down.x, y - down.y) > TAP_PX) return;
      this.#usedAtMs = classList.contains('idle') ? performance.now() : -Infinity;
    });
  }
}
