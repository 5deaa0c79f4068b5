/** Two players share a mark once in 16 million, and then take turns until one is closed. */
const MARKS = 2 ** 24;

/** A rival's count rises with each dial, and must not catch up before it has been told. */
const LEAD = 64;

/** Numbers the player's hellos, and tells its own from another player's. The high bits count, and the low ones are the sitting's mark. */
export class Counters {
  #mark = Math.floor(Math.random() * MARKS);
  #count = 0;
  #claimed = 0;

  next() {
    return ++this.#count * MARKS + this.#mark;
  }

  /** @param {number} counter */
  claimed(counter) {
    this.#claimed = Math.max(this.#claimed, counter);
  }

  /** Whether the player has claimed the seat with a later hello. @param {number} counter */
  isOutranked(counter) {
    return counter < this.#claimed;
  }

  /** Later hellos outrank this counter. @param {number} counter */
  pass(counter) {
    this.#count = Math.max(this.#count, Math.floor(Math.min(counter, 2 ** 52) / MARKS) + LEAD);
  }

  /** @param {number} counter */
  isOwn(counter) {
    return counter >= MARKS && counter % MARKS === this.#mark;
  }
}
