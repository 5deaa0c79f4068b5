// The order of the table of sites. The address keeps it, as sort=COLUMN, or sort=-COLUMN for the reverse.

import { setQuery } from './dom.js';
import { experienceOf } from './experience.js';
import { fillShare } from './fill.js';
import { bookedShare } from './format.js';

const names = new Intl.Collator('en', { numeric: true });

/** Trouble counts as fresh for this long. */
const FRESH_MS = 60_000;

export const isFresh = (site, nowMs) => site.trouble_at_ms != null && nowMs - site.trouble_at_ms < FRESH_MS;

const gravity = site => (site.trouble_at_ms != null && site.health === 'silent' ? 3 : site.takeovers.length > 0 ? 2 : Number(site.trouble_at_ms != null));

/** Fresh trouble first, then the graver, and then the later. */
export const byUrgency = nowMs => (a, b) => {
  const fresh = site => Number(isFresh(site, nowMs));
  return fresh(b) - fresh(a) || gravity(b) - gravity(a) || (b.trouble_at_ms ?? 0) - (a.trouble_at_ms ?? 0);
};

/** Larger comes first. */
const RANKS = {
  quality: site => experienceOf([site]).qualityDb,
  stalls: site => experienceOf([site]).mostStalls,
  viewers: site => site.now?.viewers,
  guests: site => site.now?.steering.guests,
  booked: site => bookedShare(site.now),
  // Shares of a fill link go before plain rates.
  fill: site => fillShare(site) ?? (site.siteFill && -1 / (1 + site.siteFill.inRate)),
  hits: site => site.fill?.hits,
  price: site => site.now?.steering.price,
  clearing: site => site.now?.clearing_ms,
  misses: site => site.base_misses,
};

function choice() {
  const given = new URLSearchParams(location.search).get('sort') ?? '';
  const column = given.replace(/^-/, '');
  const known = column === 'site' || column === 'state' || Object.hasOwn(RANKS, column);
  return { column: known ? column : 'state', reversed: known && given !== column };
}

/** Choosing the same column again reverses it. */
export function sortBy(column) {
  const old = choice();
  setQuery({ sort: old.column === column && !old.reversed ? `-${column}` : column });
}

/** A site that lacks the figure comes last either way. Ties keep the cluster file's order. */
export function sorted(sites, nowMs) {
  const { column, reversed } = choice();
  const sign = reversed ? -1 : 1;
  if (column === 'site') return sites.toSorted((a, b) => sign * names.compare(a.id, b.id));
  if (column === 'state') return sites.toSorted((a, b) => sign * byUrgency(nowMs)(a, b));
  const rank = RANKS[column];
  const unknown = site => Number(rank(site) == null);
  return sites.toSorted((a, b) => unknown(a) - unknown(b) || sign * (rank(b) - rank(a)) || 0);
}

export function showSorting() {
  const { column, reversed } = choice();
  const direction = (column === 'site') === reversed ? 'descending' : 'ascending';
  for (const button of document.querySelectorAll('[data-sort]')) {
    button.parentElement.ariaSort = button.getAttribute('data-sort') === column ? direction : null;
  }
}
