import { Display } from './display.js';
import { ViewerError } from './error.js';
import { Gyroscope } from './gyroscope.js';
import { invitation, readLink } from './invitation.js';
import { Look } from './look.js';
import { recall, remember } from './memory.js';
import { Notes } from './notes.js';
import { untilOpen } from './opening.js';
import { Player } from './player.js';
import { Scene } from './scene.js';
import { SESSION_STATE } from './storage.js';
import { ScreenLock } from './ui/awake.js';
import { Choices } from './ui/choices.js';
import { Controls } from './ui/controls.js';
import { Figures } from './ui/figures.js';
import { Messages } from './ui/messages.js';
import { Programme } from './ui/programme.js';
import { Status } from './ui/status.js';
import { View } from './ui/view.js';
import { VolumeControl } from './ui/volume.js';
import { Decoders } from './video/decoders.js';

/** @import { Options } from './lumen.js' */
/** @import { Progress, Viewing } from './memory.js' */

const TICK_MS = 20;
const PAGE_MS = 100;
const REMEMBER_MS = 1000;

/** One stay of a viewer: opens the ticket, and keeps the player and its element going. */
export class Sitting {
  /** Where to begin, which a host may change until the player is made. @type {{positionMs: number, paused?: boolean, camera: number}} */
  #wish = { positionMs: 0, camera: 0 };
  cameras = 1;

  /** @type {Viewing | undefined} */
  #viewing;

  /** @type {{player: Player, controls: Controls, display: Display, show: () => void, save: () => void} | undefined} */
  #running;
  #options;
  #changed;

