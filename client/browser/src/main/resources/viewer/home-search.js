// Asks the fleet where the viewer should play. It is the twin of the Java player's HomeSearch.

import { enquire } from './enquiry.js';
import { isSafeAddress } from './invitation.js';

/** @import { SiteMessage } from './decode.js' */
/** @typedef {{address: string, message: SiteMessage, tookMs: number}} Answer */

const NEXT_SITE_MS = 250;
const GIVE_UP_MS = 2500;

/** A dial takes three round trips, so a rival must be 20 ms nearer than the best so far. */
const HEAD_START_MS = 60;

/** The viewer's home and the sites to fall back on, which are the link's own if no site says. @param {{pass: string, twin?: string, sites: string[], refuges?: string[]}} link */
export async function findHome({ pass, twin, sites, refuges = [] }) {
  const signal = AbortSignal.timeout(GIVE_UP_MS);
  const tried = new Set();
  let found = { sites, refuges, routed: false };

  // Home's neighbors may be down with it, so refuges take turns with them.
  const all = [...sites];
  for (const [i, refuge] of refuges.entries()) all.splice(2 * i + 2, 0, refuge);
  let answer = await firstAnswer(all, () => NEXT_SITE_MS);

  // A site that does not know where the viewer is names others, which race against it.
  for (const race of /** @type {const} */ (['far', 'close', undefined])) {
    if (answer?.message.type !== 'directions' || !isSafeAddress(answer.message.sites[0])) break;
    const { message, address, tookMs } = answer;
    found = { sites: message.sites.filter(isSafeAddress), refuges: message.refuges.filter(isSafeAddress), routed: true };
    const rivals = race && tookMs > HEAD_START_MS ? message[race].filter(it => isSafeAddress(it) && !tried.has(it)) : [];
    answer = rivals.length > 0 ? await firstAnswer([address, ...rivals], dialed => (dialed === address ? HEAD_START_MS : 0)) : undefined;
  }
  return found;

  /** Dials the next site after a gap, or as soon as one fails. @param {string[]} addresses @param {(dialed: string) => number} gapMs @returns {Promise<Answer | undefined>} */
  async function firstAnswer(addresses, gapMs) {
    const answered = new AbortController();
    const over = AbortSignal.any([signal, answered.signal]);
    const dials = [];
    for (const address of addresses) {
      if (over.aborted) break;
      const dialedAtMs = performance.now();
      tried.add(address);
      const dial = enquire(address, { ticket: pass, can: twin ? 'standby,route,av1' : 'standby,route' }, over).then(message => {
        answered.abort();
        return { address, message, tookMs: performance.now() - dialedAtMs };
      });
      dials.push(dial);
      await Promise.race([dial.catch(() => {}), new Promise(wake => setTimeout(wake, gapMs(address)))]);
    }
    return Promise.any(dials).catch(() => undefined);
  }
}
