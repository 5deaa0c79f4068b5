import { isShortcut } from './view.js';

/** @import { View } from './view.js' */
/** @typedef {{volume: number, muted: boolean}} Loudness */
/** @typedef {{gain: number, readonly isBlocked: boolean, readonly isMissing: boolean, unblock: () => void, onChange: (listener: () => void) => void}} Audible */

/** The mute button and the volume. The viewer's first touch or key, wherever it is, lets the sound begin. */
export class VolumeControl {
  /** @type {Loudness} */
  loudness = { volume: 1, muted: false };

  /** A show may have none. @type {Audible | undefined} */
  #sound;
  #view;
  #bar;

  /** @param {View} view */
  constructor(view) {
    const bar = /** @type {HTMLInputElement} */ (view.byId('volume'));
    this.#view = view;
    this.#bar = bar;
    view.listen(view.byId('mute'), 'click', () => this.toggle());
    view.listen(bar, 'input', () => this.set({ volume: bar.valueAsNumber, muted: false }));
    view.listen(view.root, 'keydown', event => isShortcut(event, 'm') && this.hasSound && this.toggle());
    // A drag ends in no click. A button's click must still find the sound as its label says.
    view.listen(view.byId('scene'), 'pointerup', () => this.unblock());
    for (const type of /** @type {const} */ (['click', 'keydown'])) view.listen(window, type, () => this.unblock());
  }

  get hasSound() {
    return this.#sound !== undefined;
  }

  /** What `toggle` would do. */
  get action() {
    const { volume, muted } = this.loudness;
    return muted || volume === 0 || this.#sound?.isBlocked || this.#sound?.isMissing ? 'unmute' : 'mute';
  }

  /** @param {Audible} sound */
  control(sound) {
    this.#sound = sound;
    this.#view.byId('mute').hidden = this.#bar.hidden = false;
    sound.onChange(() => this.set({}));
    this.set({});
  }

  unblock() {
    this.#sound?.unblock();
  }

  toggle() {
    this.set({ muted: this.action === 'mute', volume: this.loudness.volume || 1 });
  }

  /** @param {Partial<Loudness>} loudness */
  set({ volume = this.loudness.volume, muted = this.loudness.muted }) {
    const [view, sound, heard] = [this.#view, this.#sound, muted ? 0 : volume];
    this.loudness = { volume, muted };
    this.#bar.valueAsNumber = volume;
    if (!sound) return;
    sound.gain = heard ** 2; // The ear hears ratios, so the bar's lower half needs finer steps.
    view.label('mute', this.action);
    view.byId('allow-sound').hidden = !sound.isBlocked || heard === 0;
    view.byId('sound-trouble').hidden = !sound.isMissing;
  }
}
