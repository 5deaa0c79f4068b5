// The selected site: its sphere, unrolled, with the crowd's gaze on it.

import { showCharts } from './charts.js';
import { byId, field, fill, list, showSentences } from './dom.js';
import { blurOf } from './experience.js';
import { fillSentence } from './fill.js';
import { showBadges } from './fleet.js';
import { badges, bookedRate, count, notices, rateOf, state } from './format.js';
import { mark } from './mosaic.js';
import { steeringNotices } from './steering.js';

const COLUMNS = 12;
const TILES = 72;

/** One colour a level. Each tile also states its level, since few viewers dim it. */
const LEVEL_COLORS = ['#5b2f9e', '#4a63e7', '#1fa2e0', '#1fcbb0', '#8be36f', '#f7e85a'];

/** A disc fills its tile when this share of the crowd looks there. Its area follows the count. */
const FULL_SHARE = 0.25;

const SMALLEST_LABELLED_DISC = 0.42;

/** Tiles fade once their audience is under this share of the largest, so the crowd is a spotlight. */
const FULLY_LIT_SHARE = 0.5;
const DIMMEST = 0.16;

function levelColor(level) {
  const below = Math.min(Math.floor(level), LEVEL_COLORS.length - 2);
  return `color-mix(in oklab, ${LEVEL_COLORS[below]}, ${LEVEL_COLORS[below + 1]} ${(level - below) * 100}%)`;
}

LEVEL_COLORS.forEach((color, level) => {
  const step = byId('ramp').appendChild(document.createElement('b'));
  step.textContent = String(level);
  step.style.background = color;
});

export function showSite({ sites, selected, now_ms: nowMs }) {
  const { id, figures } = selected;
  const site = sites.find(other => other.id === id);
  const { tone } = state(site);
  byId('site').dataset.tone = tone;
  showBadges(field(byId('site'), 'state'), tone === 'up' ? [{ tone, label: 'up' }] : badges(site));
  fill(byId('site'), { id, neighbors: surroundings(selected, sites), fill: [site.last_minute.played_seconds > 0 && `Blurred by: ${blurOf([site])}.`, fillSentence(site)].filter(Boolean).join(' ') });
  // Warnings may stand for long, so they go above the map and do not cover it.
  const isWarning = notice => notice.tone === 'warning';
  showSentences(byId('banners'), notices(site).filter(notice => !isWarning(notice)));
  showSentences(byId('steering'), [...notices(site).filter(isWarning), ...steeringNotices(site)]);
  list(byId('machines'), 'machine', site.place.machines > 1 ? sites.filter(other => other.place.site === site.place.site) : [], (button, machine) => {
    mark(button, machine, { selected, now_ms: nowMs });
    const { now } = machine;
    fill(button, { id: machine.id, load: now ? `${count(now.viewers)} viewers, ${rateOf(bookedRate(now), now.link_rate)}` : state(machine).label });
  });
  showMap(figures?.gaze ?? Array(TILES).fill(0), figures?.levels ?? Array(TILES).fill(0));
  showCharts(selected, site, nowMs);
}

function surroundings({ id, machines, neighbors }, sites) {
  const viewers = sites.filter(it => machines.ids.includes(it.id)).reduce((sum, { now }) => sum + (now?.viewers ?? 0), 0);
  const siblings = machines.ids.filter(other => other !== id);
  const outside = neighbors.map(neighbor => neighbor.id).filter(other => !siblings.includes(other));
  const beside = outside.length ? `next to ${outside.join(', ')}` : 'no neighbors';
  return siblings.length ? `shares the link of ${machines.site} with ${siblings.join(', ')}; ${count(viewers)} viewers in all; ${beside}` : beside;
}

/** Roughly how many viewers see a tile: a viewport reaches one tile past the gaze, each way. */
function inView(gaze, tile) {
  const [row, column] = [Math.floor(tile / COLUMNS), tile % COLUMNS];
  const at = (down, right) => gaze[(row + down) * COLUMNS + ((column + right + COLUMNS) % COLUMNS)] ?? 0;
  return [-1, 0, 1].reduce((sum, down) => sum + at(down, -1) + at(down, 0) + at(down, 1), 0);
}

function showMap(gaze, levels) {
  const crowd = gaze.reduce((sum, viewers) => sum + viewers, 0);
  const full = Math.max(1, crowd * FULL_SHARE, ...gaze);
  const audience = gaze.map((_, tile) => inView(gaze, tile));
  const largest = Math.max(1, ...audience);
  list(byId('map'), 'tile', audience, (element, viewers, tile) => {
    const size = Math.sqrt(gaze[tile] / full);
    const level = levels[tile];
    const seen = viewers > 0 || level > 0;
    const light = DIMMEST + (1 - DIMMEST) * Math.min(1, viewers / largest / FULLY_LIT_SHARE);
    fill(element, {
      viewers: size >= SMALLEST_LABELLED_DISC ? gaze[tile] : '',
      level: seen ? level.toFixed(1) : '',
    });
    element.style.setProperty('--size', size);
    element.style.backgroundColor = seen ? `color-mix(in oklab, ${levelColor(level)} ${light * 100}%, var(--well))` : '';
    element.classList.toggle('bright', level >= 1.8 && light >= 0.7);
    element.title = `Tile ${tile}: ${count(gaze[tile])} looking, mean level ${level.toFixed(1)}`;
  });
}
