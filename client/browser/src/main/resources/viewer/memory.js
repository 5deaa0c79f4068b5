// What the browser remembers of each ticket: its pass, the sites heard of, the viewer's place, and the volume.
// All tabs share it, so each writes only what it has changed itself.
// The tab's history entry has a copy, with the unsaved trace and a pause, which serves a reload even where storage is blocked.

import { ViewerError } from './error.js';
import { readLink } from './invitation.js';
import { stored, tryStoring } from './storage.js';
import { dropOthersChunks, keepChunks, keptChunks } from './unsaved.js';

/** @import { Invitation } from './invitation.js' */
/** @import { Pose } from './sphere.js' */
/** @import { Loudness } from './video/volume.js' */
/** @typedef {{pass: string, heardOf: string[], lastSite?: string, unsaved: string[], positionMs: number, paused?: boolean, gaze: Pose, loudness: Loudness}} Progress */
/** @typedef {Invitation & Progress & {savedAtMs: number, placedAtMs: number}} Viewing */

const PREFIX = 'lumen-viewing ';
const VIEWINGS_KEPT = 20;

/** The viewing that the address asks for. With no link, that is this tab's, or else the browser's latest. @returns {Viewing} */
export function recall() {
  const all = known();
  const link = location.hash ? readLink(location.hash) : (history.state ?? all.at(0));
  if (!link) throw new ViewerError('no-link', 'The address has no link in it, and this browser remembers none.');
  // A pass belongs to its ticket, and a place and a trace to the viewer and the show.
  const same = all.find(({ ticket }) => ticket === link.ticket);
  const hers = all.filter(({ viewer, show }) => viewer === link.viewer && show === link.show);
  const place = hers.sort((a, b) => b.placedAtMs - a.placedAtMs).at(0);
  return {
    ...link,
    pass: same?.pass ?? link.ticket,
    heardOf: same?.heardOf ?? [],
    lastSite: !location.hash && history.state ? same?.lastSite : '',
    unsaved: [...new Set([...keptChunks(link), ...hers.flatMap(({ unsaved }) => unsaved)])],
    positionMs: place?.positionMs ?? 0,
    paused: !location.hash && history.state?.paused === true,
    gaze: place?.gaze ?? { yaw: 0, pitch: 0 },
    placedAtMs: place?.placedAtMs ?? 0,
    loudness: all.at(0)?.loudness ?? { volume: 1, muted: false },
  };
}

/** Notes a viewing that begins, and returns what notes its progress. @param {Viewing} viewing */
export function remember(viewing) {
  // Release 0.4.0 kept the chunks inside each ticket's entry.
  for (const earlier of viewings().filter(({ unsaved }) => unsaved.length > 0)) {
    tryStoring(() => {
      keepChunks(earlier, [], earlier.unsaved);
      store(earlier);
    });
  }
  write(viewing, viewing, true);
  let last = viewing;
  return (/** @type {Partial<Progress>} */ progress) => {
    const now = { ...last, ...progress };
    const changed = Object.keys(progress).filter(key => JSON.stringify(Reflect.get(now, key)) !== JSON.stringify(Reflect.get(last, key)));
    tryStoring(() => keepChunks(now, last.unsaved, now.unsaved));
    last = now;
    const moved = changed.includes('positionMs') || changed.includes('gaze');
    const place = moved ? { positionMs: now.positionMs, gaze: now.gaze, placedAtMs: nextStampMs() } : {};
    // A link that is opened in this tab begins an empty history entry.
    if (changed.length > 0 || !history.state) write(now, { ...Object.fromEntries(changed.map(key => [key, Reflect.get(now, key)])), ...place });
  };
}

/** @param {Viewing} viewing @param {Partial<Viewing>} changes @param {boolean} begins */
function write(viewing, changes, begins = false) {
  const before = known().find(({ ticket }) => ticket === viewing.ticket);
  const saved = { ...viewing, ...before, ...changes, unsaved: viewing.unsaved, paused: viewing.paused, savedAtMs: nextStampMs() };
  // After Back, the entry is another link's until the page has reloaded.
  if (begins || !history.state || history.state.ticket === viewing.ticket) history.replaceState(saved, '');
  tryStoring(() => {
    store(saved);
    const dropped = viewings().slice(VIEWINGS_KEPT);
    for (const { ticket } of dropped) localStorage.removeItem(PREFIX + ticket);
    if (dropped.length > 0) dropOthersChunks(viewings());
  });
}

/** @param {Viewing} viewing */
const store = viewing => localStorage.setItem(PREFIX + viewing.ticket, JSON.stringify({ ...viewing, unsaved: [] }));

/** It rises even if the clock is set back. */
const nextStampMs = () => Math.max(Date.now(), ...known().map(({ savedAtMs }) => savedAtMs + 1));

const viewings = () => newestFirst(stored(PREFIX).flatMap(([, text]) => parsed(text)));

/** A damaged entry counts as none. @param {string} text @returns {Viewing[]} */
function parsed(text) {
  try {
    const it = JSON.parse(text);
    const { ticket, viewer, show, pass, sites = [], refuges = [], heardOf, unsaved, positionMs, savedAtMs, gaze = { yaw: 0, pitch: 0 }, loudness = { volume: 1 } } = it;
    const texts = [ticket, viewer, show, pass, ...sites, ...refuges, ...heardOf, ...unsaved];
    const numbers = [positionMs, gaze.yaw, gaze.pitch, savedAtMs, loudness.volume];
    const whole = [sites, refuges, heardOf, unsaved].every(Array.isArray) && texts.every(part => typeof part === 'string') && numbers.every(Number.isFinite);
    return whole && positionMs >= 0 ? [it] : [];
  } catch {
    return [];
  }
}

const known = () => newestFirst([...viewings(), ...(history.state ? [history.state] : [])]);

/** @param {Viewing[]} all */
const newestFirst = all => all.map(it => ({ ...it, placedAtMs: it.placedAtMs ?? it.savedAtMs })).sort((a, b) => b.savedAtMs - a.savedAtMs);
