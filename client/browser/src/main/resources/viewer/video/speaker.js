import { Ears } from './ears.js';
import { SOUND_CONFIG } from './format.js';

/** @import { Look } from '../look.js' */
/** @import { Playhead } from '../playhead.js' */

const { sampleRate } = SOUND_CONFIG;

/** A listener notices sound that leads the picture by about 45 ms. The device's two clocks take many minutes to drift so far. */
const MOST_DRIFT_S = 0.03;

/** Safari's own choice for Web Audio is a session that the ring switch mutes. A host's choice stands. */
function openContext() {
  const session = Reflect.get(navigator, 'audioSession');
  if (session?.type === 'auto') session.type = 'playback';
  return new AudioContext({ sampleRate, latencyHint: 'playback' });
}

/** The device's loudspeakers and their clock. All cameras' sounds go by it, so one takes over from another to the sample. */
export class Speaker {
  context = openContext();
  output = new GainNode(this.context);
  ears = new Ears(this.output);

  /** When the show's start would be on the context's clock. NaN while nothing is to be heard. */
  originS = Number.NaN;

  /** Whether a decoder's script has failed, and no sound has come since. */
  isMissing = false;
  #listener = () => {};

  constructor() {
    this.output.connect(this.context.destination);
  }

  /** A browser keeps a page silent until the viewer has touched it. */
  get isBlocked() {
    return this.context.state !== 'running';
  }

  /** @param {() => void} listener is called when the browser lets the sound begin or stops it, and when it goes missing or comes */
  onChange(listener) {
    this.#listener = listener;
    this.context.addEventListener('statechange', listener);
  }

  /** It works only after such a touch. */
  unblock() {
    if (this.context.state !== 'closed') this.context.resume();
  }

  /** @param {number} gain from 0 to 1 */
  set gain(gain) {
    this.output.gain.value = gain;
  }

  /** @param {boolean} missing */
  markMissing(missing) {
    this.isMissing = missing;
    this.#listener();
  }

  /** @param {Playhead} playhead it has just been advanced @param {Look} look @param {number} nowMs */
  follow({ positionMs, state }, { gaze, lens }, nowMs) {
    const { contextTime = 0, performanceTime = 0 } = this.context.getOutputTimestamp();
    const silent = state !== 'playing' || this.isBlocked || performanceTime === 0;
    const originS = silent ? Number.NaN : contextTime + (nowMs - performanceTime - positionMs) / 1000;
    if (!(Math.abs(originS - this.originS) <= MOST_DRIFT_S)) this.originS = Math.round(originS * sampleRate) / sampleRate; // Segments then join with no click.
    this.ears.turn(gaze, lens.rollDeg);
  }
}
