// What a site fetches from origins and other sites, and sends to those, in words.

import { percent, rate } from './format.js';

/** Gives each edge `siteFill`: the rates of all its site's machines, which share one fill link. */
export function addSiteFill(sites) {
  for (const machines of Map.groupBy(sites, ({ place }) => place.site).values()) {
    const sum = name => machines.reduce((total, { fill }) => total + (fill?.[name] ?? 0), 0);
    for (const site of machines) site.siteFill = site.fill ? { inRate: sum('in_rate'), outRate: sum('out_rate') } : null;
  }
}

/** Of the busier direction. Null for a site with no fill link of its own. */
export const fillShare = ({ siteFill, place }) =>
  siteFill && place.fill_rate ? Math.max(siteFill.inRate, siteFill.outRate) / place.fill_rate : null;

export const fillCell = site => (site.place.fill_rate ? percent(fillShare(site)) : rate(site.siteFill?.inRate).replace('bps', ''));

export function fillSentence({ siteFill, fill, place }) {
  if (!siteFill) return '';
  const link = place.fill_rate ? `Fill link of ${rate(place.fill_rate)}` : 'Fill';
  return `${link}: ${rate(siteFill.inRate)} in, ${rate(siteFill.outRate)} out. Cache hits: ${percent(fill.hits)}`;
}
