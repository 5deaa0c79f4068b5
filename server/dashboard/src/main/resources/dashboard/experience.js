// What viewers got in the last minute, from the sums of one site or of many.

import { count, percent, seconds } from './format.js';

/** Stalls count as they begin, so of one that began before the minute there is only its time, and it may be over. */
export function stallCount({ stalls, mostStalls, mostStalledS }) {
  if (mostStalls === 0 && mostStalledS > 0) return '≥1';
  return mostStalls > stalls ? `${count(stalls)}–${count(mostStalls)}` : count(stalls);
}

export const stallTime = ({ stalledS, mostStalledS }) => `${mostStalledS > stalledS ? '≤' : ''}${seconds(mostStalledS)}`;

/**
 * What limited the picture for longest, and for what share of the time played.
 * @param {{last_minute: {played_seconds: number, blurred_seconds: Record<string, number>}}[]} sites
 */
export function blurOf(sites) {
  const byCause = Map.groupBy(sites.flatMap(site => Object.entries(site.last_minute.blurred_seconds)), ([cause]) => cause);
  const sums = [...byCause].map(([cause, times]) => ({ cause, s: times.reduce((sum, [, s]) => sum + s, 0) }));
  const [longest] = sums.toSorted((a, b) => b.s - a.s);
  const playedS = sites.reduce((sum, site) => sum + site.last_minute.played_seconds, 0);
  if (playedS === 0) return '–';
  return longest?.s >= 0.01 * playedS ? `${longest.cause} ${percent(Math.min(1, longest.s / playedS))}` : 'nothing';
}

/**
 * Null for a mean of nothing. The figures named `most` add what a lost site may have counted already.
 * @param {{last_minute: Record<string, number>}[]} sites
 */
export function experienceOf(sites) {
  const sum = name => sites.reduce((total, site) => total + site.last_minute[name], 0);
  const mean = (name, whole) => (whole > 0 ? sum(name) / whole : null);
  const mostStalledS = sum('stalled_seconds') + sum('uncertain_stalled_seconds');
  const dueS = sum('played_seconds') + mostStalledS;
  return {
    qualityDb: mean('quality_db_seconds', sum('scored_seconds')),
    stalls: dueS > 0 ? sum('stalls') : null,
    stalledS: sum('stalled_seconds'),
    mostStalls: dueS > 0 ? sum('stalls') + sum('uncertain_stalls') : null,
    mostStalledS,
    startupS: mean('startup_seconds', sum('starts')),
  };
}
