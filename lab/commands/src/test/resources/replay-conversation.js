// Plays a Conversation to the browser's player in virtual time, and returns what it does, in that class's words.
// It is the body of an async function, in a page whose clock and sockets it takes over for good.
const { show, sites, stepMs, lengthMs, said } = JSON.parse(arguments[0]);
const { Player } = await import('./player.js');
const [deeds, sockets] = [[], []];
let nowMs = 0;
performance.now = () => nowMs;
Math.random = () => 0.5;

// Media is checked on other threads, and virtual time waits for that.
const digests = new Set();
crypto.subtle.digest = (...parts) => {
  const digest = SubtleCrypto.prototype.digest.apply(crypto.subtle, parts).finally(() => digests.delete(digest));
  digests.add(digest);
  return digest;
};
const settle = async () => {
  do {
    await Promise.all(digests);
    await scheduler.yield();
  } while (digests.size > 0);
};

const NEED_AT = 16;
const HELLO_BYTES = 48;
const plea = (hello, can) =>
  [['NEWCOMER', 'DISPLACED', 'LAST_RESORT'][hello[NEED_AT]], ...['INVITED', 'STANDBY', 'STEER'].filter(it => can.toUpperCase().split(',').includes(it))].join(' ');

window.WebSocket = class extends EventTarget {
  static OPEN = 1;
  static CONNECTING = 0;
  readyState = 1;
  #number = sockets.push(this) - 1;

  constructor(url) {
    super();
    const hello = Uint8Array.fromBase64(url.searchParams.get('hello'), { alphabet: 'base64url' });
    this.#did('dial', url.origin, plea(hello, url.searchParams.get('can')));
    queueMicrotask(() => this.dispatchEvent(new Event('open')));
  }

  send(bytes) {
    const type = { 3: 'ask', 4: 'start', 7: 'rest' }[bytes[0]];
    if (type === 'start') this.#did(type, plea(bytes.subarray(1), new TextDecoder().decode(bytes.subarray(3 + HELLO_BYTES))));
    else if (type) this.#did(type);
  }

  close() {
    if (this.readyState === 1) this.#did('close');
    this.readyState = 3;
  }

  deliver(message) {
    if (!message) this.readyState = 3;
    this.dispatchEvent(message ? new MessageEvent('message', { data: Uint8Array.fromBase64(message).buffer }) : new Event('close'));
  }

  #did(what, ...more) {
    deeds.push([nowMs, what, this.#number, ...more].join(' '));
  }
};

const player = new Player({ show, pass: 'ticket', sites, heardOf: [], unsaved: [], positionMs: 0, gaze: { yaw: 0, pitch: 0 } }, false, nowMs);
let playing = '';
for (; nowMs < lengthMs; nowMs += stepMs) {
  while (said[0]?.atMs === nowMs) {
    const { socket, message } = said.shift();
    sockets[socket]?.deliver(message);
    if (message) player.tick(nowMs);
    await settle();
  }
  player.tick(nowMs);
  await settle();
  const site = player.status.site;
  if (site !== playing) deeds.push(`${nowMs} plays at ${site}`);
  playing = site;
}
return deeds;
