import { Dialer } from './dialer.js';
import { isSafeAddress } from './invitation.js';

/** @import { Bytes } from './bytes.js' */

/** @typedef {{heard: (socket: number, bytes: Int8Array<ArrayBuffer>) => void, ended: (socket: number) => void}} SocketListener */

/** A browser's rules count all sockets of a page together. */
const dialer = new Dialer();

/** The player's WebSockets, by their numbers. The listener is never called from within a call. */
export class Sockets {
  /** @type {Map<number, {closer: AbortController, socket?: WebSocket}>} */
  #open = new Map();
  #listener;

  /** @param {SocketListener} listener */
  constructor(listener) {
    this.#listener = listener;
  }

  /** @param {number} number @param {string} address @param {string} ticket @param {string} target the path and the rest of the query */
  async dial(number, address, ticket, target) {
    /** @type {{closer: AbortController, socket?: WebSocket}} */
    const line = { closer: new AbortController() };
    const { signal } = line.closer;
    const ended = () => signal.aborted || this.#listener.ended(number);
    this.#open.set(number, line);
    try {
      // Neighbors' addresses come from a site, which must not talk the page out of TLS.
      if (!isSafeAddress(address)) throw new Error(`${address} would carry the ticket in the clear`);
      const url = new URL(target, address);
      url.searchParams.set('ticket', ticket);
      line.socket = await dialer.open(url, signal);
      line.socket.addEventListener('message', ({ data }) => this.#listener.heard(number, new Int8Array(data)), { signal });
      line.socket.addEventListener('close', ended);
    } catch {
      queueMicrotask(ended);
    }
  }

  /** @param {number} number @param {Bytes} message */
  send(number, message) {
    const socket = this.#open.get(number)?.socket;
    if (socket?.readyState === WebSocket.OPEN) socket.send(message);
  }

  /** @param {number} number */
  close(number) {
    this.#open.get(number)?.closer.abort();
    this.#open.delete(number);
  }
}
