// The sites by region, where each keeps its place. A fleet too large for that shows only its regions.

import { byId, field, fill, list } from './dom.js';
import { allNotices, bookedRate, bookedShare, count, percent, rateOf, state } from './format.js';
import { byUrgency, isFresh } from './sorting.js';

const MOST_LARGE_CELLS = 4;
const MOST_COUNTED_CELLS = 8;
const MOST_CELLS = 150;
const MOST_DENSE_LETTERS = 5;

const sum = (sites, figure) => sites.reduce((total, { now }) => total + (now ? figure(now) : 0), 0);

/** Names in one region tend to differ at their ends. */
const shortened = id => (id.length > MOST_DENSE_LETTERS ? `…${id.slice(2 - MOST_DENSE_LETTERS)}` : id);

export function showMosaic(sites, fleet) {
  const mosaic = byId('mosaic');
  const all = fleet.sites.length;
  const dense = all > MOST_COUNTED_CELLS;
  mosaic.className = dense ? 'dense' : all > MOST_LARGE_CELLS ? 'low' : '';
  mosaic.style.setProperty('--letters', String(Math.max(...fleet.sites.map(site => site.id.length))));
  // A few sites are not split into the regions that the cluster makes up, whose names have a space.
  const regions = [...Map.groupBy(sites, ({ place }) => (dense || !place.region.includes(' ') ? place.region : ''))];
  const folded = sites.length > MOST_CELLS && regions.length > 1;
  list(mosaic, 'region', folded ? [] : regions, (group, [name, members]) => {
    fill(group, { name });
    field(group, 'name').dataset.region = name;
    list(field(group, 'cells'), 'cell', members, (cell, site, i) => {
      mark(cell, site, fleet);
      cell.classList.toggle('sibling', members[i - 1]?.place.site === site.place.site);
      fill(cell, { id: dense ? shortened(site.id) : site.id, viewers: site.now ? count(site.now.viewers) : state(site).label });
    });
  });
  showFolded(folded ? regions : [], fleet);
}

function showFolded(regions, { now_ms: nowMs }) {
  const urgency = byUrgency(nowMs);
  const summaries = regions.map(([name, members]) => ({ name, members, worst: members.toSorted(urgency)[0] }));
  list(byId('regions'), 'folded', summaries.sort((a, b) => urgency(a.worst, b.worst)), (cell, { name, members, worst }) => {
    const up = members.filter(site => site.health === 'up').length;
    const booked = sum(members, bookedRate);
    const link = sum(members, now => now.link_rate);
    fill(cell, { name, up: `${up}/${members.length}` });
    Object.assign(cell.dataset, { region: name, tone: worst.trouble_at_ms == null ? 'up' : state(worst).tone });
    cell.classList.toggle('fresh', isFresh(worst, nowMs));
    cell.style.setProperty('--booked', percent(link ? booked / link : 0));
    cell.title = `${name}\n${count(sum(members, now => now.viewers))} viewers, ${rateOf(booked, link)}`;
  });
}

/** For a cell or a row. */
export function mark(element, site, { selected, now_ms: nowMs }) {
  const { id, now } = site;
  const { tone } = state(site);
  Object.assign(element.dataset, { site: id, tone });
  element.ariaCurrent = id === selected.id;
  element.classList.toggle('fresh', isFresh(site, nowMs));
  element.style.setProperty('--booked', percent(bookedShare(now) ?? 0));
  element.style.setProperty('--base-share', percent(now?.link_rate ? now.base_rate / now.link_rate : 0));
  const load = now && `${count(now.viewers)} viewers, ${rateOf(bookedRate(now), now.link_rate)}`;
  element.title = [id, load, ...allNotices(site).map(notice => notice.sentence)].filter(Boolean).join('\n');
}
