import { WebView } from '../core.js';
import { Film } from './film.js';
import { Sound } from './sound.js';
import { VideoSurface } from './surface.js';

/** @import { MediaBuffer } from '../buffer.js' */
/** @import { Look } from '../look.js' */
/** @import { Playhead } from '../playhead.js' */
/** @import { VideoFormat } from './format.js' */
/** @import { Speaker } from './speaker.js' */

/** The picture and the sound of one camera. It is silent until it takes over. */
export class Playback {
  #counted = { atMs: 0, frames: 0, perS: 0 };
  #format;
  #view = new WebView();

  /** @param {VideoFormat} format @param {VideoDecoderConfig} config @param {MediaBuffer} buffer @param {Speaker | undefined} speaker if it has sound */
  constructor(format, config, buffer, speaker) {
    this.#format = format;
    this.film = new Film(format, config, buffer);
    this.surface = new VideoSurface(format, this.film);
    this.sound = speaker && new Sound(format, buffer, speaker);
  }

  /** @param {Playhead} playhead it has just been advanced @param {Look} look @param {number} nowMs */
  follow(playhead, { gaze, lens }, nowMs) {
    this.film.follow(playhead, this.#view.coming(gaze, lens, nowMs));
    this.sound?.follow(playhead.segment);
    const [{ atMs, frames: before }, { frames }] = [this.#counted, this.surface];
    if (nowMs - atMs >= 1000) this.#counted = { atMs: nowMs, frames, perS: (1000 * (frames - before)) / (nowMs - atMs) };
  }

  /** Whether its picture would be no step back, and its sound leave no gap. @param {Playback} old */
  canReplace(old) {
    const [mine, theirs] = [this.film.picture, old.film.picture];
    if (!mine) return false;
    const isUpToIt = !theirs || (mine.base.number + 1) / this.#format.frameRate > theirs.base.number / old.#format.frameRate;
    return isUpToIt && (!old.sound?.isSounding || !this.sound || this.sound.isSounding || this.sound.hasFailed);
  }

  /** @param {Playback | undefined} old */
  takeOver(old) {
    this.sound?.fadeIn(old?.sound);
    old?.close();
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
