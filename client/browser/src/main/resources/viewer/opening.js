// The wait for a ticket that was sold in advance.

import { showCountdown } from './messages.js';
import { isConfirmed } from './ticket-check.js';

/** @import { Invitation } from './invitation.js' */

const REDRAW_MS = 200;

/** A whole audience waits for the same instant, and their handshakes should not all come in it. */
const SPREAD_MS = 2000;

/** The device's clock may be set wrong, or be put right during a long wait. */
const CHECK_CLOCK_MS = 600_000;

/** A ticket may be revoked during the wait. Each check costs a site a handshake, and waits for one to two times this. */
const CHECK_TICKET_MS = 20_000;

/** How far the clock of the page's server is ahead of the device's. Its Date header is rounded down, so nobody is early. */
async function serverLeadMs() {
  const response = await fetch('../icon.svg', { cache: 'no-store', signal: AbortSignal.timeout(SPREAD_MS) }).catch(() => undefined);
  return Date.parse(response?.headers.get('date') ?? '') - Date.now();
}

/** Throws if the sites refuse the ticket for another reason than its time. @param {Invitation} invitation */
export async function untilOpen(invitation) {
  const over = new AbortController();
  let confirmed = false;
  let checking = false;
  /** @type {unknown} */
  let refused;

  async function keepChecking() {
    checking = true;
    while (!over.signal.aborted) {
      confirmed = await isConfirmed(invitation, over.signal);
      await sleep(CHECK_TICKET_MS * (1 + Math.random()));
    }
  }

  for await (const leftMs of countdown(invitation.opensAtMs)) {
    if (refused) throw refused;
    if (!checking) {
      keepChecking().catch(error => {
        refused = error;
      });
    }
    document.body.dataset.state = 'early';
    showCountdown(invitation.opensAtMs, leftMs, confirmed);
  }
  over.abort();
}

/** Yields the time that is left, on the wall clock, since no other runs while a device sleeps. @param {number} opensAtMs */
async function* countdown(opensAtMs) {
  const startAtMs = opensAtMs + Math.random() * SPREAD_MS;
  let [leadMs, checkedAtMs] = [0, -Infinity];
  for (;;) {
    if (Math.abs(Date.now() - checkedAtMs) >= CHECK_CLOCK_MS) {
      leadMs = (await serverLeadMs()) || leadMs;
      checkedAtMs = Date.now();
    }
    const leftMs = startAtMs - Date.now() - leadMs;
    if (leftMs <= 0) return;
    yield leftMs;
    await sleep(REDRAW_MS);
  }
}

/** @param {number} ms */
const sleep = ms => new Promise(wake => setTimeout(wake, ms));
