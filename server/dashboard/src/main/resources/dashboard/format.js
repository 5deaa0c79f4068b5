// Figures and states in words. A figure that is not known is a dash, never 0.

import { steeringNotices } from './steering.js';

const orDash = format => value => (value == null ? '–' : format(value));
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

/** @type {[number, string][]} */
const UNITS = [[1e12, 'Tbps'], [1e9, 'Gbps'], [1e6, 'Mbps'], [1e3, 'kbps']];

export const count = orDash(value => value.toLocaleString('en'));
export const short = orDash(value => compact.format(value));
export const percent = orDash(share => `${Math.round(share * 100)}%`);
export const seconds = orDash(value => `${value.toFixed(1)} s`);
export const decibels = orDash(value => `${value.toFixed(1)} dB`);
export const ms = orDash(value => `${value.toFixed(1)} ms`);

/** The unit that suits a rate in bytes a second, and a function that puts such rates in it. */
export function rateUnit(bytesPerSecond) {
  const [bits, name] = UNITS.find(([bits]) => bytesPerSecond * 8 >= bits) ?? UNITS.at(-1);
  return { name, of: bytes => count(Number(((bytes * 8) / bits).toPrecision(3))) };
}

export const rate = orDash(bytes => `${rateUnit(bytes).of(bytes)} ${rateUnit(bytes).name}`);

export function rateOf(part, whole) {
  if (whole == null) return '–';
  const unit = rateUnit(whole);
  return `${unit.of(part)} / ${unit.of(whole)} ${unit.name}`;
}

export const bookedRate = now => now && now.base_rate + now.granted_rate;
export const bookedShare = now => now && (now.link_rate > 0 ? bookedRate(now) / now.link_rate : 0);

/** The link that counts in a total. A site that is not up offers nothing beyond what it has booked. */
export const offeredRate = ({ health, now }) => now && (health === 'up' ? now.link_rate : bookedRate(now));

export const HEALTHS = { silent: 'silent', unready: 'not ready', draining: 'draining', locked: 'locked' };

/** What is worth saying about a site, the most urgent first: each a colour's name, a label and a sentence. */
export function notices({ health, place, note, warnings, stalls, last_minute: minute, takeovers, turn_deg: turnDeg, rise_deg: riseDeg }) {
  const what = place.machines > 1 ? `machine of ${place.site}` : 'site';
  if (health === 'unasked') return [{ tone: health, label: 'asking', sentence: `The dashboard has yet to hear this ${what}` }];
  const stalledS = minute.stalled_seconds + minute.uncertain_stalled_seconds;
  const label = HEALTHS[health];
  const ways = [
    turnDeg !== 0 && `${Math.abs(turnDeg)}° to the ${turnDeg > 0 ? 'right' : 'left'}`,
    riseDeg !== 0 && `${Math.abs(riseDeg)}° ${riseDeg > 0 ? 'up' : 'down'}`,
  ].filter(Boolean);
  return [
    label && { tone: health, label, sentence: `This ${what} is ${label}${note ? `: ${note}` : ''}` },
    ways.length > 0 && {
      tone: 'turning',
      label: 'turning',
      sentence: `The crowd turned ${ways.join(' and ')}`,
    },
    ...takeovers.map(({ from, viewers }) => ({
      tone: 'takeover',
      label: `+${count(takeovers.reduce((sum, it) => sum + it.viewers, 0))}`,
      sentence: `It has taken in ${count(viewers)} more ${viewers === 1 ? 'viewer' : 'viewers'} since ${from} went silent`,
    })),
    ...warnings.map(text => ({ tone: 'warning', label: 'warns', sentence: `Warning: ${text}` })),
    stalls && {
      tone: 'warning',
      label: 'stalls',
      sentence: `Its viewers stalled for ${minute.uncertain_stalled_seconds > 0 ? 'up to ' : ''}${seconds(stalledS)} in the last minute`,
    },
  ].filter(Boolean);
}

export const allNotices = site => [...notices(site), ...steeringNotices(site)];

/** One for each label, since a site may have several warnings or takeovers. */
export const badges = site => allNotices(site).filter((it, i, all) => all.findIndex(other => other.label === it.label) === i);

/** The first, which gives the site its colour. */
export const state = site => allNotices(site)[0] ?? { tone: 'up', label: '', sentence: '' };
