// What a watch link holds: #ticket=JWT&site=ADDRESS&site=ADDRESS&refuge=ADDRESS. The first site is home, unless &route=1 leaves that to the fleet.

import { fromBase64Url, utf8 } from './bytes.js';
import { ViewerError } from './error.js';

/** @typedef {{ticket: string, viewer: string, show: string, twin?: string, opensAtMs: number, startsAtMs?: number, sites: string[], refuges?: string[], routed?: boolean, inShowing?: boolean, cameras?: {id: string, av1?: string}[], fromS?: number, untilS?: number}} Invitation */

const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** A field, up to its IPv6 host and port or its last letter. A link that ends a sentence comes with that sentence's punctuation. */
const UNPUNCTUATED = /^.*\/\/\[[^\]]*\](:\d+)?|^.*[\w-]/;

/** A link that was cut in its last site still works. @param {string} fragment @returns {Invitation} */
export function readLink(fragment) {
  const fields = new URLSearchParams(fragment.slice(1));
  const all = (/** @type {string} */ name) => fields.getAll(name).map(text => UNPUNCTUATED.exec(text)?.[0] ?? '');
  return invitation({ ticket: all('ticket')[0], sites: all('site'), refuges: all('refuge'), route: all('route').includes('1') });
}

/** @param {{ticket?: string, sites?: string[], refuges?: string[], route?: boolean}} parts @returns {Invitation} */
export function invitation({ ticket, sites = [], refuges = [], route = false }) {
  if (!ticket) throw new ViewerError('bad-link', 'The link has no ticket.');
  if (!sites.some(isSafeAddress)) throw new ViewerError('bad-link', 'The link has no site of the form wss://HOST:PORT, or ws:// on loopback.');
  return { ticket, sites: sites.filter(isSafeAddress), refuges: refuges.filter(isSafeAddress), routed: route, ...claims(ticket) };
}

/** A ticket never leaves this machine in the clear. @param {string} address */
export function isSafeAddress(address) {
  const url = URL.canParse(address) ? new URL(address) : undefined;
  return url?.protocol === 'wss:' || (url?.protocol === 'ws:' && LOOPBACK.test(url.hostname));
}

/** @param {string} ticket */
function claims(ticket) {
  try {
    const { sub, show, twin, showing, nbf, start_ms: startMs, from_s: fromS = 0, until_s: untilS = 0, cameras = [] } = JSON.parse(utf8(fromBase64Url(ticket.split('.')[1])));
    const further = cameras.flatMap((/** @type {{id: string, av1?: string}} */ { id, av1 = id }) => [id, av1]);
    if (![show, twin ?? show, ...further].every(id => /^[0-9a-f]{64}$/.test(id))) throw new Error('no show');
    if (![fromS, untilS].every(Number.isInteger)) throw new Error('no range');
    return { cameras, fromS, untilS, viewer: String(sub), show: String(show), twin: twin && String(twin), inShowing: Boolean(showing), opensAtMs: new Date(1000 * nbf).getTime() || 0, startsAtMs: new Date(startMs).getTime() || undefined };
  } catch {
    throw new ViewerError('bad-ticket', 'The ticket cannot be read.');
  }
}
