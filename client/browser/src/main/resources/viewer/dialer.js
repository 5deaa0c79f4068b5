// Opens WebSockets so that the browser does not hold them back.
//
// Chromium delays each new socket by 1 to 5 s once sixteen have failed for each that opened, and by half as much for each failure fewer.
// And a browser connects only one socket at a time: Chromium to an address and port, and Firefox to an address, whatever its name.
// A plain request is under neither rule, so it tells whether a site answers. See journal/browser-viewer.md.

/** So many failures cost the next socket at most 20 ms. */
const FREE_FAILURES = 8;

/** With this head start, a socket that is not held back opens before a plain request is answered. */
const HEAD_START_MS = 250;

export class Dialer {
  /** Sockets since the last that opened. */
  #unopened = 0;

  /** @type {WebSocket[]} */
  #latest = [];

  /** Rejects if the site does not answer, or at the signal. @param {URL} url @param {AbortSignal} signal */
  async open(url, signal) {
    if (this.#unopened >= FREE_FAILURES) await probe(url, signal);
    signal.throwIfAborted();
    const socket = new WebSocket(url);
    socket.binaryType = 'arraybuffer';
    this.#unopened++;
    socket.addEventListener('open', () => {
      this.#unopened = 0;
    });
    signal.addEventListener('abort', () => socket.close());
    const older = this.#latest.filter(isConnecting);
    this.#latest = [...older, socket];
    if (older.length > 0) clearTheWay(socket, older, url, signal).catch(() => {}); // This site does not answer either.
    return socket;
  }
}

/** @param {WebSocket} socket */
const isConnecting = socket => socket.readyState === WebSocket.CONNECTING;

/** @param {number} ms */
const sleep = ms => new Promise(wake => setTimeout(wake, ms));

/** If its site answers and the socket does not open, it waits behind an older one that is stuck. @param {WebSocket} socket @param {WebSocket[]} older @param {URL} url @param {AbortSignal} signal */
async function clearTheWay(socket, older, url, signal) {
  const isBehind = () => isConnecting(socket) && older.some(isConnecting);
  await sleep(HEAD_START_MS);
  if (isBehind()) await probe(url, signal);
  if (isBehind()) for (const stuck of older.filter(isConnecting)) stuck.close();
}

/** Rejects unless the site answers. A site lets the page read its answer, and a proxy's own is unreadable, or an error of the server. @param {URL} url @param {AbortSignal} signal */
async function probe(url, signal) {
  const { status } = await fetch(url.origin.replace('ws', 'http') + url.pathname, { cache: 'no-store', credentials: 'omit', signal });
  if (status >= 500) throw new Error('A proxy has answered for the site.');
}
