// Narrows the fleet to the sites that match every word typed. The address keeps them, as q=WORDS.

import { byId, setQuery } from './dom.js';
import { allNotices } from './format.js';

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

export function matching(sites) {
  const region = /^region:(.+)/.exec(box.value)?.[1];
  if (region) return sites.filter(site => site.place.region === region);
  const words = box.value.toLowerCase().split(/\s+/).filter(Boolean);
  const text = site => [site.id, site.place.site, site.place.region, ...allNotices(site).map(it => it.label)].join(' ').toLowerCase();
  return sites.filter(site => words.every(word => text(site).includes(word)));
}
