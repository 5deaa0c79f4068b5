// The wait for a ticket that was sold in advance. The sites decide when it opens, so their word counts before any clock.

import { askUntilOpenMs } from './ticket-check.js';

/** @import { Invitation } from './invitation.js' */

const REDRAW_MS = 200;

/** A whole audience waits for the same instant, and their handshakes should not all come in it. */
const SPREAD_MS = 2000;

/** After a longer gap, the device has slept or its clock has been set. A hidden page wakes once a minute. */
const CLOCK_SET_MS = 90_000;

/** A ticket may be revoked during the wait. Each check costs a site a handshake, and waits for one to two times this. */
const CHECK_TICKET_MS = 20_000;

/** The same while no site has answered. */
const RETRY_MS = 4000;

/** How far the clock of the page's server is ahead of the device's. Its Date header is rounded down, so nobody is early. */
async function serverLeadMs() {
  const response = await fetch(import.meta.url, { method: 'HEAD', cache: 'no-store', signal: AbortSignal.timeout(SPREAD_MS) }).catch(() => undefined);
  return Date.parse(response?.headers.get('date') ?? '') - Date.now();
}

/**
 * Throws if the sites refuse the ticket for another reason than its time. It goes by the wall clock, since no other runs while a device sleeps.
 * @param {Invitation} invitation @param {(leftMs: number, confirmed: boolean) => void} showCountdown @param {AbortSignal} signal ends the wait
 */
export async function untilOpen(invitation, showCountdown, signal) {
  const { opensAtMs } = invitation;
  const spreadMs = Math.random() * SPREAD_MS;
  let leadMs = (await serverLeadMs()) || 0;
  if (Date.now() + Math.min(0, leadMs) >= opensAtMs + spreadMs) return;

  const over = new AbortController();
  let [confirmed, asking, askAtMs, seenAtMs] = [false, false, 0, Date.now()];
  /** @type {unknown} */
  let refused;

  async function ask() {
    asking = true;
    const untilMs = await askUntilOpenMs(invitation, over.signal);
    confirmed = untilMs !== undefined;
    if (untilMs !== undefined) leadMs = opensAtMs - Date.now() - (untilMs || -spreadMs);
    [asking, askAtMs] = [false, Date.now() + (confirmed ? CHECK_TICKET_MS : RETRY_MS) * (1 + Math.random())];
  }

  while (!refused) {
    if (signal.aborted) return over.abort();
    const nowMs = Date.now();
    if (nowMs < seenAtMs || nowMs > seenAtMs + CLOCK_SET_MS) askAtMs = 0;
    seenAtMs = nowMs;
    const leftMs = opensAtMs - nowMs - leadMs;
    // No clock ends the wait before the sites have been asked.
    if (leftMs + spreadMs <= 0 && askAtMs > 0) return over.abort();
    if (!asking && nowMs >= askAtMs) {
      ask().catch(error => {
        refused = error;
      });
    }
    if (leftMs + spreadMs > 0) showCountdown(leftMs, confirmed);
    await sleep(REDRAW_MS);
  }
  throw refused;
}

/** @param {number} ms */
const sleep = ms => new Promise(wake => setTimeout(wake, ms));
