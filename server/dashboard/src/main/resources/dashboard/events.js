// Two lists: what happened to nodes, and what crowds did. Apart, fireworks and moves cannot bury a crash.

import { byId, fill, list } from './dom.js';
import { count } from './format.js';

const CHANGES = { up: 'is up', unready: 'answers, but is not ready', draining: 'is draining', locked: 'refuses the dashboard\'s credential', silent: 'went silent' };
const STATES = { unready: 'not ready', draining: 'draining', locked: 'refusing the dashboard\'s credential', silent: 'silent' };

function describe({ kind, health, viewers }) {
  const crowd = viewers > 0 ? `, with ${count(viewers)} ${viewers === 1 ? 'viewer' : 'viewers'}` : '';
  switch (kind) {
    case 'found':
      return { tone: health, text: `was found ${STATES[health]}${crowd}` };
    case 'stopped':
      return { tone: 'draining', text: `has stopped after its drain${crowd}` };
    case 'restarted':
      return { tone: 'silent', text: `has restarted${crowd}` };
    case 'added':
      return { tone: 'up', text: 'was added to the cluster' };
    case 'removed':
      return { tone: 'draining', text: `was removed from the cluster${crowd}` };
    case 'firework':
      return { tone: 'turning', text: `saw a firework: its crowd of ${count(viewers)} turned together` };
    default:
      return { tone: health, text: CHANGES[health] + (health === 'up' ? '' : crowd) };
  }
}

let startedMs = 0;

export function showEvents({ events, steering_news: news, now_ms: nowMs }) {
  // Moved only for a new server or a change of clock, so that the times shown do not flicker.
  if (Math.abs(Date.now() - nowMs - startedMs) > 2000) startedMs = Date.now() - nowMs;
  const lines = [
    ...events.map(event => ({ atMs: event.at_ms, node: event.node, ...describe(event) })),
    ...news.map(({ at_ms: atMs, site, text, failure }) => ({ atMs, node: site, text, tone: failure ? 'failing' : 'sending' })),
  ];
  const isOfCrowd = ({ tone }) => ['turning', 'sending', 'failing'].includes(tone);
  showLines(byId('node-events'), lines.filter(line => !isOfCrowd(line)));
  showLines(byId('crowd-events'), lines.filter(isOfCrowd));
}

function showLines(parent, lines) {
  list(parent, 'event', lines.toSorted((a, b) => b.atMs - a.atMs), (element, { atMs, node, text, tone }) => {
    fill(element, { time: new Date(startedMs + atMs).toLocaleTimeString('en-GB'), node, text });
    element.dataset.tone = tone;
  });
}
