// What the browser remembers of each ticket: its pass, the sites heard of, the viewer's place, and the volume.
// All tabs share it, so each writes only what it has changed itself.
// The tab has a copy of its own, with a pause and the trace that storage has refused, which serves a reload even where storage is blocked.

import { ViewerError } from './error.js';
import { stored, tryStoring } from './storage.js';
import { dropOthersChunks, keepChunk, keptChunks } from './unsaved.js';

/** @import { Invitation } from './invitation.js' */
/** @import { TabState } from './lumen.js' */
/** @import { Pose } from './sphere.js' */
/** @import { Loudness } from './ui/volume.js' */
/** @typedef {{pass: string, heardOf: string[], lastSite?: string, unsaved: string[], positionMs: number, paused?: boolean, camera?: number, language?: string, gaze: Pose, loudness: Loudness}} Progress */
/** @typedef {Invitation & Progress & {savedAtMs: number, placedAtMs: number}} Viewing */

const PREFIX = 'lumen-viewing ';
const VIEWINGS_KEPT = 20;

/** The viewing that is asked for. With no invitation, that is this tab's, or else the browser's latest. @param {Invitation | undefined} asked @param {TabState} tab @returns {Viewing} */
export function recall(asked, tab) {
  const own = copyIn(tab);
  const all = newestFirst([...viewings(), ...(own ? [own] : [])]);
  const link = asked ?? own ?? all.at(0);
  if (!link) throw new ViewerError('no-link', 'The address has no link in it, and this browser remembers none.');
  // A pass belongs to its ticket, a trace to the viewer and the show, and a place to those and the part of the show.
  const same = all.find(({ ticket }) => ticket === link.ticket);
  const hers = all.filter(({ viewer, show }) => viewer === link.viewer && show === link.show);
  const isSamePart = (/** @type {Invitation} */ { fromS = 0, untilS = 0 }) => fromS === (link.fromS ?? 0) && untilS === (link.untilS ?? 0);
  const place = hers.filter(isSamePart).sort((a, b) => b.placedAtMs - a.placedAtMs).at(0);
  return {
    ...link,
    pass: same?.pass ?? link.ticket,
    heardOf: same?.heardOf ?? [],
    lastSite: own?.ticket === link.ticket ? own.lastSite : '',
    unsaved: [...new Set([...keptChunks(link), ...hers.flatMap(({ unsaved }) => unsaved)])],
    camera: same?.camera !== undefined && link.cameras?.[same.camera - 1] ? same.camera : 0,
    language: String(all.at(0)?.language ?? ''),
    positionMs: place?.positionMs ?? 0,
    paused: !asked && own?.paused === true,
    gaze: place?.gaze ?? { yaw: 0, pitch: 0 },
    placedAtMs: place?.placedAtMs ?? 0,
    savedAtMs: all.at(0)?.savedAtMs ?? 0,
    loudness: all.at(0)?.loudness ?? { volume: 1, muted: false },
  };
}

/** Notes a viewing that begins, and returns what notes its progress. @param {Viewing} viewing @param {TabState} tab */
export function remember(viewing, tab) {
  // Release 0.4.0 kept the chunks inside each ticket's entry.
  for (const earlier of viewings().filter(({ unsaved }) => unsaved.length > 0)) {
    if (earlier.unsaved.every(chunk => keepChunk(earlier, chunk))) store(earlier);
  }
  let last = { ...viewing, unsaved: viewing.unsaved.filter(chunk => !keepChunk(viewing, chunk)) };
  tab.set(write(last, last, tab));
  dropOldest();
  return (/** @type {Partial<Progress>} */ progress) => {
    const changed = Object.entries(progress).filter(([key, value]) => JSON.stringify(value) !== JSON.stringify(Reflect.get(last, key)));
    last = { ...last, ...progress };
    // A link that is opened in this tab begins an empty history entry. After Back, the entry is another link's until the page has reloaded.
    const own = copyIn(tab);
    if (changed.length === 0 && own) return;
    const moved = changed.some(([key]) => key === 'positionMs' || key === 'gaze');
    const saved = write(last, { ...Object.fromEntries(changed), ...(moved && { positionMs: last.positionMs, gaze: last.gaze }) }, tab, moved);
    if (!own || own.ticket === viewing.ticket) tab.set(saved);
  };
}

/** @param {Viewing} viewing @param {Partial<Viewing>} changes @param {TabState} tab @param {boolean} moved */
function write(viewing, changes, tab, moved = false) {
  const copies = [...parsed(tryStoring(() => localStorage.getItem(PREFIX + viewing.ticket)) ?? ''), copyIn(tab)];
  const before = newestFirst(copies.flatMap(it => (it?.ticket === viewing.ticket ? [it] : []))).at(0);
  const savedAtMs = Math.max(Date.now(), viewing.savedAtMs + 1, (before?.savedAtMs ?? 0) + 1); // It rises even if the clock is set back.
  const saved = { ...viewing, ...before, ...changes, ...(moved && { placedAtMs: savedAtMs }), unsaved: viewing.unsaved, paused: viewing.paused, savedAtMs };
  store(saved);
  return saved;
}

function dropOldest() {
  const dropped = viewings().slice(VIEWINGS_KEPT);
  for (const { ticket } of dropped) localStorage.removeItem(PREFIX + ticket);
  if (dropped.length > 0) dropOthersChunks(viewings().flatMap(it => [it, ...(it.cameras ?? []).map(({ id }) => ({ viewer: it.viewer, show: id }))]));
}

/** @param {Viewing} viewing */
const store = viewing => tryStoring(() => localStorage.setItem(PREFIX + viewing.ticket, JSON.stringify({ ...viewing, unsaved: [] })));

/** @param {TabState} tab */
const copyIn = tab => parsed(JSON.stringify(tab.get() ?? null)).at(0);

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

/** @param {Viewing[]} all */
const newestFirst = all => all.map(it => ({ ...it, placedAtMs: it.placedAtMs ?? it.savedAtMs })).sort((a, b) => b.savedAtMs - a.savedAtMs);
