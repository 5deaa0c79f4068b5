// The fleet's totals, and the health of the nodes behind them.

import { byId, field, fill, list } from './dom.js';
import { experienceOf, stallCount, stallTime } from './experience.js';
import { bookedRate, count, decibels, ms, rateOf, seconds } from './format.js';

const ROLES = { origin: 'Origins', registrar: 'Registrars', traces: 'Trace stores' };

const upOf = nodes => `${nodes.filter(node => node.health === 'up').length} / ${nodes.length}`;
const anySilent = nodes => nodes.some(node => node.health === 'silent');

export function showHeader({ viewers, sites, backends, byte_scale: byteScale }) {
  const known = sites.map(site => site.now).filter(Boolean);
  const sum = figure => (known.length ? known.reduce((total, now) => total + figure(now), 0) : null);
  const clearings = known.map(now => now.clearing_ms).filter(value => value != null);
  const misses = sites.reduce((total, site) => total + site.base_misses, 0);
  const wholeSites = [...Map.groupBy(sites, ({ place }) => place.site).values()];
  const totals = byId('totals');
  const experience = experienceOf(sites);
  const { qualityDb, stalls, mostStalledS, startupS } = experience;
  fill(totals, {
    quality: decibels(qualityDb),
    stalls: mostStalledS > 0 ? `${stallCount(experience)}, ${stallTime(experience)}` : count(stalls),
    startup: seconds(startupS),
    viewers: count(known.length ? viewers : null),
    sites: `${wholeSites.filter(machines => machines.some(it => it.health === 'up')).length} / ${wholeSites.length}`,
    machines: upOf(sites),
    booked: rateOf(sum(bookedRate), sum(now => now.link_rate)),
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
    element.title = nodes.flatMap(node => [node.note, ...node.warnings].filter(Boolean).map(text => `${node.id}: ${text}`)).join('\n');
  });
}
