import { byId } from '../dom.js';

/** @import { Sound } from './sound.js' */
/** @typedef {{volume: number, muted: boolean}} Loudness */

/** The mute button and the volume. The viewer's first touch or key, wherever it is, lets the sound begin. */
export class VolumeControl {
  #bar = /** @type {HTMLInputElement} */ (byId('volume'));
  #muted;
  #sound;

  /** @param {Sound} sound @param {Loudness} loudness */
  constructor(sound, { volume, muted }) {
    this.#sound = sound;
    this.#muted = muted;
    this.#bar.valueAsNumber = volume;
    byId('mute').hidden = this.#bar.hidden = false;
    byId('mute').addEventListener('click', () => this.#toggle());
    this.#bar.addEventListener('input', () => {
      this.#muted = false;
      this.show();
    });
    addEventListener('keydown', ({ key, repeat, ctrlKey, metaKey }) => /^m$/i.test(key) && !repeat && !ctrlKey && !metaKey && this.#toggle());
    // A drag ends in no click. A button's click must still find the sound as its label says.
    addEventListener('pointerup', ({ target }) => target === byId('scene') && sound.unblock());
    for (const type of ['click', 'keydown']) addEventListener(type, () => sound.unblock());
    sound.onChange(() => this.show());
    this.show();
  }

  /** @returns {Loudness} */
  get loudness() {
    return { volume: this.#bar.valueAsNumber, muted: this.#muted };
  }

  get #isSilent() {
    return this.#muted || this.#sound.isBlocked || this.#sound.isMissing || this.#bar.valueAsNumber === 0;
  }

  show() {
    const volume = this.#muted ? 0 : this.#bar.valueAsNumber;
    this.#sound.gain = volume ** 2; // The ear hears ratios, so the bar's lower half needs finer steps.
    byId('mute').setAttribute('aria-label', this.#isSilent ? 'Unmute' : 'Mute');
    byId('allow-sound').hidden = !this.#sound.isBlocked || volume === 0;
    byId('sound-trouble').hidden = !this.#sound.isMissing;
  }

  #toggle() {
    this.#muted = !this.#isSilent;
    this.#bar.valueAsNumber ||= 1;
    this.show();
  }
}
