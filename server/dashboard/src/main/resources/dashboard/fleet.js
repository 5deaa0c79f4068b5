// The sites that match the search, twice: in the mosaic, and in a table that sorts.

import { byId, field, fill, list } from './dom.js';
import { experienceOf, stallCount } from './experience.js';
import { fillCell, fillShare } from './fill.js';
import { badges, bookedShare, count, ms, percent } from './format.js';
import { mark, showMosaic } from './mosaic.js';
import { matching, onSearch, searchRegion } from './search.js';
import { showSorting, sortBy, sorted } from './sorting.js';

const MOST_ROWS = 120;
const FULL_FILL_SHARE = 0.85;
const CLEARING_LIMIT_MS = 50;

let shown;

/** The ids of the rows, from the top. */
let order = [];

// On a touch screen, :hover would stay after the finger has gone.
let pointing = false;
for (const type of ['pointerenter', 'pointerleave']) {
  byId('rows').addEventListener(type, () => {
    pointing = type === 'pointerenter';
  });
}

onSearch(() => showSites(shown));

export function onSelect(select) {
  byId('page').addEventListener('click', event => {
    const target = /** @type {HTMLElement} */ (event.target);
    const site = target.closest('[data-site]')?.getAttribute('data-site');
    if (site) select(site);
    const region = target.closest('[data-region]')?.getAttribute('data-region');
    if (region) searchRegion(region);
    if (target.dataset.sort) {
      sortBy(target.dataset.sort);
      order = [];
      showSites(shown);
    }
  });
}

export function showSites(fleet) {
  shown = fleet;
  const sites = matching(fleet.sites);
  showMosaic(sites, fleet);
  showRows(sites, fleet);
  showSorting();
  const more = sites.length - MOST_ROWS;
  byId('unlisted').textContent = sites.length === 0 ? 'No site matches.' : more > 0 ? `${count(more)} more. Search, or choose a region.` : '';
}

/** No row moves while a mouse is over the rows, or the keyboard is among them. */
function showRows(sites, fleet) {
  const rows = byId('rows');
  const held = pointing || rows.querySelector(':focus-visible');
  const byName = new Map(sites.map(site => [site.id, site]));
  if (!held || order.length !== sites.length || !order.every(id => byName.has(id))) order = sorted(sites, fleet.now_ms).map(site => site.id);
  const focused = rows.querySelector('tr:focus-within')?.getAttribute('data-site');
  list(rows, 'row', order.slice(0, MOST_ROWS).map(id => byName.get(id)), (row, site) => {
    mark(row, site, fleet);
    showRow(row, site, fleet.now_ms);
    if (site.id === focused) field(row, 'id').focus({ preventScroll: true });
  });
}

export function showBadges(parent, notices) {
  list(parent, 'badge', notices, (badge, { label, tone }) => {
    badge.textContent = label;
    badge.dataset.tone = tone;
  });
}

function ago(spanMs) {
  const s = Math.floor(spanMs / 1000);
  return s < 120 ? `${s} s` : s < 7200 ? `${Math.floor(s / 60)} min` : `${Math.floor(s / 3600)} h`;
}

function showRow(row, site, nowMs) {
  const { id, now, place } = site;
  const names = [place.machines > 1 && `of ${place.site}`, !place.region.includes(' ') && place.region];
  field(row, 'id').parentElement.dataset.note = names.filter(Boolean).join(', ');
  field(row, 'state').dataset.note = site.trouble_at_ms == null ? '' : ago(nowMs - site.trouble_at_ms);
  const experience = experienceOf([site]);
  // Guests have a column of their own.
  showBadges(field(row, 'state'), badges(site).filter(notice => notice.tone !== 'hosting'));
  fill(row, {
    id,
    quality: experience.qualityDb?.toFixed(1) ?? '–',
    stalls: stallCount(experience),
    viewers: count(now?.viewers),
    capacity: now ? ` / ${count(now.capacity)}` : '',
    guests: count(now?.steering.guests),
    booked: percent(bookedShare(now)),
    fill: fillCell(site),
    hits: percent(site.fill?.hits),
    price: now?.steering.price.toFixed(2) ?? '–',
    clearing: ms(now?.clearing_ms),
    misses: count(site.base_misses),
  });
  field(row, 'stalls').classList.toggle('bad', experience.mostStalledS > 0);
  field(row, 'fill').classList.toggle('bad', fillShare(site) >= FULL_FILL_SHARE);
  field(row, 'clearing').classList.toggle('bad', now?.clearing_ms >= CLEARING_LIMIT_MS);
  field(row, 'misses').classList.toggle('bad', site.base_misses > 0);
}
