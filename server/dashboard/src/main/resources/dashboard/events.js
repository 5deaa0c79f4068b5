// The list of nodes that went silent, drained, restarted or came back, of fireworks, and of what steering did.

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
  list(byId('events'), 'event', lines.toSorted((a, b) => b.atMs - a.atMs), (element, { atMs, node, text, tone }) => {
    fill(element, { time: new Date(startedMs + atMs).toLocaleTimeString('en-GB'), node, text });
    element.dataset.tone = tone;
  });
}
