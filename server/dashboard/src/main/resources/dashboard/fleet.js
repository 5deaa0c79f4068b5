// Every site, twice: in a mosaic where each keeps its place, and in a table that sorts.

import { byId, field, fill, list } from './dom.js';
import { experienceOf, stallCount } from './experience.js';
import { allNotices, badges, bookedRate, bookedShare, count, ms, percent, rateOf, state } from './format.js';
import { showSorting, sortBy, sorted } from './sorting.js';

const MOST_LARGE_CELLS = 4;
const MOST_COUNTED_CELLS = 8;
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

export function onSelect(select) {
  byId('fleet').addEventListener('click', event => {
    const target = /** @type {HTMLElement} */ (event.target);
    const site = target.closest('[data-site]')?.getAttribute('data-site');
    if (site) select(site);
    if (target.dataset.sort) {
      sortBy(target.dataset.sort);
      order = [];
      showSites(shown);
    }
  });
}

export function showSites(fleet) {
  shown = fleet;
  const { sites, selected } = fleet;
  const mosaic = byId('mosaic');
  mosaic.className = sites.length > MOST_COUNTED_CELLS ? 'dense' : sites.length > MOST_LARGE_CELLS ? 'low' : '';
  mosaic.style.setProperty('--letters', String(Math.max(...sites.map(site => site.id.length))));
  list(mosaic, 'cell', sites, (cell, site) => {
    mark(cell, site, selected);
    fill(cell, { id: site.id, viewers: site.now ? count(site.now.viewers) : site.health });
  });
  showRows(sites, selected);
  showSorting();
}

/** No row moves while a mouse is over the rows, or the keyboard is among them. */
function showRows(sites, selected) {
  const rows = byId('rows');
  const held = pointing || rows.querySelector(':focus-visible');
  const byName = new Map(sites.map(site => [site.id, site]));
  if (!held || order.length !== sites.length || !order.every(id => byName.has(id))) order = sorted(sites).map(site => site.id);
  const focused = rows.querySelector('tr:focus-within')?.getAttribute('data-site');
  list(rows, 'row', order.map(id => byName.get(id)), (row, site) => {
    mark(row, site, selected);
    showRow(row, site);
    if (site.id === focused) field(row, 'id').focus({ preventScroll: true });
  });
}

function mark(element, site, selected) {
  const { id, now } = site;
  const { tone } = state(site);
  Object.assign(element.dataset, { site: id, tone });
  element.ariaCurrent = id === selected.id;
  element.style.setProperty('--booked', percent(bookedShare(now) ?? 0));
  element.style.setProperty('--base-share', percent(now?.link_rate ? now.base_rate / now.link_rate : 0));
  const load = now && `${count(now.viewers)} viewers, ${rateOf(bookedRate(now), now.link_rate)}`;
  element.title = [id, load, ...allNotices(site).map(notice => notice.sentence)].filter(Boolean).join('\n');
}

export function showBadges(parent, notices) {
  list(parent, 'badge', notices, (badge, { label, tone }) => {
    badge.textContent = label;
    badge.dataset.tone = tone;
  });
}

function showRow(row, site) {
  const { id, now } = site;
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
    price: now?.steering.price.toFixed(2) ?? '–',
    clearing: ms(now?.clearing_ms),
    misses: count(site.base_misses),
  });
  field(row, 'stalls').classList.toggle('bad', experience.mostStalledS > 0);
  field(row, 'clearing').classList.toggle('bad', now?.clearing_ms >= CLEARING_LIMIT_MS);
  field(row, 'misses').classList.toggle('bad', site.base_misses > 0);
}
