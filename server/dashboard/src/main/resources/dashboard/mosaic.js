// The sites by region, where each keeps its place. A fleet too large for that shows only its regions.

import { byId, field, fill, list } from './dom.js';
import { allNotices, bookedRate, bookedShare, count, offeredRate, percent, rateOf, state } from './format.js';
import { byUrgency, isFresh } from './sorting.js';

const MOST_LARGE_CELLS = 4;
const MOST_COUNTED_CELLS = 8;
const MOST_CELLS = 150;

/** Names of so many letters in all fill about five lines. */
const MOST_LETTERS = 400;

const sum = (sites, figure) => sites.reduce((total, site) => total + (figure(site) ?? 0), 0);

/** Leaves out the words with which all the names begin, so that they differ as much as before. */
function shortened(ids) {
  const words = ids.map(id => id.match(/[a-z]+|\d+|./gi));
  const shared = words[0].findIndex((word, i) => words.some(other => other[i] !== word || i === other.length - 1));
  const saves = ids.length > 1 && words[0].slice(0, shared).join('').length > 2;
  return saves ? words.map(name => `…${name.slice(shared).join('')}`) : ids;
}

export function showMosaic(sites, fleet) {
  const mosaic = byId('mosaic');
  const all = fleet.sites.length;
  const dense = all > MOST_COUNTED_CELLS;
  mosaic.className = dense ? 'dense' : all > MOST_LARGE_CELLS ? 'low' : '';
  mosaic.style.setProperty('--letters', String(Math.max(...fleet.sites.map(site => site.id.length))));
  // A few sites are not split into the regions that the cluster makes up, whose names have a space.
  const regions = [...Map.groupBy(sites, ({ place }) => (dense || !place.region.includes(' ') ? place.region : ''))];
  const folded = sites.length > MOST_CELLS && regions.length > 1;
  const crowded = dense && sum(sites, site => site.id.length) > MOST_LETTERS;
  list(mosaic, 'region', folded ? [] : regions, (group, [name, members]) => {
    fill(group, { name });
    field(group, 'name').dataset.region = name;
    const ids = members.map(site => site.id);
    const labels = crowded ? shortened(ids) : ids;
    group.style.setProperty('--cells', String(ids.length));
    list(field(group, 'cells'), 'cell', members, (cell, site, i) => {
      mark(cell, site, fleet);
      cell.classList.toggle('sibling', members[i - 1]?.place.site === site.place.site);
      fill(cell, { id: labels[i], viewers: site.now ? count(site.now.viewers) : state(site).label });
    });
  });
  showFolded(folded ? regions : [], fleet);
}

function showFolded(regions, { now_ms: nowMs }) {
  const urgency = byUrgency(nowMs);
  const summaries = regions.map(([name, members]) => ({ name, members, worst: members.toSorted(urgency)[0] }));
  list(byId('regions'), 'folded', summaries.sort((a, b) => urgency(a.worst, b.worst)), (cell, { name, members, worst }) => {
    const up = members.filter(site => site.health === 'up').length;
    const booked = sum(members, site => bookedRate(site.now));
    const link = sum(members, offeredRate);
    fill(cell, { name, up: `${up}/${members.length}` });
    Object.assign(cell.dataset, { region: name, tone: worst.trouble_at_ms == null ? 'up' : state(worst).tone });
    cell.classList.toggle('fresh', isFresh(worst, nowMs));
    cell.style.setProperty('--booked', percent(link ? booked / link : 0));
    cell.title = `${name}\n${count(sum(members, site => site.now?.viewers))} viewers, ${rateOf(booked, link)}`;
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
