// What a page calls. lumen.d.ts has the comments.

import { check, checkFields, checkOptions, FLAG, NUMBER, SHARE, TEXT } from './options.js';
import { Sitting } from './sitting.js';

/** @import { EventName, Options, Player } from './lumen.js' */

/** @type {import('./lumen.js').mount} */
export function mount(element, options) {
  checkOptions(element, options);
  return new MountedPlayer(element, options);
}

/** What each event follows. @type {[EventName, (player: Player) => unknown][]} */
const FOLLOWED = [
  ['titlechange', it => it.title],
  ['statechange', it => it.state],
  ['error', it => it.error?.kind],
  ['timeupdate', it => it.positionMs],
  ['lookchange', it => `${it.gaze.yaw} ${it.gaze.pitch} ${it.zoom}`],
  ['volumechange', it => `${it.volume} ${it.muted}`],
  ['camerachange', it => it.camera],
  ['noteschange', it => JSON.stringify([it.cameras, it.songs, it.languages])],
  ['songchange', it => it.song?.fromMs ?? -1],
  ['captionchange', it => it.caption],
];

/** @implements {Player} */
class MountedPlayer extends EventTarget {
  /** @type {Map<string, unknown>} */
  #told = new Map(Object.entries({ titlechange: '', songchange: -1, captionchange: '' }));
  #element;
  #options;
  #sitting;

  /** @param {HTMLElement} element @param {Options} options */
  constructor(element, options) {
    super();
    this.#element = element;
    this.#options = options;
    this.#sitting = this.#begin(options);
  }

  get state() {
    return this.#sitting.view.state;
  }

  get error() {
    const { error } = this.#sitting.messages;
    return error && { kind: error.kind, message: error.message };
  }

  get title() {
    return this.#sitting.title;
  }

  get positionMs() {
    return this.#sitting.positionMs;
  }

  get durationMs() {
    const ms = this.#sitting.playhead?.durationMs ?? Infinity;
    return ms < Infinity ? ms : Number.NaN;
  }

  get gaze() {
    return { ...this.#sitting.look.gaze };
  }

  get zoom() {
    return this.#sitting.look.zoom;
  }

  get volume() {
    return this.#sitting.volume.loudness.volume;
  }

  set volume(volume) {
    check('The volume', volume, SHARE);
    this.#sitting.volume.set({ volume });
  }

  get muted() {
    return this.#sitting.volume.loudness.muted;
  }

  set muted(muted) {
    check("'muted'", muted, FLAG);
    this.#sitting.volume.set({ muted });
  }

  get cameras() {
    return this.#sitting.programme.cameraNames(this.#sitting.cameras);
  }

  get camera() {
    return this.#sitting.camera;
  }

  get songs() {
    return this.#sitting.notes.songs;
  }

  get song() {
    return this.songs[this.#sitting.notes.songAt(this.positionMs)];
  }

  get languages() {
    return this.#sitting.notes.languages;
  }

  get captions() {
    return this.#sitting.programme.language;
  }

  set captions(language) {
    check("'captions'", language, TEXT);
    this.#sitting.programme.language = language;
  }

  get caption() {
    return this.#sitting.programme.caption;
  }

  /** @param {number} camera */
  switchCamera(camera) {
    const { cameras } = this.#sitting;
    check('A camera', camera, [`a whole number from 0 to ${cameras - 1}`, it => Number.isInteger(it) && it >= 0 && it < cameras]);
    this.#sitting.switchCamera(camera);
  }

  play() {
    this.#sitting.pause(false);
  }

  pause() {
    this.#sitting.pause(true);
  }

  /** @param {number} positionMs */
  seek(positionMs) {
    check('A position', positionMs, NUMBER);
    this.#sitting.seek(Math.max(0, positionMs));
  }

  /** @type {Player['look']} */
  look(to) {
    checkFields('part of a look', to, { yaw: NUMBER, pitch: NUMBER, zoom: NUMBER });
    this.#sitting.look.aim(to);
  }

  restart() {
    if (this.#sitting.view.signal.aborted || !this.dispatchEvent(new Event('restart', { cancelable: true }))) return;
    const { gaze, volume, muted, camera, captions } = this;
    this.destroy();
    this.#sitting = this.#begin({ ...this.#options, startMs: undefined, paused: false, gaze, volume, muted, camera, captions });
  }

  destroy() {
    this.#sitting.end();
  }

  /** @param {Options} options */
  #begin(options) {
    // A listener may call anything, so it is never called from within the player.
    return new Sitting(this.#element, options, { changed: () => queueMicrotask(() => this.#tell()), restart: () => this.restart() });
  }

  #tell() {
    for (const [name, read] of FOLLOWED) {
      const value = read(this);
      if (this.#sitting.view.signal.aborted || value === this.#told.get(name)) continue;
      this.#told.set(name, value);
      if (value !== undefined) this.dispatchEvent(new Event(name));
    }
  }
}
