// Asks the sites whether a ticket that has yet to open will be let in.

import { enquire } from './enquiry.js';
import { refusal } from './error.js';

/** @import { Invitation } from './invitation.js' */

const ANSWER_MS = 3000;

/**
 * Whether a site has found nothing wrong with the ticket but its time. One site may be stale, so this throws a refusal only if none has.
 * @param {Invitation} invitation @param {AbortSignal} signal
 */
export async function isConfirmed({ ticket, sites, refuges = [] }, signal) {
  let objection;
  for (const address of [...sites, ...refuges]) {
    const done = new AbortController();
    const answer = await enquire(address, { ticket }, AbortSignal.any([signal, done.signal, AbortSignal.timeout(ANSWER_MS)])).catch(() => undefined);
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
