// Lets H.264 tiles of one size take turns in one stream. It is the twin of H264Turns.java, which names the fields.

import { concat } from '../bytes.js';
import { NalReader, NalWriter, START_CODE } from './nal.js';

/** @import { Bytes } from '../bytes.js' */

export const SLOTS = 16;

const FRAME_NUM_BITS = 16;
const [SLICE, IDR_SLICE, SPS, PPS, REFERENCE] = [1, 5, 7, 8, 0x60];
const [HIGH_PROFILE, LEVEL, STEREO_LEVEL] = [100, 42, 51];

export class Turns {
  /** By slot: the number of its last picture, and the length of frame_num in its tile. @type {Map<number, {picture: number, frameNumBits: number}>} */
  #last = new Map();
  #pictures = 0;
  #pps = '';
  #macroblocks;
  #eyes;

  /** @param {number} side @param {number} eyes */
  constructor(side, eyes) {
    this.#eyes = eyes;
    this.#macroblocks = side / 16;
  }

  /** Whether a slot has been idle for so long that this stream must give way to a new one. */
  get isSpent() {
    return [...this.#last.values()].some(({ picture }) => this.#pictures - picture >= 2 ** FRAME_NUM_BITS - 1);
  }

  /** The stream's next access unit. Throws, and leaves the stream whole, if the tile is malformed. @param {Bytes} frame @param {number} slot */
  join(frame, slot) {
    let unit = afterStartCode(frame);
    const first = type(unit) === SPS;
    const frameNumBits = first ? this.#readSps(new NalReader(unit)) : (this.#last.get(slot)?.frameNumBits ?? 0);
    const setup = [];
    if (first) {
      unit = afterStartCode(unit);
      const pps = this.#takePps(unit);
      if (this.#pictures === 0) setup.push(this.#sps(), START_CODE, pps);
      unit = afterStartCode(unit);
    }
    insist(type(unit) === (first ? IDR_SLICE : SLICE) && frameNumBits > 0);
    const from = new NalReader(unit);
    const header = this.#sliceHeader(from, first, frameNumBits, this.#last.get(slot)?.picture);
    this.#last.set(slot, { picture: this.#pictures++, frameNumBits });
    return concat(...setup, header, from.rest());
  }

  /** @param {NalReader} from @param {boolean} first @param {number} frameNumBits @param {number | undefined} lastPicture */
  #sliceHeader(from, first, frameNumBits, lastPicture) {
    const pictures = this.#pictures;
    const to = new NalWriter(REFERENCE | (pictures === 0 ? IDR_SLICE : SLICE)).numbers(from.number(), from.number(), from.number());
    from.bits(frameNumBits);
    to.bits(FRAME_NUM_BITS, pictures);
    const back = pictures - (lastPicture ?? 0) - 1;
    if (first) {
      from.number();
      from.bits(2);
    } else {
      insist((from.bits(1) === 0 || from.number() === 0) && from.bits(2) === 0);
      to.bits(1, 1).numbers(0).bits(1, 1).numbers(0, back, 3);
    }
    if (pictures === 0) to.numbers(0).bits(2, 0);
    else if (lastPicture === undefined) to.bits(1, 0);
    else to.bits(1, 1).numbers(1, back, 0);
    if (!first) to.numbers(from.number());
    const [qp, deblocking] = [from.number(), from.number()];
    to.numbers(qp, deblocking);
    if (deblocking !== 1) to.numbers(from.number(), from.number());
    return to.finish(1);
  }

  #sps() {
    const to = new NalWriter(REFERENCE | SPS).bits(8, HIGH_PROFILE).bits(8, 0).bits(8, this.#eyes === 1 ? LEVEL : STEREO_LEVEL);
    to.numbers(0, 1, 0, 0).bits(2, 0);
    to.numbers(FRAME_NUM_BITS - 4, 2, SLOTS).bits(1, 0);
    to.numbers(this.#macroblocks - 1, this.#eyes * this.#macroblocks - 1).bits(4, 0b1101);
    to.bits(3, 0b001).bits(5, 0b10101).bits(24, 0x010101);
    to.bits(5, 0).bits(2, 0b11).numbers(0, 0, 15, 15, 0, SLOTS);
    return to.bits(1, 1).finish(0);
  }

  /** Returns the length of frame_num. @param {NalReader} from */
  #readSps(from) {
    insist(from.bits(24) >> 16 === HIGH_PROFILE && areNext(from, 0, 1, 0, 0) && from.bits(2) === 0);
    const frameNumBits = from.number() + 4;
    insist(frameNumBits <= FRAME_NUM_BITS && from.number() === 2 && from.number() <= 1);
    from.bits(1);
    insist(areNext(from, this.#macroblocks - 1, this.#eyes * this.#macroblocks - 1) && from.bits(1) === 1);
    return frameNumBits;
  }

  /** @param {Bytes} unit */
  #takePps(unit) {
    const from = new NalReader(unit);
    insist(type(unit) === PPS && areNext(from, 0, 0) && from.bits(2) === 0b10 && areNext(from, 0, 0, 0) && from.bits(3) === 0);
    const padded = unit.subarray(0, -afterStartCode(unit).length - 1);
    const pps = padded.subarray(0, padded.findLastIndex(byte => byte !== 0) + 1);
    insist(this.#pictures === 0 || pps.join() === this.#pps);
    this.#pps = pps.join();
    return pps;
  }
}

/** The next unit and all that follows it. @param {Bytes} bytes */
function afterStartCode(bytes) {
  const at = bytes.findIndex((_, i) => bytes[i - 1] === 1 && bytes[i - 2] === 0 && bytes[i - 3] === 0);
  insist(at > 0);
  return bytes.subarray(at);
}

/** @param {Bytes} unit */
const type = unit => unit[0] & 0x1f;

/** @param {NalReader} from @param {number[]} numbers */
const areNext = (from, ...numbers) => numbers.every(number => from.number() === number);

/** @param {boolean} holds */
function insist(holds) {
  if (!holds) throw new RangeError('a tile is not H.264 with one reference picture, of its size');
}
