// The fleet's totals, and the health of the nodes behind them.

import { byId, field, fill, list } from './dom.js';
import { experienceOf, stallCount } from './experience.js';
import { bookedRate, count, decibels, ms, rateOf, seconds } from './format.js';

const ROLES = { origin: 'Origins', registrar: 'Registrars', traces: 'Trace stores' };

const upOf = nodes => `${nodes.filter(node => node.health === 'up').length} / ${nodes.length}`;
const anySilent = nodes => nodes.some(node => node.health === 'silent');

export function showHeader({ viewers, sites, backends, byte_scale: byteScale }) {
  const known = sites.map(site => site.now).filter(Boolean);
  const sum = figure => (known.length ? known.reduce((total, now) => total + figure(now), 0) : null);
  const clearings = known.map(now => now.clearing_ms).filter(value => value != null);
  const misses = sites.reduce((total, site) => total + site.base_misses, 0);
  const totals = byId('totals');
  const { qualityDb, stalls, stalledS, startupS } = experienceOf(sites);
  fill(totals, {
    quality: decibels(qualityDb),
    stalls: stalledS > 0 ? `${stallCount(stalls, stalledS)}, ${seconds(stalledS)}` : count(stalls),
    startup: seconds(startupS),
    viewers: count(known.length ? viewers : null),
    sites: upOf(sites),
    booked: rateOf(sum(bookedRate), sum(now => now.link_rate)),
    clearing: ms(clearings.length ? Math.max(...clearings) : null),
    misses: count(misses),
  });
  field(totals, 'stalls').classList.toggle('bad', stalledS > 0);
  field(totals, 'sites').classList.toggle('bad', anySilent(sites));
  field(totals, 'misses').classList.toggle('bad', misses > 0);
  byId('scale').textContent = byteScale === 1 ? '' : `, scale ${byteScale}`;

  list(byId('backends'), 'backend', Object.entries(ROLES), (element, [role, name]) => {
    const nodes = backends.filter(node => node.role === role);
    const ailing = nodes.filter(node => node.health !== 'up');
    fill(element, { role: name, count: upOf(nodes) });
    element.dataset.tone = anySilent(nodes) ? 'silent' : (ailing[0]?.health ?? 'up');
    element.title = ailing.map(node => `${node.id}: ${node.note}`).join('\n');
  });
}
