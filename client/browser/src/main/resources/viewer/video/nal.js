// The fields of H.264's NAL units. A 3 after two zeros is no data: it keeps the bytes from looking like a start code.

/** @import { Bytes } from '../bytes.js' */

export const START_CODE = Uint8Array.of(0, 0, 0, 1);

/** Reads after the header byte, and throws a RangeError past the end. */
export class NalReader {
  #unit;
  #next = 1;
  #bitsLeft = 0;

  /** @param {Bytes} unit with no start code */
  constructor(unit) {
    this.#unit = unit;
  }

  /** @param {number} count */
  bits(count) {
    const unit = this.#unit;
    let value = 0;
    for (let i = 0; i < count; i++) {
      if (this.#bitsLeft === 0) {
        this.#next += unit[this.#next] === 3 && unit[this.#next - 1] === 0 && unit[this.#next - 2] === 0 ? 2 : 1;
        if (this.#next > unit.length) throw new RangeError("a tile's header is cut short");
        this.#bitsLeft = 8;
      }
      value = 2 * value + ((unit[this.#next - 1] >> --this.#bitsLeft) & 1);
    }
    return value;
  }

  /** An Exp-Golomb number. A signed one is read, and written, as the unsigned one of its bits. */
  number() {
    let zeros = 0;
    while (this.bits(1) === 0) zeros++;
    return 2 ** zeros - 1 + this.bits(zeros);
  }

  /** All from the next whole byte on, as it is stored. */
  rest() {
    return this.#unit.subarray(this.#next);
  }
}

/** Writes one unit in Annex B form. */
export class NalWriter {
  #bytes;
  #current = 0;
  #bitsUsed = 0;

  /** @param {number} header */
  constructor(header) {
    this.#bytes = [...START_CODE, header];
  }

  /** @param {number} count @param {number} value */
  bits(count, value) {
    for (let bit = count - 1; bit >= 0; bit--) {
      this.#current = (this.#current << 1) | ((value >> bit) & 1);
      if (++this.#bitsUsed < 8) continue;
      if (this.#current <= 3 && this.#bytes.at(-1) === 0 && this.#bytes.at(-2) === 0) this.#bytes.push(3);
      this.#bytes.push(this.#current);
      this.#current = 0;
      this.#bitsUsed = 0;
    }
    return this;
  }

  /** Exp-Golomb numbers. @param {number[]} values */
  numbers(...values) {
    for (const value of values) {
      const length = 32 - Math.clz32(value + 1);
      this.bits(length - 1, 0).bits(length, value + 1);
    }
    return this;
  }

  /** @param {number} fill the bit that fills the last byte */
  finish(fill) {
    while (this.#bitsUsed > 0) this.bits(1, fill);
    return Uint8Array.from(this.#bytes);
  }
}
