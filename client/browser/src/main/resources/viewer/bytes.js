// Big-endian fields, as docs/reference/protocol.md lays them out.

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** Reads fields in order, and throws a RangeError past the end. */
export class Reader {
  #bytes;
  #at = 0;

  /** @param {Bytes} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  /** @param {number} count */
  take(count) {
    if (this.#at + count > this.#bytes.length) throw new RangeError('a message ends too soon');
    this.#at += count;
    return this.#bytes.subarray(this.#at - count, this.#at);
  }

  /** Exact below 2^53. @param {number} size in bytes */
  unsigned(size) {
    return this.take(size).reduce((value, byte) => value * 256 + byte, 0);
  }

  /** @template T @param {number} count @param {() => T} read */
  list(count, read) {
    return Array.from({ length: count }, read);
  }
}

/** Java's bytes have a sign. The result is a view of the same memory. @param {Bytes} bytes */
export const signed = ({ buffer, byteOffset, length }) => new Int8Array(buffer, byteOffset, length);

/** @param {Int8Array<ArrayBuffer>} bytes */
export const unsigned = ({ buffer, byteOffset, length }) => new Uint8Array(buffer, byteOffset, length);

/** @param {Bytes} bytes */
export const utf8 = bytes => new TextDecoder().decode(bytes);

/** @param {Bytes} bytes */
export const toBase64Url = bytes =>
  btoa(String.fromCharCode(...bytes)).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');

/** @param {string} text */
export const fromBase64Url = text =>
  Uint8Array.from(atob(text.replaceAll('-', '+').replaceAll('_', '/')), letter => letter.charCodeAt(0));