  /** @param {HTMLElement} element @param {Options} options @param {{changed: () => void, restart: () => void}} host */
  constructor(element, options, { changed, restart }) {
    const view = new View(element, options);
    const lock = new ScreenLock(view);
    this.#options = options;
    this.#changed = changed;
    this.view = view;
    this.messages = new Messages(view, restart);
    this.look = new Look(view);
    this.volume = new VolumeControl(view);
    this.choices = new Choices(view);
    this.notes = new Notes(() => this.#access, view.signal);
    this.programme = new Programme(view, this.notes);
    new Gyroscope(view, this.look);
    view.every(PAGE_MS, () => {
      this.#show();
      lock.follow();
    });
    try {
      this.#open().catch(error => this.#fail(error));
    } catch (error) {
      this.#fail(error);
    }
    this.#show();
  }

  get title() {
    return this.#options.title || this.notes.title || this.#running?.player.title || '';
  }

  get playhead() {
    return this.#running?.player.playhead;
  }

  get positionMs() {
    return (this.playhead ?? this.#wish).positionMs;
  }

  get camera() {
    return (this.#running?.display ?? this.#wish).camera;
  }

  /** @param {number} camera */
  switchCamera(camera) {
    this.#wish.camera = camera;
    this.#running?.player.switchCamera(camera);
  }

  /** @param {boolean} paused */
  pause(paused) {
    this.#wish.paused = paused;
    if (!paused) this.volume.unblock();
    const controls = this.#running?.controls;
    if (controls && paused === (controls.action === 'pause')) controls.toggle();
    this.#show();
  }

  /** @param {number} positionMs */
  seek(positionMs) {
    this.#wish.positionMs = positionMs;
    this.playhead?.seek(positionMs, performance.now());
    this.#show();
  }

  end() {
    this.#running?.save();
    this.#wish = { positionMs: this.positionMs, camera: this.camera };
    this.#running?.player.leave();
    this.#running = undefined;
    this.view.close();
  }

  /** With what, and where, the notes are asked for. */
  get #access() {
    const [{ pass = '', sites = [], refuges = [] } = {}, status] = [this.#viewing, this.#running?.player.status];
    return { pass: status?.pass ?? pass, sites: [status?.address ?? '', ...sites, ...(status?.heardOf ?? []), ...refuges] };
  }

  #show() {
    if (this.view.signal.aborted) return;
    this.#running?.show();
    const { state } = this.view;
    // Each request costs a site a handshake, so the picture comes first, unless there is no place for it.
    if (state === 'loading' ? this.messages.error?.kind === 'full' : state !== 'stopped') this.notes.want();
    this.programme.showPoster(state === 'early' || state === 'lobby');
    this.view.fill({ title: this.title });
    this.#changed();
  }

  /** @param {unknown} error */
  #fail(error) {
    this.messages.show(error instanceof ViewerError ? error : new ViewerError('unsupported', String(error)));
    this.view.state = 'stopped';
  }

  /** What can be known at once is thrown at once. */
  #open() {
    const { link, tabState = SESSION_STATE, startMs, paused, gaze, volume, muted, camera, captions } = this.#options;
    const fragment = link?.replace(/^[^#]*#?$|^[^#]*/, '');
    const viewing = recall(fragment === undefined ? invitation(this.#options) : fragment ? readLink(fragment) : undefined, tabState);
    if (!isSecureContext) throw new ViewerError('insecure', 'Checking tiles needs a page from HTTPS or loopback.');
    const note = remember(viewing, tabState);
    this.#viewing = viewing;
    this.cameras = 1 + (viewing.cameras?.length ?? 0);
    const first = camera ?? viewing.camera ?? 0;
    this.#wish = { positionMs: Math.max(0, startMs ?? viewing.positionMs), paused: paused ?? viewing.paused, camera: first < this.cameras ? first : 0 };
    this.programme.language = captions ?? viewing.language ?? '';
    this.look.aim(gaze ?? viewing.gaze);
    this.volume.set(viewing.loudness);
    this.volume.set({ volume, muted });
    this.view.fill({ viewer: viewing.viewer });
    const finding = Decoders.find();
    const scene = new Scene(/** @type {HTMLCanvasElement} */ (this.view.byId('scene')));
    this.view.signal.addEventListener('abort', () => scene.close());
    return this.#playWhenOpen(viewing, finding, scene, note);
  }

  /** @param {Viewing} viewing @param {Promise<Decoders>} finding @param {Scene} scene @param {(progress: Partial<Progress>) => void} note */
  async #playWhenOpen(viewing, finding, scene, note) {
    const { view, messages } = this;
    const countDown = (/** @type {number} */ leftMs, /** @type {boolean} */ confirmed) => {
      view.state = 'early';
      messages.showCountdown(viewing, leftMs, confirmed);
    };
    if (viewing.opensAtMs && viewing.pass === viewing.ticket) await untilOpen(viewing, countDown, view.signal);
    if (view.signal.aborted) return;
    view.state = 'loading';
    view.root.classList.add('waiting');
    const decoders = await finding;
    const hasTwins = viewing.twin || viewing.cameras?.some(({ av1 }) => av1);
    const shows = hasTwins && (await decoders.prefersAv1()) ? {} : { twin: undefined, cameras: viewing.cameras?.map(({ id }) => ({ id })) };
    if (!view.signal.aborted) this.#play(new Player({ ...viewing, ...this.#wish, ...shows }, decoders, this.notes, document.hidden, performance.now()), decoders, scene, note);
  }

  /** @param {Player} player @param {Decoders} decoders @param {Scene} scene @param {(progress: Partial<Progress>) => void} note */
  #play(player, decoders, scene, note) {
    const [{ view, messages, look, volume, choices, programme }, { playhead }] = [this, player];
    const controls = new Controls(view, player, look);
    const figures = new Figures(view);
    const display = new Display({ view, messages, player, decoders, scene, look, controls, volume, choices, figures, programme });
    programme.offer(choices, player, controls);
    const status = new Status(view, messages, player, scene);
    let { paused } = playhead;

    // Nobody looks at a hidden tab, so it should neither take a site's link nor add to the trace.
    const tick = () => {
      const nowMs = performance.now();
      playhead.see(!display.isUnseen, nowMs);
      player.tick(nowMs);
      display.follow(nowMs);
      if (view.signal.aborted && player.hasLeft) clearInterval(ticks);
    };

    const show = () => {
      const nowMs = performance.now();
      // A reload keeps the history entry as it was before the page's last events.
      if (playhead.paused !== paused) save();
      paused = playhead.paused;
      status.show(this.title, nowMs);
      controls.show(nowMs);
      choices.show();
      programme.show(player, controls);
      figures.show(player, look, scene.drawnLevels);
      if (display.description) view.fill({ medium: display.description });
    };

    // A tab that has stopped must not undo the place or the pass of the one that plays.
    const save = () => {
      const progress = { ...player.progress, gaze: look.gaze, loudness: volume.loudness, language: programme.language };
      if (player.title) note(player.failure ? { unsaved: progress.unsaved, paused: false } : progress);
      else if (!player.failure) note({ pass: progress.pass });
    };

    // This is also the last event of a page that is closed, reloaded or left.
    view.listen(document, 'visibilitychange', () => {
      // A page that is reloading must not bid as a hidden one, or its site would keep no place for it.
      setTimeout(tick);
      playhead.see(!display.isUnseen, performance.now());
      display.follow(performance.now());
      save();
    });
    view.listen(window, 'pagehide', () => {
      player.prepareToEnd();
      save();
    });
    // It captures, to come before a page's own listener, which may reload.
    view.listen(window, 'popstate', save, { capture: true });
    view.every(REMEMBER_MS, save);
    const ticks = setInterval(tick, TICK_MS);
    this.#running = { player, controls, display, show, save };
    tick();
    this.#show();
  }
}
