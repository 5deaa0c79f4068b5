// Narrows the fleet to the sites that match every word typed. The address keeps them, as q=WORDS.

import { byId, setQuery } from './dom.js';
import { allNotices } from './format.js';

/** The words of the legend, and other usual ones, that a notice's label lacks. */
const ALSO_CALLED = { silent: 'down', turning: 'crowd', takeover: 'took viewers in', sending: 'sends viewers', hosting: 'has guests' };

const box = /** @type {HTMLInputElement} */ (byId('search'));
box.value = new URLSearchParams(location.search).get('q') ?? '';

export function onSearch(show) {
  box.addEventListener('input', () => {
    setQuery({ q: box.value });
    show();
  });
}

/** Choosing the same region again shows all. */
export function searchRegion(region) {
  box.value = box.value === `region:${region}` ? '' : `region:${region}`;
  box.dispatchEvent(new Event('input'));
}

/** A region that nobody has named is called "around" a site, whose name must find only that site. */
const names = ({ id, place }) => `${id} ${place.site} ${place.region.replace(/^around .*/, '')}`.toLowerCase();

const stateWords = site => [site.health, ...allNotices(site).flatMap(({ label, tone }) => [label, ALSO_CALLED[tone]])].join(' ').split(' ');

export function matching(sites) {
  const region = /^region:(.+)/.exec(box.value)?.[1];
  if (region) return sites.filter(site => site.place.region === region);
  const words = box.value.toLowerCase().split(/\s+/).filter(Boolean);
  return sites.filter(site => words.every(word => names(site).includes(word) || stateWords(site).some(it => it.startsWith(word))));
}
