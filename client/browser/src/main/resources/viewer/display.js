import { ViewerError } from './error.js';
import { Stadium } from './stadium.js';
import { Playback } from './video/playback.js';
import { Headset } from './xr/headset.js';

/** @import { Look } from './look.js' */
/** @import { Player } from './player.js' */
/** @import { Scene } from './scene.js' */
/** @import { Choices } from './ui/choices.js' */
/** @import { Controls } from './ui/controls.js' */
/** @import { Figures } from './ui/figures.js' */
/** @import { Messages } from './ui/messages.js' */
/** @import { View } from './ui/view.js' */
/** @import { VolumeControl } from './ui/volume.js' */
/** @import { Decoders } from './video/decoders.js' */
/** @import { VideoFormat } from './video/format.js' */
/** @typedef {{view: View, messages: Messages, player: Player, decoders: Decoders, scene: Scene, look: Look, controls: Controls, volume: VolumeControl, choices: Choices, figures: Figures}} Parts */

/** Shows what the player holds, on the screen or in a headset: a real show's video, or else the drawn stadium. */
export class Display {
  /** @type {Playback | undefined} */
  playback;

  /** @type {Stadium | undefined} */
  #stadium;
  #parts;
  #headset;

  /** @param {Parts} parts */
  constructor(parts) {
    const { view, player, scene, look, figures } = parts;
    this.#parts = parts;
    this.#headset = new Headset(parts, () => this.#beforeDraw());
    view.signal.addEventListener('abort', () => {
      this.playback?.close();
      this.#headset.leave();
    });
    const draw = () => {
      if (view.signal.aborted) return;
      requestAnimationFrame(draw);
      if (this.#headset.isOn || player.failure) return;
      this.#beforeDraw();
      scene.draw(look.rays, figures.areOpen);
    };
    draw();
  }

  get isUnseen() {
    return this.#headset.isUnseen || this.#parts.scene.isLost;
  }

  /** Decoders and sound must keep up even when frames are drawn seldom. @param {number} nowMs to which the playhead has been advanced */
  follow(nowMs) {
    const { view, player, scene, look } = this.#parts;
    const { playhead, buffer, video } = player;
    if (view.signal.aborted) return;
    if (player.failure) {
      this.playback?.sound?.stop();
      this.#headset.leave(); // The reason is on the page.
    } else if (video) {
      if (!this.playback) this.#open(video);
      this.playback?.follow(playhead, look, nowMs);
      if (this.playback) player.limitTiles(this.playback.film.mostTiles);
      player.stop(this.playback?.film.failure);
    } else if (player.title) {
      if (!this.#stadium) {
        this.#stadium = new Stadium();
        scene.show(this.#stadium);
      }
      this.#stadium.levels = buffer.levels(playhead.segment) ?? this.#stadium.levels;
    }
  }

  #beforeDraw() {
    const [{ player, scene, look }, nowMs] = [this.#parts, performance.now()];
    player.observe(look.gaze, look.lens, scene.drawnLevels, nowMs);
    this.follow(nowMs);
  }

  /** @param {VideoFormat} format */
  #open(format) {
    const { player, decoders, scene, volume } = this.#parts;
    try {
      this.playback = new Playback(format, /** @type {VideoDecoderConfig} */ (decoders.config(format)), player.buffer);
      scene.show(this.playback.surface);
      if (this.playback.sound) volume.control(this.playback.sound);
    } catch (error) {
      player.stop(new ViewerError('no-codec', String(error)));
    }
  }
}
