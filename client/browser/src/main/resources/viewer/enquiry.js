// One question to a site, on a connection of its own.

import { toBase64Url } from './bytes.js';
import { decode } from './decode.js';
import { Dialer } from './dialer.js';
import { encodeHello, Need } from './encode.js';

/** @import { SiteMessage } from './decode.js' */

const dialer = new Dialer();

/**
 * A standby takes no place and displaces no player.
 * @param {string} address @param {Record<string, string>} fields of the query @param {AbortSignal} signal
 */
export async function dialStandby(address, fields, signal) {
  const hello = encodeHello(0, Need.newcomer, { epoch: 0, positionMs: 0, waitMs: -1, baseFrom: 0 }, { rate: 0, roundTripMs: 0, received: 0 });
  const query = new URLSearchParams({ hello: toBase64Url(hello), can: 'standby', ...fields });
  return dialer.open(new URL(`/v1/play?${query}`, address), signal);
}

/**
 * The site's first message to a standby.
 * @param {string} address @param {Record<string, string>} fields of the query @param {AbortSignal} signal @returns {Promise<SiteMessage>}
 */
export async function enquire(address, fields, signal) {
  const socket = await dialStandby(address, fields, signal);
  const data = await new Promise((resolve, reject) => {
    socket.addEventListener('message', event => resolve(event.data));
    socket.addEventListener('close', reject);
    signal.addEventListener('abort', reject);
  });
  return decode(new Uint8Array(data));
}
