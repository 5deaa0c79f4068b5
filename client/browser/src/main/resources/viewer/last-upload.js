// Saves the rest of a superseded player's trace, as the Java player's LastUpload does. The viewer may never open this browser again.

import { decode } from './decode.js';
import { dialStandby } from './enquiry.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Trace } from './trace.js' */

const PATIENCE_MS = 3000;
const MOST_SITES = 4;
const LOOK_MS = 50;

/** @param {Trace} trace @param {string[]} sites @param {string} ticket @param {string[]} can further abilities */
export async function uploadLast(trace, sites, ticket, can) {
  for (const address of [...new Set(sites)].slice(0, MOST_SITES)) {
    if (trace.isSaved) return;
    const closer = new AbortController();
    let leaveAtMs = performance.now() + PATIENCE_MS;
    let upload = () => {};
    const leave = () => closer.abort();
    dialStandby(address, { ticket, can: ['standby', 'hedge', 'upload', ...can].join() }, closer.signal).then(socket => {
      const standby = { hello: {}, send: (/** @type {Bytes} */ bytes) => socket.send(bytes) };
      socket.addEventListener('close', leave);
      socket.addEventListener('message', ({ data }) => {
        const [message, { saved }] = [decode(new Uint8Array(data)), trace];
        if (message.type === 'ready') upload = () => trace.upload(standby, performance.now());
        if (message.type === 'receipt') trace.settle(message, performance.now());
        if (trace.saved > saved) leaveAtMs = performance.now() + PATIENCE_MS;
        upload();
      }, { signal: closer.signal });
    }, leave);
    while (!trace.isSaved && !closer.signal.aborted && performance.now() < leaveAtMs) {
      upload();
      await new Promise(resolve => setTimeout(resolve, LOOK_MS));
    }
    leave();
  }
}
