// Asks the sites whether, and when, a ticket that has yet to open will be let in.

import { enquire } from './enquiry.js';
import { refusal } from './error.js';

/** @import { Invitation } from './invitation.js' */

const ANSWER_MS = 3000;

/**
 * How long until the ticket opens, by a site that finds nothing else wrong with it; undefined if none answers.
 * One site may be stale, so this throws a refusal only if none finds that.
 * @param {Invitation} invitation @param {AbortSignal} signal
 */
export async function askUntilOpenMs({ ticket, sites, refuges = [] }, signal) {
  let objection;
  for (const address of [...sites, ...refuges]) {
    const done = new AbortController();
    const answer = await enquire(address, { ticket }, AbortSignal.any([signal, done.signal, AbortSignal.timeout(ANSWER_MS)])).catch(() => undefined);
    done.abort();
    if (answer?.type === 'ready') return 0;
    if (answer?.type === 'goodbye' && (answer.reason === 'bad-ticket' || answer.reason === 'unknown-show')) {
      objection = refusal(answer.reason, answer.cause);
      if (objection.kind === 'not-open') return answer.counter;
    }
  }
  if (objection) throw objection;
  return undefined;
}
