// Asks the sites whether, and when, a ticket that has yet to open will be let in.

import { WebEnquiry } from './core.js';
import { refusal } from './error.js';
import { Sockets } from './sockets.js';

/** @import { Invitation } from './invitation.js' */

const ANSWER_MS = 3000;

/** The site's first message, if it can be read. @param {string} address @param {string} ticket */
async function enquire(address, ticket) {
  /** @type {(bytes?: Int8Array<ArrayBuffer>) => void} */
  let hear = () => {};
  /** @type {Promise<Int8Array<ArrayBuffer> | undefined>} */
  const first = new Promise(resolve => {
    hear = resolve;
    setTimeout(resolve, ANSWER_MS);
  });
  const sockets = new Sockets({ heard: (_, bytes) => hear(bytes), ended: () => hear() });
  sockets.dial(0, address, ticket, WebEnquiry.target());
  const answer = await first.then(bytes => bytes && WebEnquiry.read(bytes)).catch(() => undefined);
  sockets.close(0);
  return answer;
}

/**
 * How long until the ticket opens, by a site that finds nothing else wrong with it; undefined if none answers.
 * One site may be stale, so this throws a refusal only if none finds that.
 * @param {Invitation} invitation @param {AbortSignal} signal
 */
export async function askUntilOpenMs({ ticket, sites, refuges = [] }, signal) {
  let objection;
  for (const address of [...sites, ...refuges]) {
    const answer = signal.aborted ? undefined : await enquire(address, ticket);
    if (answer?.reason === 'ready') return 0;
    if (answer?.reason === 'bad-ticket' || answer?.reason === 'unknown-show') {
      objection = refusal(answer.reason, answer.cause);
      if (objection.kind === 'not-open') return answer.untilOpenMs;
    }
  }
  if (objection) throw objection;
  return undefined;
}
