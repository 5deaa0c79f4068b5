// What the viewer is told. Each message says what has happened, and what to do next.

import { byId, clock, fill } from './dom.js';

/** @import { ErrorKind, ViewerError } from './error.js' */

const DAY_MS = 86_400_000;
const COPY_IT = 'Open it straight from the message that it came in, or copy all of it. If that fails, ask the seller for a new link.';
const GOES_ON = 'Keep this page open, and the show will play by itself.';

/** A heading, the next step, and the label of a button that reloads. @type {Record<ErrorKind, [string, string, string?]>} */
const WORDS = {
  'no-link': ['Open your ticket link to watch', 'This address holds no ticket. Use the link that you were sent with your ticket.'],
  'bad-link': ['This link is incomplete', COPY_IT],
  'bad-ticket': ['This ticket is not valid', COPY_IT],
  'not-open': ['The show is about to open', GOES_ON],
  expired: ['This ticket has expired', 'To watch, ask the seller for a new link.'],
  revoked: ['This ticket has been cancelled', 'If you did not expect that, contact the seller.'],
  'unknown-show': ['This show is no longer available', 'Ask the seller whether it will return, or about a refund.'],
  'watching-elsewhere': ['You are watching somewhere else', 'A ticket plays on one screen at a time. Move the show here, or close this page.', 'Watch here'],
  'bad-message': ['This page is out of date', 'Reload it to go on from where you were.', 'Reload'],
  unsupported: ['This browser cannot play the show', 'Open your ticket link in an up-to-date Chrome or Edge, with graphics acceleration turned on.'],
  'no-codec': ['This browser cannot decode the video', 'Open your ticket link in an up-to-date Chrome or Edge. If this is one already, try another device.'],
  insecure: ['This address is not secure', 'Ask the seller for a link that begins with https.'],
  'picture-lost': ['The picture was interrupted', 'Your device took its graphics away from this page. Reload to go on from where you were.', 'Reload'],
  offline: ['You are offline', 'Check your Wi-Fi or mobile data. The show will play by itself when you are back online.'],
  unreachable: ['The show cannot be reached', `Check your connection, or try another network. ${GOES_ON}`],
  full: ['The show is very busy', `You are waiting for a place. ${GOES_ON}`],
  slow: ['The show is slow to arrive', `If you can, move closer to your Wi-Fi or stop other downloads. ${GOES_ON}`],
  'site-slow': ['The show is held up at our end', `There is nothing wrong with your connection. ${GOES_ON}`],
  'bad-media': ['The show is arriving damaged', `If this lasts, try another network. ${GOES_ON}`],
  'bad-site': ['The show is arriving damaged', `If this lasts, try another network. ${GOES_ON}`],
};

const localTime = new Intl.DateTimeFormat('en', { weekday: 'long', month: 'long', day: 'numeric', hour: 'numeric', minute: '2-digit', timeZoneName: 'short' });

byId('error-action').addEventListener('click', () => location.reload());

/** @param {ViewerError | undefined} error none clears the message */
export function showMessage(error) {
  byId('error').hidden = !error;
  if (!error) return;
  const [heading, step, action = ''] = WORDS[error.kind];
  byId('error-details').hidden = false;
  fill({ 'error-heading': heading, 'error-step': step, 'error-action': action, countdown: '', 'error-kind': error.kind, 'error-cause': error.message });
}

/** @param {number} opensAtMs on the wall clock @param {number} leftMs @param {boolean} confirmed whether a site has just found the ticket good */
export function showCountdown(opensAtMs, leftMs, confirmed) {
  count(`The show opens on ${localTime.format(opensAtMs)}`, confirmed ? `${GOES_ON} Or open your link again at that time.` : 'Your ticket is being checked.', leftMs);
}

/** @param {string} title @param {number} leftMs */
export function showLobby(title, leftMs) {
  count(`\u2068${title}\u2069 is about to begin`, 'You are in the lobby. Keep this page open, and the show will start for everybody at once.', leftMs);
}

/** @param {string} heading @param {string} step @param {number} leftMs */
function count(heading, step, leftMs) {
  const wholeMs = 1000 * Math.ceil(leftMs / 1000);
  const days = Math.floor(wholeMs / DAY_MS);
  byId('error').hidden = false;
  byId('error-details').hidden = true;
  fill({
    'error-heading': heading,
    'error-step': step,
    'error-action': '',
    countdown: `${days ? `${days} ${days === 1 ? 'day' : 'days'}, ` : ''}${clock(wholeMs % DAY_MS)}`,
  });
}
