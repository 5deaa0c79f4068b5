import { ViewerError } from './error.js';
import { PlainSurface } from './plain/surface.js';
import { Stadium } from './stadium.js';
import { Playback } from './video/playback.js';
import { Speaker } from './video/speaker.js';
import { Headset } from './xr/headset.js';

/** @import { Look } from './look.js' */
/** @import { PlainStream } from './plain/stream.js' */
/** @import { Player, Reel } from './player.js' */
/** @import { Scene } from './scene.js' */
/** @import { Choices } from './ui/choices.js' */
/** @import { Controls } from './ui/controls.js' */
/** @import { Figures } from './ui/figures.js' */
/** @import { Messages } from './ui/messages.js' */
/** @import { Programme } from './ui/programme.js' */
/** @import { View } from './ui/view.js' */
/** @import { VolumeControl } from './ui/volume.js' */
/** @import { Decoders } from './video/decoders.js' */
/** @typedef {{view: View, messages: Messages, player: Player, decoders: Decoders, scene: Scene, look: Look, controls: Controls, volume: VolumeControl, choices: Choices, figures: Figures, programme: Programme}} Parts */

/** Shows what the player holds, on the screen or in a headset: a real show's video, or else the drawn stadium. */
export class Display {
  /** What is on screen. @type {{reel: Reel, playback?: Playback} | undefined} */
  #shown;

  /** Another camera, which is decoded beside that until it can take over. @type {{reel: Reel, playback?: Playback} | undefined} */
  #next;

  /** @type {Speaker | undefined} */
  #speaker;

  /** @type {Stadium | undefined} */
  #stadium;
  #showsPlain = false;
  #parts;
  #headset;

  /** @param {Parts} parts */
  constructor(parts) {
    const { view, player, scene, look, figures } = parts;
    this.#parts = parts;
    this.#headset = new Headset(parts, () => this.#beforeDraw());
    view.signal.addEventListener('abort', () => {
      this.#closeDecoders();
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

  get description() {
    return this.#showsPlain ? 'The plain rendition, since this browser cannot decode tiles.' : this.#playback?.description;
  }

  get #playback() {
    return this.#shown?.playback;
  }

  /** The one that is on screen. */
  get camera() {
    const { plain, shown } = this.#parts.player;
    return plain?.shown ?? (this.#shown?.reel ?? shown).camera;
  }

  get isUnseen() {
    return this.#headset.isUnseen || this.#parts.scene.isLost;
  }

  /** Decoders and sound must keep up even when frames are drawn seldom. @param {number} nowMs to which the playhead has been advanced */
  follow(nowMs) {
    const { view, player, look } = this.#parts;
    const { playhead, fetched } = player;
    if (view.signal.aborted) return;
    if (player.failure) {
      for (const it of [this.#shown, this.#next]) it?.playback?.sound?.stop();
      this.#headset.leave(); // The reason is on the page.
      return;
    }
    if (player.plain) return this.#showPlain(player.plain);
    if (this.#next?.reel !== fetched) {
      this.#next?.playback?.close();
      const isKnown = fetched.video || fetched.buffer.base(playhead.segment);
      this.#next = isKnown && fetched !== this.#shown?.reel ? { reel: fetched, playback: this.#open(fetched) } : undefined;
    }
    this.#speaker?.follow(playhead, look, nowMs);
    for (const it of [this.#shown, this.#next]) {
      it?.playback?.follow(playhead, look, nowMs);
      player.stop(it?.playback?.film.failure);
    }
    if (this.#next?.reel === player.shown) this.#switchIfReady(this.#next);
    if (this.#playback) player.limitTiles(this.#playback.film.mostTiles);
    else if (this.#stadium) this.#stadium.levels = this.#shown?.reel.buffer.levels(playhead.segment) ?? this.#stadium.levels;
  }

  /** Each camera has a surface of its own, so no picture can hold tiles of two. @param {{reel: Reel, playback?: Playback}} next */
  #switchIfReady(next) {
    const [old, { playback }, { scene, player }] = [this.#playback, next, this.#parts];
    if (player.failure || (playback && old && !playback.canReplace(old))) return;
    if (playback) {
      playback.takeOver(old);
      scene.show(playback.surface);
    } else if (old || !this.#stadium) {
      old?.close();
      this.#stadium = new Stadium();
      scene.show(this.#stadium);
    }
    [this.#shown, this.#next] = [next, undefined];
  }

  /** @param {PlainStream} plain */
  #showPlain(plain) {
    if (this.#showsPlain) return;
    this.#showsPlain = true;
    this.#closeDecoders();
    this.#parts.scene.show(new PlainSurface(plain));
    this.#parts.volume.control(plain);
  }

  #closeDecoders() {
    for (const it of [this.#shown, this.#next]) it?.playback?.close();
    this.#speaker?.context.close();
    this.#shown = this.#next = this.#speaker = undefined;
  }

  #beforeDraw() {
    const [{ player, scene, look }, nowMs] = [this.#parts, performance.now()];
    player.observe(look.gaze, look.lens, scene.drawnLevels, nowMs);
    this.follow(nowMs);
  }

  /** @param {Reel} reel */
  #open({ video, buffer }) {
    const { player, decoders, volume } = this.#parts;
    try {
      if (video?.sound && !this.#speaker) {
        this.#speaker = new Speaker();
        volume.control(this.#speaker);
      }
      return video && new Playback(video, /** @type {VideoDecoderConfig} */ (decoders.config(video)), buffer, video.sound ? this.#speaker : undefined);
    } catch (error) {
      player.stop(new ViewerError('no-codec', String(error)));
      return undefined;
    }
  }
}
