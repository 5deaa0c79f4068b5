import { WebView } from '../core.js';
import { Film } from './film.js';
import { Sound } from './sound.js';
import { VideoSurface } from './surface.js';

/** @import { MediaBuffer } from '../buffer.js' */
/** @import { Look } from '../look.js' */
/** @import { Playhead } from '../playhead.js' */
/** @import { VideoFormat } from './format.js' */

/** The picture and the sound of a real show. */
export class Playback {
  #counted = { atMs: 0, frames: 0, perS: 0 };
  #format;

  /** @param {VideoFormat} format @param {VideoDecoderConfig} config @param {MediaBuffer} buffer */
  constructor(format, config, buffer) {
    this.#format = format;
    this.film = new Film(format, config, buffer);
    this.surface = new VideoSurface(format, this.film);
    this.sound = format.sound ? new Sound(format, buffer) : undefined;
  }

  /** @param {Playhead} playhead it has just been advanced @param {Look} look @param {number} nowMs */
  follow(playhead, { gaze, lens }, nowMs) {
    this.film.follow(playhead, WebView.nearby(gaze, lens));
    this.sound?.follow(playhead, nowMs);
    this.sound?.ears.turn(gaze, lens.rollDeg);
    const [{ atMs, frames: before }, { frames }] = [this.#counted, this.surface];
    if (nowMs - atMs >= 1000) this.#counted = { atMs: nowMs, frames, perS: (1000 * (frames - before)) / (nowMs - atMs) };
  }

  close() {
    this.film.close();
    this.sound?.close();
  }

  get description() {
    const { widths, frameRate } = this.#format;
    const width = Math.max(...widths);
    return `Video of ${width} x ${width / 2}, drawn at ${Math.min(frameRate, Math.round(this.#counted.perS))} of ${frameRate} frames a second.`;
  }
}
