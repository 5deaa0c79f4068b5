// What viewers got in the last minute, from the sums of one site or of many.

import { count } from './format.js';

/** Stalls count as they begin, so one that has lasted all the minute shows only as time. */
export const stallCount = (stalls, stalledS) => (stalls === 0 && stalledS > 0 ? 'ongoing' : count(stalls));

/** Null for a mean of nothing. @param {{last_minute: Record<string, number>}[]} sites */
export function experienceOf(sites) {
  const sum = name => sites.reduce((total, site) => total + site.last_minute[name], 0);
  const mean = (name, whole) => (whole > 0 ? sum(name) / whole : null);
  const dueS = sum('played_seconds') + sum('stalled_seconds');
  return {
    qualityDb: mean('quality_db_seconds', sum('scored_seconds')),
    stalls: dueS > 0 ? sum('stalls') : null,
    stalledS: sum('stalled_seconds'),
    startupS: mean('startup_seconds', sum('starts')),
  };
}
