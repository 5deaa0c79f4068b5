// Opens WebSockets so that the browser does not hold them back.
//
// Chromium delays each new socket by 1 to 5 s once sixteen have failed for each that opened, and by half as much for each
// failure fewer. It also connects only one socket to an address at a time. A plain request is under neither rule. So where a socket
// could be held back, or could add to that count, the page first sends the site a plain request. See journal/browser-viewer.md.

/** So many failures cost the next socket at most 20 ms. */
const FREE_FAILURES = 8;

/** A site of release 0.4.0 or earlier cannot be told from a proxy that answers for a dead one. Chromium forgets a failure within four minutes. */
const BLIND_EVERY_MS = 60_000;

export class Dialer {
  /** Sockets since the last that opened. */
  #unopened = 0;
  #blindAtMs = -Infinity;

  /** The latest socket to each host and port. @type {Map<string, WebSocket>} */
  #latest = new Map();

  /** Rejects if the site does not answer, or at the signal. @param {URL} url @param {AbortSignal} signal */
  async open(url, signal) {
    const connecting = () => [this.#latest.get(url.host)].find(socket => socket?.readyState === WebSocket.CONNECTING);
    if (this.#unopened >= FREE_FAILURES || connecting()) {
      await this.#probe(url.origin.replace('ws', 'http') + url.pathname, signal);
      connecting()?.close(); // The site answers, so that one is stuck.
    }
    signal.throwIfAborted();
    const socket = new WebSocket(url);
    socket.binaryType = 'arraybuffer';
    this.#unopened++;
    this.#latest.set(url.host, socket);
    socket.addEventListener('open', () => {
      this.#unopened = 0;
    });
    signal.addEventListener('abort', () => socket.close());
    return socket;
  }

  /** Rejects unless a socket is worth a try. A site lets the page read its answer, and a proxy's own is unreadable, or an error of the server. @param {string} address @param {AbortSignal} signal */
  async #probe(address, signal) {
    const ask = (/** @type {RequestMode} */ mode) => fetch(address, { mode, cache: 'no-store', credentials: 'omit', signal });
    if (this.#unopened < FREE_FAILURES) {
      await ask('no-cors');
    } else if (performance.now() - this.#blindAtMs >= BLIND_EVERY_MS) {
      await ask('no-cors');
      this.#blindAtMs = performance.now();
    } else if ((await ask('cors')).status >= 500) {
      throw new Error('A proxy has answered for the site.');
    }
  }
}
