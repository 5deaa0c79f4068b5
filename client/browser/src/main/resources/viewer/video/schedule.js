// Chooses the frame that each decoder gets next. It is the twin of DecodeSchedule.java, which gives the reasons.

import { BASE } from './format.js';

/** @import { Bytes } from '../bytes.js' */
/** @typedef {{segment: number, part: number, level: number, side: number, bytes: Bytes}} News one second of a tile or of the base layer, whose side is 0 */
/** @typedef {News & {fed: number, slot?: Slot}} Clip */
/** @typedef {{decoder: number, index: number, lastTurn: number, clip?: Clip}} Slot */
/** @typedef {{clip: Clip, frame: number, slot: number}} Turn */

const [URGENT_S, AHEAD_S] = [0.06, 0.15];

export class Schedule {
  /** Of the playhead's segment and the next. @type {Map<string, Clip>} */
  #clips = new Map();

  /** The worthiest first. @type {Clip[]} */
  #wanted = [];

  /** By decoder. @type {Slot[][]} */
  #slots;
  #sides;
  #frameRate;
  #due = 0;
  #turns = 0;

  /** @param {number[]} sides of each decoder's pictures @param {number} slots of a decoder of tiles @param {number} frameRate */
  constructor(sides, slots, frameRate) {
    this.#sides = sides;
    this.#frameRate = frameRate;
    this.#slots = sides.map((side, decoder) => Array.from({ length: side === 0 ? 1 : slots }, (_, index) => ({ decoder, index, lastTurn: 0 })));
  }

  /** @param {number} due the playhead's frame @param {News[]} news @param {Float32Array} shares of the view, by tile @param {number} mostTiles */
  follow(due, news, shares, mostTiles) {
    const playing = Math.floor(due / this.#frameRate);
    for (const [name, clip] of this.#clips) {
      const gone = clip.segment < playing || clip.segment > playing + 1 || news.some(it => it.segment === clip.segment && it.part === clip.part);
      if (gone || due < this.#due) rewind(clip);
      if (gone) this.#clips.delete(name);
    }
    this.#due = due;
    for (const clip of news) this.#clips.set(`${clip.segment} ${clip.part}`, { ...clip, fed: 0 });
    const rate = this.#frameRate;
    const worth = (/** @type {Clip} */ { part, segment, fed }) => (part === BASE ? 2 : shares[part] * Math.min(1, ((segment + 1) * rate - due) / (rate - fed)));
    const byWorth = (/** @type {Clip} */ a, /** @type {Clip} */ b) => worth(b) - worth(a);
    const inView = [...this.#clips.values()].filter(clip => worth(clip) > 0).sort(byWorth);
    this.#wanted = [playing, playing + 1].flatMap(segment => inView.filter(clip => clip.segment === segment).slice(0, 1 + mostTiles)).sort(byWorth);
  }

  /** It has lost what it had, so its clips begin again. @param {number} decoder */
  restart(decoder) {
    for (const clip of this.#clips.values()) {
      if (clip.slot ? clip.slot.decoder === decoder : clip.side === this.#sides[decoder]) rewind(clip);
    }
  }

  /** Gives up one that cannot be decoded. @param {Clip} clip */
  skip(clip) {
    leaveSlot(clip);
    clip.fed = this.#frameRate;
  }

  /** @param {number} decoder @returns {Turn | undefined} */
  next(decoder) {
    const pooled = decoder > 0 && this.#slots[decoder].length === 1;
    const clip = this.#firstWithin(URGENT_S, decoder) ?? this.#firstWithin(pooled ? 1 : AHEAD_S, decoder);
    if (!clip?.slot) return undefined;
    const turn = { clip, frame: clip.fed, slot: clip.slot.index };
    clip.slot.lastTurn = ++this.#turns;
    if (++clip.fed === this.#frameRate) leaveSlot(clip);
    return turn;
  }

  /** @param {number} aheadS @param {number} decoder */
  #firstWithin(aheadS, decoder) {
    const rate = this.#frameRate;
    const last = this.#due + Math.ceil(aheadS * rate);
    for (const clip of this.#wanted) {
      if (clip.fed === rate || clip.segment * rate + clip.fed > last || clip.side !== this.#sides[decoder]) continue;
      if (!clip.slot && !this.#seat(clip, decoder) && !this.#sides.some((side, other) => side === clip.side && this.#freeSlot(other))) {
        return this.#slots[decoder].flatMap(slot => slot.clip ?? []).sort((a, b) => b.fed - a.fed)[0];
      }
      if (clip.slot?.decoder === decoder) return clip;
    }
    return undefined;
  }

  /** @param {Clip} clip @param {number} decoder */
  #seat(clip, decoder) {
    const slot = this.#freeSlot(decoder);
    if (slot?.clip) rewind(slot.clip);
    if (slot) [slot.clip, clip.slot] = [clip, slot];
    return slot;
  }

  /** @param {number} decoder @returns {Slot | undefined} */
  #freeSlot(decoder) {
    const free = this.#slots[decoder].filter(({ clip }) => !clip || !this.#wanted.includes(clip));
    return free.sort((a, b) => Number(Boolean(a.clip)) - Number(Boolean(b.clip)) || a.lastTurn - b.lastTurn)[0];
  }
}

/** @param {Clip} clip */
function leaveSlot(clip) {
  if (clip.slot) clip.slot.clip = undefined;
  clip.slot = undefined;
}

/** @param {Clip} clip */
function rewind(clip) {
  leaveSlot(clip);
  clip.fed = 0;
}
