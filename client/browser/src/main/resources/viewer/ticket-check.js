// Asks the sites whether a ticket that has yet to open will be let in.

import { toBase64Url } from './bytes.js';
import { decode } from './decode.js';
import { Dialer } from './dialer.js';
import { encodeHello, Need } from './encode.js';
import { refusal } from './error.js';

/** @import { SiteMessage } from './decode.js' */
/** @import { Invitation } from './invitation.js' */

const ANSWER_MS = 3000;

const dialer = new Dialer();

/**
 * Whether a site has found nothing wrong with the ticket but its time. One site may be stale, so this throws a refusal only if none has.
 * @param {Invitation} invitation @param {AbortSignal} signal
 */
export async function isConfirmed({ ticket, sites, refuges = [] }, signal) {
  let objection;
  for (const address of [...sites, ...refuges]) {
    const done = new AbortController();
    const answer = await ask(address, ticket, AbortSignal.any([signal, done.signal, AbortSignal.timeout(ANSWER_MS)])).catch(() => undefined);
    done.abort();
    if (answer?.type === 'ready') return true;
    if (answer?.type === 'goodbye' && (answer.reason === 'bad-ticket' || answer.reason === 'unknown-show')) {
      objection = refusal(answer.reason, answer.cause);
      if (objection.kind === 'not-open') return true;
    }
  }
  if (objection) throw objection;
  return false;
}

/** Dials as a standby, which takes no place and displaces no player. @param {string} address @param {string} ticket @param {AbortSignal} signal @returns {Promise<SiteMessage>} */
async function ask(address, ticket, signal) {
  const hello = encodeHello(0, Need.newcomer, { epoch: 0, positionMs: 0, waitMs: -1, baseFrom: 0 }, { rate: 0, roundTripMs: 0, received: 0 });
  const query = new URLSearchParams({ ticket, hello: toBase64Url(hello), can: 'standby' });
  const socket = await dialer.open(new URL(`/v1/play?${query}`, address), signal);
  const data = await new Promise((resolve, reject) => {
    socket.addEventListener('message', event => resolve(event.data));
    socket.addEventListener('close', reject);
    signal.addEventListener('abort', reject);
  });
  return decode(new Uint8Array(data));
}
