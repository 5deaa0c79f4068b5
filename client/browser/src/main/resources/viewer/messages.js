// What the viewer is told. Each message says what has happened, and what to do next.

import { byId, clock, fill } from './dom.js';

/** @import { ErrorKind, ViewerError } from './error.js' */
/** @import { Invitation } from './invitation.js' */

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
  'showing-cancelled': ['This showing has been cancelled', 'Ask the seller about another showing, or a refund.'],
  'av1-withdrawn': ['This version of the show has been withdrawn', 'Reload to go on from where you were in another version, if there is one.', 'Reload'],
  'unknown-show': ['This show is no longer available', 'Ask the seller whether it will return, or about a refund.'],
  'watching-elsewhere': ['You are watching somewhere else', 'A ticket plays on one screen at a time. Move the show here, or close this page.', 'Watch here'],
  'bad-message': ['This page is out of date', 'Reload it to go on from where you were.', 'Reload'],
  unsupported: ['This browser cannot play the show', 'Open your ticket link in an up-to-date Chrome or Edge, with graphics acceleration turned on.'],
  'no-codec': ['This browser cannot decode the video', 'Open your ticket link in an up-to-date Chrome or Edge. If this is one already, try another device.'],
  insecure: ['This address is not secure', 'Ask the seller for a link that begins with https.'],
  'picture-lost': ['The picture was interrupted', 'Your device took its graphics away from this page. Reload to go on from where you were.', 'Reload'],
  'no-script': ['Part of the page has not loaded', 'Check your connection, and reload to go on from where you were.', 'Reload'],
  offline: ['You are offline', 'Check your Wi-Fi or mobile data. The show will play by itself when you are back online.'],
  unreachable: ['The show cannot be reached', `Check your connection, or try another network. ${GOES_ON}`],
  full: ['The show is very busy', `You are waiting for a place. ${GOES_ON}`],
  slow: ['The show is slow to arrive', `If you can, move closer to your Wi-Fi or stop other downloads. ${GOES_ON}`],
  'site-slow': ['The show is held up at our end', `There is nothing wrong with your connection. ${GOES_ON}`],
  'bad-media': ['The show is arriving damaged', `If this lasts, try another network. ${GOES_ON}`],
  'bad-site': ['The show is arriving damaged', `If this lasts, try another network. ${GOES_ON}`],
};

const NOTICES = {
  over: 'This showing is over. You can replay it.',
  ahead: 'You are ahead of the showing. It will go on by itself.',
};

const localTime = new Intl.DateTimeFormat('en', { weekday: 'long', month: 'long', day: 'numeric', hour: 'numeric', minute: '2-digit', timeZoneName: 'short' });

byId('error-action').addEventListener('click', () => location.reload());

/** @param {ViewerError | undefined} error none clears the message */
export function showMessage(error) {
  showPanel(error !== undefined);
  if (!error) return;
  const [heading, step, action = ''] = WORDS[error.kind];
  byId('error-details').hidden = false;
  fill({ 'error-heading': heading, 'error-step': step, 'error-action': action, countdown: '', 'error-kind': error.kind, 'error-cause': error.message });
}

/** @param {Invitation} invitation @param {number} leftMs until it opens @param {boolean} confirmed whether a site has just found the ticket good */
export function showCountdown({ opensAtMs, startsAtMs }, leftMs, confirmed) {
  const step = confirmed ? `${GOES_ON} Or open your link again at that time.` : 'Your ticket is being checked.';
  if (startsAtMs) count(`The show starts on ${localTime.format(startsAtMs)}`, `Its lobby opens on ${localTime.format(opensAtMs)}. ${step}`, leftMs + startsAtMs - opensAtMs);
  else count(`The show opens on ${localTime.format(opensAtMs)}`, step, leftMs);
}

/** @param {string} title @param {number} leftMs @param {ViewerError | undefined} trouble why no site serves the viewer */
export function showLobby(title, leftMs, trouble) {
  const [heading, step] = trouble ? WORDS[trouble.kind] : [`\u2068${title}\u2069 is about to begin`, 'You are in the lobby. Keep this page open, and the show will start for everybody at once.'];
  count(heading, step, leftMs);
}

/** One line over the picture. @param {keyof NOTICES | undefined} kind @param {boolean} fades with the controls */
export function showNotice(kind, fades) {
  fill({ notice: kind ? NOTICES[kind] : '' });
  byId('notice').classList.toggle('fades', fades);
}

/** What the page says now, for a viewer in a headset, who cannot see it. */
export function shownWords() {
  const faded = byId('notice').matches('.idle .fades');
  const ids = byId('error').hidden ? ['sound-trouble', ...(faded ? [] : ['notice'])] : ['error-heading', 'countdown'];
  return ids.map(byId).flatMap(it => (it.hidden || !it.textContent ? [] : [it.textContent]));
}

/** On a small screen the panel would cover the button for the sound, so it takes that in. @param {boolean} shown */
function showPanel(shown) {
  if (byId('error').hidden !== shown) return;
  byId('error').hidden = !shown;
  byId(shown ? 'error-details' : 'advice').before(byId('allow-sound'));
}

/** @param {string} heading @param {string} step @param {number} leftMs */
function count(heading, step, leftMs) {
  const wholeMs = 1000 * Math.ceil(Math.max(0, leftMs) / 1000);
  const days = Math.floor(wholeMs / DAY_MS);
  showPanel(true);
  byId('error-details').hidden = true;
  fill({
    'error-heading': heading,
    'error-step': step,
    'error-action': '',
    countdown: `${days ? `${days} ${days === 1 ? 'day' : 'days'}, ` : ''}${clock(wholeMs % DAY_MS)}`,
  });
}
