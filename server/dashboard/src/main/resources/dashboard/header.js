// The fleet's totals, and the health of the nodes behind them.

import { byId, field, fill, list, showSentences } from './dom.js';
import { blurOf, experienceOf, stallCount, stallTime } from './experience.js';
import { bookedRate, count, decibels, HEALTHS, ms, offeredRate, rateOf, seconds } from './format.js';

const ROLES = { origin: 'Origins', registrar: 'Registrars', traces: 'Trace stores' };

const isUp = node => node.health === 'up';
const allAsked = nodes => nodes.every(node => node.health !== 'unasked');

/** Of nodes, or of sites as lists of their machines. A count is unknown until all have been asked. */
const upOf = (all, up = isUp) => `${allAsked(all.flat()) ? all.filter(up).length : '–'} / ${all.length}`;
const anySilent = nodes => nodes.some(node => node.health === 'silent');

export function showHeader({ viewers, sites, backends, byte_scale: byteScale }) {
  const known = sites.map(site => site.now).filter(Boolean);
  const whole = known.length > 0 && allAsked(sites);
  const sum = figure => (whole ? sites.reduce((total, site) => total + (figure(site) ?? 0), 0) : null);
  const clearings = known.map(now => now.clearing_ms).filter(value => value != null);
  const misses = sites.reduce((total, site) => total + site.base_misses, 0);
  const wholeSites = [...Map.groupBy(sites, ({ place }) => place.site).values()];
  const totals = byId('totals');
  const experience = experienceOf(sites);
  const { qualityDb, stalls, mostStalledS, startupS } = experience;
  fill(totals, {
    quality: decibels(qualityDb),
    blur: blurOf(sites),
    stalls: mostStalledS > 0 ? `${stallCount(experience)}, ${stallTime(experience)}` : count(stalls),
    startup: seconds(startupS),
    viewers: count(whole ? viewers : null),
    sites: upOf(wholeSites, machines => machines.some(isUp)),
    machines: upOf(sites),
    booked: rateOf(sum(site => bookedRate(site.now)), sum(offeredRate)),
    clearing: ms(clearings.length ? Math.max(...clearings) : null),
    misses: count(misses),
  });
  field(totals, 'stalls').classList.toggle('bad', mostStalledS > 0);
  field(totals, 'sites').classList.toggle('bad', wholeSites.some(machines => machines.every(it => it.health === 'silent')));
  field(totals, 'machines').classList.toggle('bad', anySilent(sites));
  field(totals, 'machines').parentElement.hidden = wholeSites.length === sites.length;
  field(totals, 'misses').classList.toggle('bad', misses > 0);
  byId('scale').textContent = byteScale === 1 ? '' : `, scale ${byteScale}`;

  list(byId('backends'), 'backend', Object.entries(ROLES), (element, [role, name]) => {
    const nodes = backends.filter(node => node.role === role);
    const ailing = nodes.filter(node => node.health !== 'up');
    const warning = nodes.filter(node => node.warnings.length > 0).length;
    fill(element, { role: name, count: upOf(nodes), warning: warning ? `${warning} ${warning === 1 ? 'warns' : 'warn'}` : '' });
    element.dataset.tone = anySilent(nodes) ? 'silent' : (ailing[0]?.health ?? (warning ? 'warning' : 'up'));
  });

  const troubles = [
    ...backends.filter(node => node.note && node.health !== 'unasked').map(({ id, health, note }) => ({ tone: health, sentence: `${id} is ${HEALTHS[health]}: ${note}` })),
    ...backends.flatMap(({ id, warnings }) => warnings.map(text => ({ tone: 'warning', sentence: `${id} warns: ${text}` }))),
  ];
  showSentences(byId('troubles'), troubles);
}
